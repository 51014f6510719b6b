# A small postgres-match. journal/migration-layout.md compares copy order and pacing with it.
name: small-match
cluster: {shards: 12, nodes_per_site: 3}
rows: {count: 1_000_000, bytes_min: 200, bytes_max: 300}
clients: {count: 40}
load: {writes_per_second: 1_615, reads_per_second: 6_885}
steps:
  - wait: 8s
  - baseline: 3s
  - advance: expand
  - advance: dual-shape
  - {roll_out: 0.5, over: 3s}
  - advance: backfill
  - await: backfill
  - advance: read-flip
  - advance: site-cutover
  - {roll_out: 1}
  - wait: 3s
  - {advance: contract, force: true}
  - await: purge
