-- What logical replication would not carry to the other site.
SELECT check_id, ARRAY[name, user_relations.relowner::regrole::text, quote_ident(current_user)]
FROM user_relations JOIN pg_class USING (oid), LATERAL (VALUES
  (relforcerowsecurity AND row_security_active(oid), 'row-security-privilege'),
  (NOT pg_has_role(pg_class.relowner, 'USAGE'), 'relation-owner'),
  (pg_has_role(pg_class.relowner, 'USAGE') AND NOT pg_has_role(pg_class.relowner, 'SET'),
   'owner-set-option')
) AS checks (applies, check_id)
WHERE applies AND pg_class.relkind IN ('r', 'p', 'm', 'S')
UNION ALL
SELECT 'always-trigger', ARRAY[quote_ident(tgname), name]::text[]
FROM user_relations JOIN pg_trigger ON tgrelid = user_relations.oid WHERE tgenabled IN ('A', 'R') AND tgname NOT LIKE '%twoshape\_%'
UNION ALL
SELECT 'event-trigger', ARRAY[quote_ident(evtname)]::text[] FROM pg_event_trigger
WHERE evtenabled IN ('A', 'R') OR evtevent = 'login' AND evtenabled = 'O'
UNION ALL
-- Their tables describe other relations, and the extensions create those at run time.
SELECT 'storage-extension', ARRAY[quote_ident(extname)]::text[] FROM pg_extension
WHERE extname IN ('citus', 'timescaledb')
UNION ALL
SELECT check_id, ARRAY[name, quote_ident(extname), quote_ident(current_user)]::text[]
FROM (${extension-tables}) AS tables, LATERAL (VALUES
  (byte_count > pg_size_bytes('16MB'), 'extension-tables'),
  (NOT is_readable, 'extension-read-privilege')
) AS checks (applies, check_id) WHERE applies
UNION ALL
SELECT 'large-objects', ARRAY['pg_largeobject']::text[] WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
UNION ALL
SELECT 'generated-replica-identity', ARRAY[table_name, quote_ident(attname)]::text[]
FROM (${row-identities}) AS identities JOIN pg_attribute ON attrelid = table_id AND attgenerated <> ''
  LEFT JOIN pg_index ON indexrelid = index_id AND relreplident <> 'f'
WHERE coalesce(attnum = ANY (indkey[0:indnkeyatts - 1]), current_setting('server_version_num')::int >= 180000)
UNION ALL
SELECT 'user-mapping', ARRAY[quote_ident(usename), quote_ident(srvname)]::text[]
FROM pg_user_mappings WHERE umuser <> 0 AND usename <> current_user AND NOT current_setting('is_superuser')::boolean
