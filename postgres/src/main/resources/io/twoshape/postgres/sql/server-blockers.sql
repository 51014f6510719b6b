-- What stops a database from being either end of a site move. The parameter names the driver's own relations.
SELECT check_id, ARRAY[object_name] FROM (VALUES
  (current_setting('wal_level') <> 'logical', 'wal-level', 'wal_level'),
  (current_setting('max_slot_wal_keep_size') = '-1', 'unbounded-slot', 'max_slot_wal_keep_size'),
  (current_setting('synchronous_standby_names') LIKE '%*%', 'synchronous-wildcard', 'synchronous_standby_names'),
  (current_setting('synchronous_standby_names') <> ''
     AND coalesce(current_setting('synchronized_standby_slots', true), '') = '',
   'unsynchronized-slots', 'synchronized_standby_slots'),
  (NOT (SELECT rolreplication OR rolsuper FROM pg_roles WHERE rolname = current_user), 'replication-privilege', quote_ident(current_user))
) AS checks (applies, check_id, object_name) WHERE applies
UNION ALL
SELECT 'role-membership', ARRAY[role::regrole::text, quote_ident(current_user)]::text[]
FROM pg_database, unnest(ARRAY['pg_create_subscription', 'pg_read_all_stats']::regrole[] || datdba::regrole) AS role
WHERE datname = current_database() AND NOT pg_has_role(role, 'USAGE')
UNION ALL
-- The gate waits for the sessions of an administrator, whose role the driver's cannot join.
SELECT 'signal-privilege', ARRAY[quote_ident(current_user), string_agg(quote_ident(rolname), ', ' ORDER BY rolname)]
FROM pg_roles
WHERE rolcanlogin AND NOT rolsuper AND rolname <> current_user AND oid IN (${privileged-roles})
  AND has_database_privilege(oid, current_database(), 'CONNECT')
  AND oid NOT IN (${provider-roles}) AND oid NOT IN (${driver-creators})
HAVING count(*) > 0
UNION ALL
SELECT 'member-of-driver-role', ARRAY[quote_ident(rolname), quote_ident(current_user)]::text[]
FROM pg_roles WHERE rolcanlogin AND NOT rolsuper AND rolname <> current_user AND pg_has_role(oid, current_user, 'USAGE')
UNION ALL
SELECT 'foreign-subscription', ARRAY[quote_ident(subname)]::text[]
FROM pg_subscription JOIN pg_database ON pg_database.oid = subdbid WHERE datname = current_database() AND subname <> 'twoshape'
UNION ALL
SELECT DISTINCT 'connect-grantor', ARRAY[grantor::regrole::text, quote_ident(current_user)]::text[]
FROM pg_database, aclexplode(datacl) WHERE datname = current_database() AND privilege_type = 'CONNECT' AND grantor <> datdba AND NOT pg_has_role(grantor, 'SET')
UNION ALL
SELECT 'foreign-origin', ARRAY[quote_literal(roname)]::text[]
FROM pg_replication_origin WHERE roname !~ '^pg_'
UNION ALL
SELECT check_id, ARRAY[indexrelid::regclass::text, table_name]
FROM (${row-identities}) AS identities JOIN pg_index ON indrelid = table_id
  JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_am ON pg_am.oid = relam, LATERAL (VALUES
  (NOT indisvalid, 'invalid-index'),
  (amname = 'hash' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = indrelid AND attnum = indkey[0] AND NOT attnotnull),
   'hash-index'),
  (EXISTS (SELECT FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1]) AND attgenerated <> ''),
   'generated-column-index')
) AS checks (applies, check_id)
-- Without a key, the standby may search through any of these indexes.
WHERE applies AND indpred IS NULL AND amname NOT IN ('gin', 'brin')
  AND (indisprimary AND identities.relreplident = 'f' OR index_id IS NULL)
UNION ALL
-- An unqualified CREATE of role twoshape puts it there.
SELECT 'table-in-driver-schema', ARRAY[oid::regclass]::text[]
FROM pg_class WHERE relnamespace = to_regnamespace('twoshape') AND relkind NOT IN ('i', 'I', 'c') AND relname <> ALL (?::name[])
  -- A table takes its sequences along.
  AND NOT (relkind = 'S' AND EXISTS (SELECT FROM pg_depend WHERE classid = pg_class.tableoid AND objid = oid AND deptype IN ('a', 'i')))
