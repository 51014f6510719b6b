# Dovetail Freight's migration on PostgreSQL at its full load, with a machine per database. Run it
# with --dir and --pgbouncer, from several generators; see docs/reference/scenarios.md.
name: postgres-dovetail
cluster: {shards: 64}
postgres:
  connections_per_shard: 2
  jdbc_settings: {sslmode: require}
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 50_000_000, bytes_min: 200, bytes_max: 400}
clients: {count: 400, timeout: 1m}
load:
  writes_per_second: 60_000
  reads_per_second: 250_000
  keys: {zipf: 50, uniform: 30, latest: 20}
step_timeout: 30m
steps:
  # The clients are still logging in, and the generators' code is not compiled yet, so the load
  # rises in steps.
  - rate: 0.2
  - wait: 25s
  - rate: 0.6
  - wait: 6s
  - rate: 1
  - wait: 10s
  - baseline: 10s

  # The migration, while app servers roll from the old version to the new.
  - advance: expand
  - advance: dual-shape
  - {roll_out: 0.5, over: 10s}
  - advance: backfill
  - await: backfill
  - advance: read-flip
  - advance: site-cutover

  # Drills: 21 cutovers in all. The benchmark cannot slow a real link, so none has a lag.
  - {roll_out: 0.8, over: 30s}
  - wait: 1s
  - {switch: 20, interval: 2500ms}

  # The same measurement without a cutover, once the pools are full and the voters have followed.
  - wait: 30s
  - control_windows: 21

  # Contract, with 5% of the app servers frozen on a write of the address.
  - freeze_stragglers: 0.05
  - {roll_out: 1, over: 5s}
  - wait: 20s
  - advance: contract
  - await: purge
  - wake_stragglers: 30s
  - wait: 2s
