# For: CREATE TABLE orders (id bigserial PRIMARY KEY, total numeric(12, 2) NOT NULL);
name: cents
table: orders
from: v1
to: v2
access: table
operations:
  - transform:
      columns: [total]
      into: [{name: total_cents, sql_type: bigint, nullable: false}]
      sql_up: {total_cents: total * 100}
      sql_down: {total: total_cents / 100.0}
