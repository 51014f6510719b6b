# A distant site behind a link of 80 Mbit/s, which the site copy shares with the stream.
name: thin-link
cluster: {shards: 24}
link: {round_trip: 120ms, replication_mbit_per_second: 80}
rows: {count: 800_000}
clients: {count: 60}
load:
  writes_per_second: 4_000
  reads_per_second: 20_000
  keys: {zipf: 40, latest: 40, hot_set: 20}
steps:
  - wait: 20s
  - baseline: 10s
  - advance: dual-shape
  - {roll_out: 0.5, over: 5s}
  - advance: read-flip
  - wait: 10s
