# postgres-64-shards on overloaded hosts: after the baseline, each server, PgBouncer, router and
# control node is stopped for 15% of the time.
name: postgres-64-shards-stalls
cluster: {shards: 64}
postgres:
  servers_per_site: 8
  server_settings: {shared_buffers: 1GB}
  # A shard keeps fewer than one backend busy, and each further one lengthens the write pause.
  pool_size: 2
  link_pool_size: 10
  connections_per_shard: 2
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 1_000_000, bytes_min: 200, bytes_max: 400}
clients: {count: 20, timeout: 1m}
load:
  writes_per_second: 620
  reads_per_second: 2580
  keys: {zipf: 50, uniform: 30, latest: 20}
step_timeout: 30m
steps:
  - wait: 20s
  - baseline: 10s
  - {stall: 0.15, burst_min: 300ms, burst_max: 300ms}

  # The migration, while app servers roll from the old version to the new.
  - advance: expand
  - advance: dual-shape
  - {roll_out: 0.5, over: 10s}
  - advance: backfill
  - await: backfill
  - advance: read-flip
  - advance: site-cutover

  # Drills: 21 cutovers in all, the last one asked for with the standby 20 s behind.
  - {roll_out: 0.8, over: 30s}
  - wait: 1s
  - {switch: 19, interval: 2500ms}
  - lagged_switch: 20s

  # The same measurement without a cutover, once the last one's backends are warm.
  - wait: 10s
  - control_windows: 21

  # Contract, with 5% of the app servers frozen on a write of the address.
  - freeze_stragglers: 0.05
  - {roll_out: 1, over: 5s}
  - wait: 20s
  - advance: contract
  - await: purge
  - wake_stragglers: 30s
  - wait: 2s
