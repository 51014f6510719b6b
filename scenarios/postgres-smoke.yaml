# The whole migration on PostgreSQL at a small size, with a rollback and faults, for 2 cores.
# Its limits are generous, because it must pass on a busy machine.
name: postgres-smoke
cluster:
  shards: 2
  settings: {memory_mib: 512, quiet_period_ms: 1000}
postgres:
  server_settings: {wal_retrieve_retry_interval: 200ms}
  pool_size: 5
  connections_per_shard: 2
link: {round_trip: 10ms, replication_mbit_per_second: 2000}
rows: {count: 3000}
clients: {count: 10, timeout: 2m}
load: {writes_per_second: 40, reads_per_second: 60}
pause_limit: 2m
step_timeout: 3m
steps:
  - baseline: 1s
  - advance: dual-shape
  - roll_out: 0.5
  - {wait: 1s, faults: [{kind: restart, target: source-leader, delay: 500ms}]}
  - {advance: read-flip, faults: [{kind: restart, target: pgbouncer}]}
  - advance: site-cutover
  - {wait: 1s, faults: [{kind: cut-link, duration: 500ms}]}
  - {rollback: dual-shape, faults: [{kind: restart, target: control-leader, at: seal}]}
  - audit: v1
  - {advance: read-flip, faults: [{kind: restart, target: router}]}
  - {lagged_switch: 1s, hold: 500ms}
  - control_windows: 1
  - {wait: 500ms, faults: [{kind: freeze, target: target-leader, duration: 500ms}]}
  - freeze_stragglers: 0.1
  - roll_out: 1
  - advance: contract
  - await: purge
  - wake_stragglers: 1s
  - command: detach
  - command: cleanup
  - wait: 500ms
