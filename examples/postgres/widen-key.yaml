# Makes customers.id and the columns that reference it bigint. See docs/postgres/widen-a-key.md.
name: widen-customer-id
from: v1
to: v2
# Add this waiver once every INSERT and COPY names its columns, and no client reads SELECT * by position.
waive: [{check: column-order}]
tables:
  - table: customers
    operations:
      - widen_integer: {column: id}
      - widen_integer: {column: referrer_id}
  - table: orders
    operations:
      - widen_integer: {column: customer_id}
