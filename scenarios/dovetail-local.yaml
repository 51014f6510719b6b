# Dovetail Freight's migration at its full load, with both sites and the generator on one 32-core
# machine. A node has one protocol thread, so each site has 6 store nodes.
name: dovetail-local
cluster:
  shards: 64
  nodes_per_site: 6
  settings: {memory_mib: 4096}
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 10_000_000, bytes_min: 200, bytes_max: 400}
clients: {count: 400}
load:
  writes_per_second: 60_000
  reads_per_second: 250_000
  keys: {zipf: 50, uniform: 30, latest: 20}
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

  # The same measurement without a cutover, once the control voters have followed the primary.
  - wait: 5s
  - control_windows: 21

  # Contract, with 5% of the app servers frozen on an old-shape write.
  - freeze_stragglers: 0.05
  - {roll_out: 1, over: 5s}
  - wait: 20s
  - advance: contract
  - await: purge
  - wake_stragglers: 30s
  - wait: 2s
