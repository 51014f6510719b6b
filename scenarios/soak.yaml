# An hour in dual-shape, with faults, bursts, and app servers coming and going. The HTML report
# charts memory, file descriptors, disk and latency over the hour.
name: soak
cluster:
  shards: 16
  nodes_per_site: 4
  settings: {memory_mib: 1024}
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 500_000}
clients: {count: 100}
load:
  writes_per_second: 2_000
  reads_per_second: 8_000
  keys: {zipf: 40, uniform: 30, latest: 10, hot_set: 15, hot_shard: 5}
  # No new keys, so that any growth on disk is a leak.
  writes: {whole_row: 20, whole_address: 20, address_field: 15, status: 33, compare_and_set: 10, delete: 2}
  burst: {every: 45s, duration: 3s, factor: 2}
heap_sample_interval: 30s
steps:
  - wait: 10s
  - baseline: 10s
  - advance: dual-shape
  - await: copy
  - repeat: 15
    steps:
      - {roll_out: 0.8, over: 2m}
      - replace_clients: 0.3
      - wait: 1m
        faults:
          - kind: [kill, freeze, restart, wipe, restore-disk, isolate]
            target: [control-leader, source-leader, source-follower, target-leader]
            delay: 10s
            duration: 10s
      - replace_clients: 0.3
      - wait: 1m
        faults:
          - {kind: [cut-link, slow-link], replication_mbit_per_second: 1, delay: 10s, duration: 20s}
      - {roll_out: 0.2, over: 2m}
      - replace_clients: 0.3
      - wait: 1m
        faults:
          - {kind: [add-node, drain-node], target: [source-leader, target-leader], duration: 15s}
      - replace_clients: 0.3
      - wait: 1m
