# One shard takes a third of the requests, and the load triples for one second in five.
name: hot-shard-bursts
cluster: {shards: 32}
link: {round_trip: 30ms}
rows: {count: 3_000_000, bytes_min: 150, bytes_max: 220}
clients: {count: 100}
load:
  writes_per_second: 5_000
  reads_per_second: 15_000
  keys: {hot_shard: 33, zipf: 27, uniform: 40}
  burst: {every: 5s, duration: 1s, factor: 3}
steps:
  - wait: 20s
  - baseline: 10s
  - advance: dual-shape
  - {roll_out: 0.5, over: 5s}
  - advance: read-flip
  - wait: 10s
