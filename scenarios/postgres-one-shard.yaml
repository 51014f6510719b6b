# One migration of 2 million rows under one shard's load, for comparison with postgres-handwritten.
name: postgres-one-shard
cluster: {shards: 1}
postgres:
  server_settings:
    shared_buffers: 3GB
    max_wal_size: 2GB
    # Otherwise every commit waits while a new WAL file is filled with zeros.
    wal_init_zero: "off"
  # One PgBouncer is one thread, which a shard's load would nearly saturate.
  pgbouncers: 3
  pool_size: 12
  link_pool_size: 100
  connections_per_shard: 8
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 2_000_000}
clients: {count: 100, timeout: 1m}
load: {writes_per_second: 938, reads_per_second: 3906}
steps:
  - wait: 20s
  - baseline: 10s
  - advance: dual-shape
  - {roll_out: 0.5, over: 10s}
  - advance: read-flip
  - advance: site-cutover
  - roll_out: 1
  - wait: 30s
  - advance: contract
  - await: purge
  - wait: 2s
