-- What stops a change of shape. Parameters: the table; the columns that the plan replaces, translates, changes the meaning of,
-- and reuses the names of; whether it adds or drops any column; whether it is being started; and the schema and name of the installed view.
-- A cast to regnamespace would read the latest catalog, in which the driver may have dropped a schema that this snapshot has.
WITH plan (table_id, replaced, translated, retired, reused, changes_columns, is_starting, installed_schema, view_name) AS (
  SELECT ?::regclass, ?::name[], ?::name[], ?::name[], ?::name[], ?::boolean, ?::boolean, ?::name, ?::name),
tables AS (SELECT table_id AS oid FROM plan UNION SELECT relid FROM plan, pg_partition_tree(table_id)),
-- The tables' row types, and the arrays and domains over them.
row_types AS (
  WITH RECURSIVE types (id) AS (
    SELECT reltype FROM tables JOIN pg_class ON pg_class.oid = tables.oid
    UNION SELECT objid FROM types JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = id AND classid = refclassid)
  TABLE types),
-- An id below 16384 is built in. Testing those functions too would take most of this query's time.
user_functions AS MATERIALIZED (SELECT * FROM pg_proc WHERE oid >= 16384),
reserved_types AS (SELECT contypid FROM pg_constraint WHERE conname = 'reserved_by_twoshape'),
columns AS (SELECT pg_attribute.* FROM plan, tables JOIN pg_attribute ON attrelid = oid WHERE attname = ANY (replaced))
SELECT CASE relowner WHEN root_owner THEN 'table-owner' ELSE 'partition-owner' END,
       ARRAY[tables.oid::regclass::text, quote_ident(current_user), root_owner::regrole::text]::text[]
FROM (SELECT relowner AS root_owner FROM plan JOIN pg_class ON oid = table_id) AS root, tables JOIN pg_class ON pg_class.oid = tables.oid WHERE NOT pg_has_role(relowner, 'USAGE')
UNION
SELECT 'create-schema-privilege', ARRAY[quote_ident(current_user), quote_ident(current_database())]::text[]
WHERE NOT has_database_privilege(current_database(), 'CREATE')
UNION
SELECT 'column-dependent', ARRAY[pg_describe_object(classid, objid, objsubid), quote_ident(attname)]::text[]
FROM columns JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = attrelid AND refobjsubid = attnum
WHERE NOT EXISTS (SELECT FROM pg_attrdef WHERE classid = tableoid AND objid = oid AND adnum = attnum)
  AND NOT EXISTS (SELECT FROM pg_constraint WHERE classid = tableoid AND objid = oid AND contype = 'n')
  AND NOT EXISTS (SELECT FROM pg_proc JOIN pg_namespace ON pg_namespace.oid = pronamespace
                  WHERE classid = pg_proc.tableoid AND objid = pg_proc.oid AND nspname ^@ 'twoshape_table_')
  -- A dropped column takes its own sequence along, unless another object uses that.
  AND NOT EXISTS (
    SELECT FROM plan, pg_sequence
    WHERE classid = 'pg_class'::regclass AND objid = seqrelid AND attname <> ALL (translated)
      AND NOT EXISTS (
        SELECT FROM pg_depend AS usage WHERE usage.refclassid = 'pg_class'::regclass AND usage.refobjid = seqrelid
          AND usage.objid NOT IN (
            SELECT oid FROM pg_attrdef JOIN columns AS own ON own.attrelid = adrelid AND own.attnum = adnum)))
  -- Contract drops what replaced-dependents.sql lists.
  AND NOT EXISTS (SELECT FROM pg_index WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND NOT indisreplident)
  AND NOT EXISTS (
    SELECT FROM pg_constraint WHERE classid = tableoid AND objid = oid AND contype IN ('c', 'f', 'u', 'x')
      AND (confrelid = attrelid AND attnum = ANY (confkey)) IS NOT TRUE
      AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = conindid AND contype = 'u' AND indisreplident))
  AND NOT EXISTS (SELECT FROM plan, pg_rewrite JOIN pg_class ON pg_class.oid = ev_class WHERE classid = pg_rewrite.tableoid AND objid = pg_rewrite.oid
                    AND (starts_with((SELECT nspname FROM pg_namespace WHERE pg_namespace.oid = relnamespace), 'twoshape_table_') OR relname IN (view_name, 'twoshape_stamped_rows') AND relnamespace = to_regnamespace(quote_ident(installed_schema))))
  AND NOT EXISTS (SELECT FROM pg_trigger WHERE classid = tableoid AND objid = oid AND tgname ~ '^[!~]twoshape_')
UNION
SELECT 'generated-column', ARRAY[quote_ident(attname)]::text[] FROM plan, columns
WHERE attgenerated = 'v' OR attgenerated <> '' AND attname = ANY (translated)
UNION
-- The bits 1 and 2 of tgtype mean FOR EACH ROW and BEFORE.
SELECT 'late-key', ARRAY[quote_ident(attname), cause]::text[]
FROM plan JOIN pg_index ON indrelid = table_id AND indisprimary
  JOIN pg_attribute ON attrelid = table_id AND attnum = ANY (indkey[:indnkeyatts - 1]),
  LATERAL (SELECT 'a generation expression' WHERE attgenerated <> ''
           UNION
           SELECT 'trigger ' || quote_ident(tgname) FROM tables JOIN pg_trigger ON tgrelid = tables.oid JOIN pg_proc ON pg_proc.oid = tgfoid
           WHERE tgtype & 3 = 3 AND tgname > '~twoshape_translate' AND tgname !~ '^~twoshape_'
             AND prosrc || ' ' || replace(encode(tgargs, 'escape'), '\000', ' ') ~* ('\m' || regexp_replace(attname, '\W', '.', 'g') || '\M')
  ) AS causes (cause)
WHERE translated <> '{}'
UNION
SELECT 'column-privileges', ARRAY[quote_ident(attname)]::text[] FROM columns WHERE attacl <> '{}'
UNION
SELECT 'view-reads-whole-rows', ARRAY[ev_class::regclass::text, tables.oid::regclass::text, quote_ident(name)]::text[]
FROM plan, unnest(reused) AS name, tables JOIN pg_class ON pg_class.oid = tables.oid
  JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = tables.oid JOIN pg_rewrite ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
WHERE strpos(ev_action::text, ':varattno 0 :vartype ' || reltype || ' ') > 0
  AND NOT EXISTS (SELECT FROM pg_depend JOIN pg_proc ON refclassid = pg_proc.tableoid AND refobjid = pg_proc.oid
                  WHERE classid = pg_rewrite.tableoid AND objid = pg_rewrite.oid AND starts_with((SELECT nspname FROM pg_namespace WHERE pg_namespace.oid = pronamespace), 'twoshape_table_'))
UNION
-- A function with an SQL-standard body is bound to the table, as a view is.
SELECT 'function-reads-whole-rows',
       ARRAY[pg_proc.oid::regprocedure::text, tables.oid::regclass::text, quote_ident(name)]::text[]
FROM plan, unnest(reused) AS name, tables JOIN pg_class ON pg_class.oid = tables.oid
  JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = tables.oid JOIN pg_proc ON classid = 'pg_proc'::regclass AND objid = pg_proc.oid
WHERE strpos(prosqlbody::text, ':varattno 0 :vartype ' || reltype || ' ') > 0 AND NOT starts_with((SELECT nspname FROM pg_namespace WHERE pg_namespace.oid = pronamespace), 'twoshape_table_')
UNION
SELECT 'trigger-mentions-column', ARRAY[quote_ident(tgname), quote_ident(name), tgfoid::regproc::text]::text[]
FROM plan, unnest(retired) AS name, tables JOIN pg_trigger ON tgrelid = tables.oid JOIN pg_proc ON pg_proc.oid = tgfoid
WHERE NOT tgisinternal AND (SELECT nspname FROM pg_namespace WHERE pg_namespace.oid = pronamespace) NOT LIKE 'twoshape%'
  AND prosrc || ' ' || replace(encode(tgargs, 'escape'), '\000', ' ') ~* ('\m' || regexp_replace(name, '\W', '.', 'g') || '\M')
UNION
-- A whole row as one argument or in a comparison still fits.
SELECT 'trigger-expands-row', ARRAY[quote_ident(tgname), tgfoid::regproc::text]::text[]
FROM plan, tables JOIN pg_trigger ON tgrelid = tables.oid JOIN pg_proc ON pg_proc.oid = tgfoid,
  regexp_replace(prosrc, '(row|json\w*|hstore)\s*\([^()]*\)|\w+\.\*[\s)]*(is\s+(not\s+)?distinct\s+from|[*<>!=]+)[\s(]*\w+\.\*', '', 'gi') AS body
WHERE changes_columns AND NOT tgisinternal AND (SELECT nspname FROM pg_namespace WHERE pg_namespace.oid = pronamespace) NOT LIKE 'twoshape%'
  AND (body ~* '(\mnew|\mold|\$\d+)\s*\)?\s*\.\s*\*' OR num_nonnulls(tgoldtable, tgnewtable) > 0 AND body ~* '(\mselect|[,.])\s*\*')
UNION
SELECT 'function-uses-reused-name', ARRAY[oid::regprocedure::text, quote_ident(name), table_id::text]::text[]
FROM plan, unnest(reused) AS name, user_functions AS pg_proc
WHERE (SELECT nspname FROM pg_namespace WHERE pg_namespace.oid = pronamespace) !~ '^(pg_|information_schema$|twoshape)' AND coalesce(proconfig::text, '') !~ 'search_path'
  AND prosrc ~* ('\m' || regexp_replace(name, '\W', '.', 'g') || '\M')
  AND prosrc ~* (SELECT '(?<![.]"?)\m' || regexp_replace(relname, '\W', '.', 'g') || '\M' FROM pg_class WHERE oid = table_id)
UNION
SELECT 'function-returns-fixed-columns', ARRAY[pg_proc.oid::regprocedure::text, table_id::text]::text[]
FROM plan JOIN pg_class ON pg_class.oid = table_id JOIN user_functions AS pg_proc ON prorettype = reltype
  JOIN pg_language ON pg_language.oid = prolang
WHERE changes_columns AND (lanname = 'sql' OR prosrc ~* '\mreturn\s+query\M') AND prosrc !~* '(\mselect|\mdistinct|\mreturning|[.)])\s*\*|\mtable\M|\mselect\s+\w+\s+from\M'
UNION
SELECT 'function-returns-reused-name', ARRAY[pg_proc.oid::regprocedure::text, table_id::text, quote_ident(name)]::text[]
FROM plan, unnest(reused) AS name, user_functions AS pg_proc
WHERE (SELECT nspname FROM pg_namespace WHERE pg_namespace.oid = pronamespace) NOT LIKE 'twoshape%' AND (prorettype IN (TABLE row_types)
  OR EXISTS (SELECT FROM unnest(proallargtypes, proargmodes) AS parameters (type_id, mode) WHERE type_id IN (TABLE row_types) AND mode <> 'i'))
UNION
SELECT 'function-takes-row', ARRAY[oid::regprocedure::text, table_id::text, quote_ident(name)]::text[]
FROM plan, unnest(retired) AS name, user_functions AS pg_proc
WHERE (SELECT nspname FROM pg_namespace WHERE pg_namespace.oid = pronamespace) NOT LIKE 'twoshape%' AND (SELECT reltype FROM pg_class WHERE oid = table_id) = ANY (proargtypes)
  AND prosrc ~* ('\m' || regexp_replace(name, '\W', '.', 'g') || '\M')
UNION
SELECT 'stored-row-type', ARRAY[pg_describe_object(classid, objid, objsubid), tables.oid::regclass::text]::text[]
FROM plan, tables JOIN pg_type AS row_type ON typrelid = tables.oid
  JOIN pg_type ON pg_type.oid = row_type.oid OR pg_type.typbasetype = row_type.oid AND pg_type.oid IN (TABLE reserved_types)
  JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid IN (pg_type.oid, pg_type.typarray)
WHERE replaced <> '{}' AND deptype = 'n'
  AND (classid = 'pg_type'::regclass AND objid NOT IN (TABLE reserved_types) OR EXISTS (SELECT FROM pg_class WHERE classid = tableoid AND oid = objid AND relkind <> 'v'))
UNION
-- If a table stores the row type, PostgreSQL refuses to add a column with a default, as expand or contract does.
SELECT 'stored-row-type', ARRAY[pg_describe_object(classid, objid, objsubid), table_id::text]::text[]
FROM plan, row_types JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = id
  JOIN pg_class ON classid = pg_class.tableoid AND objid = pg_class.oid
WHERE replaced = '{}' AND (changes_columns OR is_starting) AND deptype = 'n' AND relkind IN ('r', 'p', 'm')
UNION
SELECT 'track-counts', ARRAY['track_counts']::text[] WHERE NOT current_setting('track_counts')::boolean
UNION
SELECT 'partial-select-privilege',
       ARRAY[CASE grantee WHEN 0 THEN 'PUBLIC' ELSE 'role ' || grantee::regrole END, table_id::text]::text[]
FROM plan JOIN pg_attribute ON attrelid = table_id AND NOT attisdropped, aclexplode(attacl)
WHERE is_starting AND privilege_type = 'SELECT' AND NOT has_table_privilege(grantee, table_id, 'SELECT')
UNION
SELECT 'replication-role-privilege', ARRAY[quote_ident(tgname), quote_ident(current_user)]::text[]
FROM plan, tables JOIN pg_trigger ON tgrelid = tables.oid
WHERE translated <> '{}' AND NOT tgisinternal AND tgname NOT LIKE '%twoshape\_%' AND NOT has_parameter_privilege('session_replication_role', 'SET')
UNION
SELECT 'always-trigger-in-conversion', ARRAY[quote_ident(tgname), tables.oid::regclass::text]::text[]
FROM plan, tables JOIN pg_trigger ON tgrelid = tables.oid
WHERE translated <> '{}' AND tgenabled IN ('A', 'R') AND tgname NOT LIKE '%twoshape\_%'
UNION
SELECT 'table-rule', ARRAY[tables.oid::regclass::text, quote_ident(rulename)]::text[]
FROM tables JOIN pg_rewrite ON ev_class = tables.oid
UNION
SELECT 'forced-row-security', ARRAY[tables.oid::regclass]::text[]
FROM tables JOIN pg_class ON pg_class.oid = tables.oid WHERE relforcerowsecurity
UNION
SELECT 'inheritance', ARRAY[table_id]::text[]
FROM plan JOIN pg_class ON oid = table_id JOIN pg_inherits ON inhrelid = table_id OR (inhparent = table_id AND relkind = 'r')
UNION
SELECT 'typed-table', ARRAY[table_id]::text[]
FROM plan JOIN pg_class ON oid = table_id WHERE reloftype <> 0 AND (changes_columns OR is_starting)
UNION
SELECT 'published-table', ARRAY[quote_ident(pubname), tables.oid::regclass::text]::text[]
FROM tables JOIN pg_publication_tables ON format('%I.%I', schemaname, tablename) = tables.oid::text WHERE pubname <> 'twoshape'
ORDER BY 1
