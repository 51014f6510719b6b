# The main job on PostgreSQL: four shards, each with Dovetail Freight's load per shard. Both sites,
# the route and the generator share one 32-core machine.
name: postgres-local
cluster: {shards: 4}
postgres:
  servers_per_site: 4
  server_settings:
    shared_buffers: 3GB
    max_wal_size: 2GB
    max_slot_wal_keep_size: 8GB
    # Otherwise every commit waits while a new WAL file is filled with zeros.
    wal_init_zero: "off"
  # One PgBouncer is one thread, which a shard's load would nearly saturate.
  pgbouncers: 12
  # A cutover starts a backend for each of these connections. With fewer, the remote site's pools
  # fill up once every client has the new version.
  pool_size: 12
  # A request to the remote site holds its connection for 30 ms, so each of a shard's three
  # PgBouncers needs about 55, and more to catch up after a pause.
  link_pool_size: 100
  connections_per_shard: 8
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 10_000_000, bytes_min: 200, bytes_max: 400}
# A long pause is measured, and not cut short by the timeout.
clients: {count: 100, timeout: 1m}
load:
  writes_per_second: 3750
  reads_per_second: 15_625
  keys: {zipf: 50, uniform: 30, latest: 20}
step_timeout: 30m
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
