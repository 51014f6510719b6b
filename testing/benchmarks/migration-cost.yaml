# The migration that testing/benchmarks/measure-migration measures: a third of dovetail-local, for 14 cores.
name: migration-cost
cluster:
  shards: 24
  nodes_per_site: 3
  settings: {memory_mib: 4096}
link: {round_trip: 30ms, replication_mbit_per_second: 2000}
rows: {count: 2_000_000, bytes_min: 200, bytes_max: 400}
clients: {count: 60}
load:
  writes_per_second: 8_000
  reads_per_second: 32_000
  keys: {zipf: 50, uniform: 30, latest: 20}
steps:
  - wait: 3s
  - baseline: 4s
  - {advance: expand, note: measurement starts}
  - advance: dual-shape
  - {roll_out: 0.5, over: 3s}
  - advance: read-flip
  - {wait: 1s, note: measurement ends}
