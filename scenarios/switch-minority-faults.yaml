# 61 cutovers under load. As soon as the source is sealed, a control node, a source node and a
# target node fail together, so the control group and every shard at each site lose one of 3 voters.
name: switch-minority-faults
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
  - switch: 61
    interval: 200ms
    faults:
      - kind: &kinds [kill, freeze, restart, wipe, restore-disk, isolate]
        target: [control-leader, control-follower]
        at: seal
        duration: 2200ms
      - {kind: *kinds, target: source-leader, at: seal, duration: 2200ms}
      - {kind: *kinds, target: target-leader, at: seal, duration: 2200ms}
  - roll_out: 1
  - advance: contract
  - await: purge
