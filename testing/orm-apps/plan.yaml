name: cents
table: orders
from: v1
to: v2
access: table
operations:
  - rename_column: {from: customer, to: customer_name}
  - transform:
      columns: [total]
      into: [{name: total_cents, sql_type: bigint, nullable: false}]
      sql_up: {total_cents: total * 100}
      sql_down: {total: total_cents / 100.0}
  - add_column: {column: currency, sql_type: varchar(3), nullable: false, old_shape_value: EUR}
  - drop_column: {column: fax, default: ""}
constraints:
  - {name: positive_cents, definition: CHECK (total_cents >= 0), replaces: [positive_total]}
