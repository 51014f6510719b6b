# Input of `twoshape cluster init` for a move of two shards; see docs/guide/deployment.md.
# {1..3} is a range of hosts. The nth database of each site is shard n. Passwords go in ~/.pgpass.
database: postgres
sites:
  a:
    control: ["ctl{1..3}.a.example.com"]
    databases:
      - postgresql://twoshape@db1.a.example.com/shop
      - postgresql://twoshape@db2.a.example.com/shop
  b:
    control: ["ctl{1..3}.b.example.com"]
    databases:
      - postgresql://twoshape@db1.b.example.com/shop
      - postgresql://twoshape@db2.b.example.com/shop
