# The write pause alone: 21 cutovers of one small shard under Dovetail Freight's load per shard.
name: postgres-cutovers
cluster: {shards: 1}
postgres:
  server_settings:
    shared_buffers: 1GB
    max_wal_size: 2GB
    # Otherwise every commit waits while a new WAL file is filled with zeros.
    wal_init_zero: "off"
  pgbouncers: 3
  # A cutover starts a backend for each of these connections, so more would lengthen the pause.
  pool_size: 10
  link_pool_size: 100
  connections_per_shard: 8
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 100_000}
clients: {count: 100, timeout: 1m}
load: {writes_per_second: 938, reads_per_second: 3906}
steps:
  - wait: 10s
  - advance: dual-shape
  - {roll_out: 0.5, over: 2s}
  - advance: read-flip
  - advance: site-cutover
  - {switch: 20, interval: 2500ms}
  - wait: 10s
  - control_windows: 21
