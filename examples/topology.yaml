# Input of `twoshape cluster init`; see docs/row-store/deployment.md.
# Each mention of a host is one node, and {1..3} is a range of hosts.
shards: 64
replication_factor: 3
schema: shipments.yaml
settings:
  memory_mib: 8192
sites:
  a:
    control:
      - db{1..3}.a.example.com
    store:
      - db{1..6}.a.example.com
  b:
    control:
      - db{1..3}.b.example.com
    store:
      - db{1..6}.b.example.com
