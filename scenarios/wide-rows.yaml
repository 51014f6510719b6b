# Rows of 2 to 8 KB, of which half the requests are writes.
name: wide-rows
cluster: {shards: 16}
link: {round_trip: 10ms}
rows: {count: 150_000, bytes_min: 2000, bytes_max: 8000}
clients: {count: 40}
load:
  writes_per_second: 2_000
  reads_per_second: 2_000
  keys: {zipf: 30, uniform: 70}
steps:
  - wait: 20s
  - baseline: 10s
  - advance: dual-shape
  - {roll_out: 0.5, over: 5s}
  - advance: read-flip
  - wait: 10s
