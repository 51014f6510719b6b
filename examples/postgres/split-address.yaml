name: split-address
table: shipments
from: v1
to: v2
access: table
target_site: b
operations:
  - split_column:
      column: address
      into: [street, unit, city, region, postal_code, country]
      unparsed: address_unparsed
      translator: postal-address
      deferred_refinement:
        sql_join: concat_ws(', ', street, unit, city, nullif(concat_ws(' ', region, postal_code), ''), country)
