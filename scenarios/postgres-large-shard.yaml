# One shard of Dovetail Freight's real size, with its load and one cutover, on one 32-core machine.
name: postgres-large-shard
cluster: {shards: 1}
postgres:
  server_settings:
    shared_buffers: 16GB
    max_wal_size: 4GB
    max_slot_wal_keep_size: 16GB
    # Otherwise every commit waits while a new WAL file is filled with zeros.
    wal_init_zero: "off"
  # One PgBouncer is one thread, which a shard's load would nearly saturate.
  pgbouncers: 3
  pool_size: 12
  link_pool_size: 100
  connections_per_shard: 8
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 31_000_000, bytes_min: 200, bytes_max: 400}
clients: {count: 100, timeout: 1m}
load:
  writes_per_second: 938
  reads_per_second: 3906
  keys: {zipf: 50, uniform: 30, latest: 20}
step_timeout: 2h
steps:
  - wait: 20s
  - baseline: 10s

  # The migration, while app servers roll from the old version to the new.
  - advance: expand
  - advance: dual-shape
  - {roll_out: 0.5, over: 10s}
  - advance: backfill
  - await: backfill
  - advance: read-flip
  - advance: site-cutover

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
