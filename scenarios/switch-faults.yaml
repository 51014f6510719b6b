# 221 cutovers under load, each with one node failing as soon as the source is sealed. The
# report says which faults landed inside their switch.
name: switch-faults
cluster:
  shards: 8
  nodes_per_site: 3
  settings: {memory_mib: 1024, quiet_period_ms: 2000}
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 100_000}
clients: {count: 40, site_b_share: 0.25}
load: {writes_per_second: 1_000, reads_per_second: 4_000}
steps:
  - wait: 5s
  - baseline: 5s
  - advance: dual-shape
  - {roll_out: 0.5, over: 2s}
  - advance: read-flip
  - switch: 221
    interval: 200ms
    faults:
      - kind: [kill, freeze, restart, wipe, restore-disk, isolate]
        target:
          [control-leader, control-follower, source-leader, source-follower, target-leader, target-follower]
        at: seal
        # Longer than the pause limit, so that only a failover can end the pause in time.
        duration: 2200ms
  - roll_out: 1
  - advance: contract
  - await: purge
