-- What stops a change of shape. Parameters: the table, and the columns that the plan replaces,
-- translates, and retires the names of.
WITH plan (table_id, replaced, translated, retired) AS (SELECT ?::regclass, ?::name[], ?::name[], ?::name[]),
tables AS (SELECT table_id AS oid FROM plan UNION SELECT relid FROM plan, pg_partition_tree(table_id)),
columns AS (SELECT pg_attribute.* FROM plan, tables JOIN pg_attribute ON attrelid = oid WHERE attname = ANY (replaced))
SELECT format('role %I does not own table %s; run GRANT %s TO %1$I', current_user, table_id, relowner::regrole)
FROM plan JOIN pg_class ON oid = table_id WHERE NOT pg_has_role(relowner, 'USAGE')
UNION
SELECT format('role %I cannot create schemas; run GRANT CREATE ON DATABASE %I TO %1$I', current_user, current_database())
WHERE NOT has_database_privilege(current_database(), 'CREATE')
UNION
SELECT format('%s depends on column %I, which the plan replaces; drop it first', pg_describe_object(classid, objid, objsubid), attname)
FROM columns JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = attrelid AND refobjsubid = attnum
WHERE NOT EXISTS (SELECT FROM pg_attrdef WHERE classid = tableoid AND objid = oid AND adnum = attnum)
  AND NOT EXISTS (SELECT FROM pg_constraint WHERE classid = tableoid AND objid = oid AND contype = 'n')
UNION
SELECT format('column %I is generated; drop its expression first', attname) FROM columns WHERE attgenerated <> ''
UNION
SELECT format('column %I has privileges of its own; grant them on the table instead', attname) FROM columns WHERE attacl <> '{}'
UNION
SELECT format('column %I has a default that is not a constant; drop it first', attname)
FROM plan, columns JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
WHERE attname = ANY (translated) AND attgenerated = ''
  AND pg_get_expr(adbin, adrelid) !~ '^(''([^'']|'''')*''|[0-9.]+|true|false|NULL)(::[\w ."\[\]]+)?$'
UNION
SELECT format('trigger %I mentions column %I, which contract removes; change function %s first', tgname, name, tgfoid::regproc)
FROM plan, unnest(retired) AS name, tables JOIN pg_trigger ON tgrelid = tables.oid JOIN pg_proc ON pg_proc.oid = tgfoid
WHERE NOT tgisinternal AND pronamespace::regnamespace::text NOT LIKE 'twoshape%'
  AND prosrc || ' ' || replace(encode(tgargs, 'escape'), '\000', ' ') ~* ('\m' || regexp_replace(name, '\W', '.', 'g') || '\M')
UNION
SELECT format('backfill must not fire trigger %I; run GRANT SET ON PARAMETER session_replication_role TO %I', tgname, current_user)
FROM plan, tables JOIN pg_trigger ON tgrelid = tables.oid
WHERE translated <> '{}' AND NOT tgisinternal AND tgname NOT LIKE '%twoshape\_%' AND NOT has_parameter_privilege('session_replication_role', 'SET')
UNION
SELECT format('backfill would fire trigger %I; run ALTER TABLE %s ENABLE TRIGGER %1$I', tgname, tables.oid)
FROM plan, tables JOIN pg_trigger ON tgrelid = tables.oid
WHERE translated <> '{}' AND tgenabled IN ('A', 'R') AND tgname NOT LIKE '%twoshape\_%'
UNION
SELECT format('table %s has the rule %I; drop it first', tables.oid, rulename) FROM tables JOIN pg_rewrite ON ev_class = tables.oid
UNION
SELECT format('table %s hides rows from its owner; run ALTER TABLE %1$s NO FORCE ROW LEVEL SECURITY', tables.oid)
FROM tables JOIN pg_class ON pg_class.oid = tables.oid WHERE relforcerowsecurity
UNION
SELECT format('table %s is a partition or takes part in inheritance; only a partitioned table as a whole is supported', table_id)
FROM plan JOIN pg_class ON oid = table_id JOIN pg_inherits ON inhrelid = table_id OR (inhparent = table_id AND relkind = 'r')
UNION
SELECT format('publication %I would send the new columns to subscribers that lack them; remove table %s from it', pubname, tables.oid)
FROM tables JOIN pg_publication_tables ON format('%I.%I', schemaname, tablename) = tables.oid::text WHERE pubname <> 'twoshape'
ORDER BY 1
