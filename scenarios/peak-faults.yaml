# The cluster and load of dovetail-local, with a shard leader or the control leader failing outside
# and inside a cutover. Each wait shows how the load continues after the node has returned.
name: peak-faults
cluster:
  shards: 64
  nodes_per_site: 6
  settings: {memory_mib: 4096}
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 2_000_000, bytes_min: 200, bytes_max: 400}
clients: {count: 400}
load:
  writes_per_second: 60_000
  reads_per_second: 250_000
  keys: {zipf: 50, uniform: 30, latest: 20}
steps:
  - wait: 10s
  - baseline: 5s
  - advance: dual-shape
  - {roll_out: 0.5, over: 2s}
  - advance: read-flip
  - wait: 3s
    faults: [{kind: freeze, target: source-leader, duration: 2200ms}]
  - wait: 6s
  - switch: 1
    faults: [{kind: freeze, target: target-leader, at: seal, duration: 2200ms}]
  - wait: 6s
  - switch: 1
    faults: [{kind: kill, target: control-leader, at: seal, duration: 2200ms}]
  - wait: 6s
  - wait: 3s
    faults: [{kind: kill, target: source-leader, duration: 2200ms}]
  - wait: 15s
  - switch: 1
    faults: [{kind: kill, target: source-leader, at: seal, duration: 2200ms}]
  - wait: 10s
