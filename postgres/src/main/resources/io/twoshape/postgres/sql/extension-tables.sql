-- The tables and sequences in which extensions keep users' data, each with a query for what pg_dump would save of it.
SELECT id::regclass::text AS name, extname, relkind, rows_query, condition, pg_table_size(id) AS byte_count,
  format('SELECT concat(count(*), '' '', sum(hashtextextended(t::text, 0))) FROM (%s) AS t', rows_query)
    AS digest_query,
  has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(id, 'SELECT') AND NOT row_security_active(id)
    AS is_readable,
  CASE relkind WHEN 'S' THEN has_table_privilege(id, 'UPDATE')
    ELSE has_table_privilege(id, 'INSERT') AND has_table_privilege(id, 'DELETE') END AS is_writable
FROM pg_extension, unnest(extconfig, extcondition) AS tables (id, condition) JOIN pg_class ON pg_class.oid = id,
  format(CASE relkind WHEN 'S' THEN 'SELECT last_value, is_called FROM %s' ELSE 'SELECT * FROM ONLY %s %s' END,
         id::regclass, condition) AS rows_query
WHERE relkind IN ('r', 'S')
