-- What keeps a step from dropping the view and some columns. Parameters: the view's schema and name, the table, and those columns.
WITH plan (view_id, table_id, dropped) AS (
  SELECT (SELECT oid::regclass FROM pg_class WHERE relnamespace = to_regnamespace(quote_ident(?)) AND relname = ? AND relkind = 'v'), ?::regclass, ?::name[]),
dependencies AS (
  SELECT classid, objid, deptype, 'view ' || view_id AS subject FROM plan JOIN pg_class ON oid = view_id JOIN pg_type ON pg_type.oid = reltype
  JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = view_id OR refclassid = 'pg_type'::regclass AND refobjid IN (reltype, typarray)
  UNION ALL
  SELECT classid, objid, deptype, format('column %I', attname) FROM plan JOIN pg_attribute ON attrelid = table_id AND attname = ANY (dropped)
  JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = table_id AND refobjsubid = attnum)
SELECT 'migration-dependent', ARRAY[pg_describe_object(classid, objid, 0), min(subject)]::text[]
FROM dependencies WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE classid = tableoid AND objid = oid AND tgname ~ '^[!~]twoshape_')
  AND NOT EXISTS (SELECT FROM plan JOIN pg_rewrite ON ev_class = view_id OR EXISTS (
                    SELECT FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
                    WHERE pg_class.oid = ev_class
                      AND (starts_with(nspname, 'twoshape_table_') OR relname IN ('twoshape_stamped_rows', 'twoshape_rows')))
                  WHERE classid = pg_rewrite.tableoid AND objid = oid)
  AND NOT EXISTS (SELECT FROM plan JOIN pg_attribute ON attrelid = table_id AND attname = ANY (dropped)
                  JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
                  WHERE classid = pg_attrdef.tableoid AND objid = pg_attrdef.oid)
GROUP BY classid, objid HAVING bool_and(deptype = 'n') ORDER BY 1
