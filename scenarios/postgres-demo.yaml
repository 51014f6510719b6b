# What `twoshape demo --postgres` runs: the main job at laptop size, with notes that narrate it.
name: postgres-demo
cluster:
  shards: 2
  settings: {memory_mib: 512, quiet_period_ms: 3000}
postgres:
  pool_size: 5
  link_pool_size: 15
  connections_per_shard: 2
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 20_000}
clients: {count: 20, timeout: 1m}
load: {writes_per_second: 60, reads_per_second: 140}
steps:
  - wait: 3s
    note: |
      Dovetail Freight stores each shipment's address as one text column, in PostgreSQL at site A.
      It wants street, city and postal code apart, at site B, with no downtime.
      20 app servers now send plain SQL through PgBouncer, and every answer is recorded.
  - baseline: 5s
  - advance: expand
    note: |
      EXPAND. The table gets the new columns, and a trigger fills them on every write.
      The existing rows are converted, and then copied to site B.
  - advance: dual-shape
    note: |
      DUAL SHAPE. Half of the app servers move to the new version. Old and new
      servers write the same rows, and each reads what the other wrote.
  - {roll_out: 0.5, over: 4s}
  - wait: 5s
  - advance: read-flip
    note: |
      READ FLIP. Every row's two shapes are compared, and so are the two sites.
  - advance: site-cutover
    note: |
      CUTOVER. PgBouncer holds its clients, site A closes, site B drains the stream and opens.
      Probes write to both sites meanwhile; only one may accept.
  - wait: 2s
  - switch: 2
    interval: 2s
    note: |
      ROLLBACK DRILL. The same cutover runs in both directions, with writes at each site.
  - freeze_stragglers: 0.05
    note: |
      One old server freezes, holding a write of the address. The others are upgraded.
  - {roll_out: 1, over: 5s}
  - advance: contract
    note: |
      CONTRACT. Once no client has used the old column for a while, it is retired.
  - await: purge
  - wake_stragglers: 10s
    note: |
      The frozen server wakes and sends its write, which must fail.
  - command: detach
    note: |
      CLEANUP. The stream ends, and the retired column and the trigger are dropped.
  - command: cleanup
  - wait: 1s
