# One cutover, to a site that has never served and has just been rebooted, at a quarter of dovetail's
# load. On separate machines, use 3 store nodes per site and 3 generators.
name: cold-target
cluster:
  shards: 16
  nodes_per_site: 3
  settings: {memory_mib: 4096}
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 10_000_000, bytes_min: 200, bytes_max: 400}
clients: {count: 100}
load:
  writes_per_second: 15_000
  reads_per_second: 62_500
  keys: {zipf: 50, uniform: 30, latest: 20}
# A cold site can be slow long after it has opened.
cutover_window: {from: command, after: 60s}
steps:
  - rate: 0.05
  - wait: 8s
  - rate: 0.3
  - wait: 8s
  - rate: 0.6
  - wait: 8s
  - rate: 1
  - wait: 6s
  - baseline: 10s

  - advance: dual-shape
  - {roll_out: 0.5, over: 10s}
  - advance: read-flip
  - await: verification

  - cold_restart: b
  - wait: 60s
  - advance: site-cutover
  - control_windows: 1
