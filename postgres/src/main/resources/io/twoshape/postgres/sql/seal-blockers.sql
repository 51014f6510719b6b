-- What a seal could not end.
SELECT DISTINCT 'privileged-session', ARRAY[quote_ident(usename), quote_literal(application_name)]::text[]
FROM pg_stat_activity
WHERE datname = current_database() AND backend_type = 'client backend' AND application_name NOT LIKE 'twoshape%'
  AND usesysid IN (${privileged-roles})
UNION ALL
SELECT DISTINCT 'ddl-running', ARRAY[pid::text]
FROM pg_stat_activity JOIN pg_locks USING (pid)
WHERE datname = current_database() AND application_name = 'twoshape ddl' AND locktype = 'advisory'
UNION ALL
SELECT 'prepared-transaction', ARRAY[quote_literal(gid)]::text[]
FROM pg_prepared_xacts WHERE database = current_database()
UNION ALL
SELECT 'unpublished-table', ARRAY[name]::text[]
FROM user_relations WHERE relkind = 'r' AND oid NOT IN (SELECT prrelid FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid WHERE pubname = 'twoshape')
