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
        # In these countries, the postal code precedes the city. A blank field is left out.
        sql_join: >-
          concat_ws(', ', nullif(street, ''), nullif(unit, ''), nullif(
          CASE WHEN lower(country) = ANY ('{austria, belgium, czechia, denmark, deutschland, finland, france,
          germany, italy, luxembourg, netherlands, norway, poland, portugal, spain, sweden, switzerland}')
          THEN concat_ws(', ', nullif(btrim(concat_ws(' ', postal_code, city)), ''), nullif(region, ''))
          ELSE concat_ws(', ', nullif(city, ''), nullif(btrim(concat_ws(' ', region, postal_code)), ''))
          END, ''), nullif(country, ''))
