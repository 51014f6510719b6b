# Records about five million operations across a migration, as input for timing `twoshape check`.
name: history
cluster: {shards: 32, nodes_per_site: 6}
rows: {count: 500_000}
clients: {count: 100}
load: {writes_per_second: 30_000, reads_per_second: 125_000}
steps:
  - wait: 10s
  - advance: dual-shape
  - {roll_out: 0.5, over: 2s}
  - advance: site-cutover
  - wait: 15s
