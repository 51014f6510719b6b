# Dovetail's load with no background work, for profiling: first on site A alone, then in dual-shape
# while site B follows. The report has the CPU use of each step.
name: load-only
cluster: {shards: 64, nodes_per_site: 6}
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 2_000_000}
clients: {count: 400}
load: {writes_per_second: 60_000, reads_per_second: 250_000}
steps:
  - wait: 20s
  - baseline: 10s
  - advance: dual-shape
  - {roll_out: 0.5, over: 5s}
  - await: copy
  - wait: 15s
  - wait: 20s
