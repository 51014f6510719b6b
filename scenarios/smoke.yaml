# The whole migration at a small size, with short drills, for 2 cores.
name: smoke
cluster:
  shards: 8
  nodes_per_site: 3
  settings: {memory_mib: 768, quiet_period_ms: 1000}
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 100_000}
clients: {count: 20}
load: {writes_per_second: 100, reads_per_second: 400}
steps:
  - wait: 1s
  - baseline: 2s
  - advance: dual-shape
  - {roll_out: 0.5, over: 1s}
  - advance: backfill
  - await: backfill
  - advance: read-flip
  - advance: site-cutover
  - wait: 500ms
  - {switch: 1, interval: 500ms}
  - {lagged_switch: 1s, hold: 500ms}
  - {control_windows: 3, interval: 0}
  - freeze_stragglers: 0.05
  - roll_out: 1
  - wait: 1500ms
  - advance: contract
  - await: purge
  - wake_stragglers: 2s
  - wait: 500ms
