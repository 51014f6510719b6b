-- The functions that each update of a table evaluates, and that would give another result in the driver's session.
-- Parameter: the table.
WITH tables AS (SELECT oid FROM pg_class WHERE coalesce(pg_partition_root(oid), oid) = ?::regclass),
storing_users (classid, objid) AS (
  SELECT tableoid, oid FROM pg_class WHERE oid IN (TABLE tables UNION ALL SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE tables))
  UNION ALL
  SELECT pg_attrdef.tableoid, oid FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
  WHERE attgenerated <> '' AND adrelid IN (TABLE tables)),
function_users AS (TABLE storing_users UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid IN (TABLE tables)),
${row-functions}
${search-path-blockers}
UNION ALL
-- IMMUTABLE is often declared for a cast that depends on the time zone.
SELECT DISTINCT 'conversion-time-zone', ARRAY[pg_proc.oid::regprocedure::text]
FROM storing_users JOIN pg_depend USING (classid, objid) JOIN pg_proc ON refclassid = pg_proc.tableoid AND refobjid = pg_proc.oid
  JOIN pg_language ON pg_language.oid = prolang AND lanname NOT IN ('c', 'internal')
WHERE coalesce(proconfig::text, '') !~* 'timezone='
  AND CASE WHEN prokind = 'f' THEN pg_get_functiondef(pg_proc.oid) END ~* 'timestamptz|with time zone|to_timestamp'
