-- What cleanup would break, or what keeps it from dropping the shapes' schemas. Parameters: the table, and those schemas.
WITH plan (table_id, schema_names) AS (SELECT ?::regclass, ?::name[]),
tables AS (SELECT twoshape.list_partition_tree(table_id)::oid AS oid FROM plan),
schemas AS (SELECT oid, nspname FROM plan JOIN pg_namespace ON nspname = ANY (schema_names)),
-- Cleanup moves or drops these objects.
handled (catalog, id) AS (
  SELECT 'pg_class'::regclass, oid FROM tables
  UNION ALL
  SELECT classid, objid FROM tables JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = tables.oid
  WHERE classid = refclassid AND deptype IN ('a', 'i')
  UNION ALL
  SELECT 'pg_class'::regclass, view_id FROM plan, twoshape.list_retired_names(twoshape.format_removal_hint(table_id))
  UNION ALL
  SELECT 'pg_class'::regclass, pg_class.oid
  FROM plan, twoshape.read_contract_record(table_id) AS contract, schemas JOIN pg_class ON relnamespace = schemas.oid
  WHERE nspname = contract ->> 'view_schema' AND relname IN (contract ->> 'view_name', 'twoshape_rows')
  UNION ALL
  SELECT 'pg_type'::regclass, contypid FROM pg_constraint WHERE conname = 'reserved_by_twoshape')
SELECT 'object-in-shape-schema', ARRAY[pg_describe_object(classid, objid, 0), quote_ident(nspname)]
FROM schemas JOIN pg_depend ON refclassid = 'pg_namespace'::regclass AND refobjid = schemas.oid
WHERE deptype = 'n' AND (classid, objid) NOT IN (TABLE handled)
UNION
SELECT 'function-needs-shape-schema', ARRAY[pg_proc.oid::regprocedure::text, quote_ident(schemas.nspname)]
FROM schemas, regexp_replace(nspname, '\W', '.', 'g') AS pattern,
  pg_proc JOIN pg_namespace AS own ON own.oid = pronamespace
WHERE pg_proc.oid >= 16384 AND own.nspname !~ '^(pg_|information_schema$|twoshape)'
  AND (prosrc ~* ('\m' || pattern || '"?\s*\.')
       OR EXISTS (SELECT FROM unnest(proconfig) AS setting
                  WHERE setting ~ ('^search_path=(pg_catalog, )?"?' || pattern || '"?(, pg_temp)?$')))
UNION
SELECT 'final-name-taken', ARRAY[quote_ident(attname), table_id::text]
FROM plan, twoshape.list_recorded_columns(table_id) AS renamed, pg_attribute
WHERE attrelid = table_id AND attname = renamed.final_name AND renamed.current_name IS NOT NULL
  AND attname NOT IN (SELECT twoshape.list_dropped_columns(table_id)
                      UNION SELECT current_name FROM twoshape.list_recorded_columns(table_id)
                      WHERE final_name IS NOT NULL AND current_name IS NOT NULL)
UNION
SELECT 'reserved-name-dependent', ARRAY[pg_describe_object(classid, objid, objsubid), contypid::regtype::text]
FROM schemas JOIN pg_constraint ON connamespace = schemas.oid AND conname = 'reserved_by_twoshape'
  JOIN pg_type ON pg_type.oid = contypid
  JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid IN (contypid, typarray) AND deptype = 'n'
UNION
-- A table takes its indexes and sequences with it.
SELECT 'relation-name-taken', ARRAY[own.oid::regclass::text, other.relnamespace::regnamespace::text]
FROM plan, pg_class AS own JOIN pg_class AS other ON other.relname = own.relname
WHERE own.relnamespace IN (SELECT oid FROM schemas) AND other.relnamespace = (SELECT twoshape.find_original_schema(table_id) FROM plan)
  AND own.relkind IN ('i', 'I', 'S') AND other.oid <> own.oid
  AND (own.oid IN (SELECT indexrelid FROM pg_index WHERE indrelid = table_id) OR (own.tableoid, own.oid) IN (TABLE handled))
ORDER BY 2
