-- What logical replication would not carry to the other site.
SELECT check_id, ARRAY[name, user_relations.relowner::regrole::text, quote_ident(current_user)]
FROM user_relations JOIN pg_class USING (oid) LEFT JOIN pg_index ON indrelid = oid AND indisprimary, LATERAL (VALUES
  (pg_class.relkind = 'm', 'materialized-view'),
  (pg_class.relkind = 'r' AND pg_class.relpersistence = 'u', 'unlogged-table'),
  (pg_class.relkind = 'r' AND relreplident <> 'f' AND indrelid IS NULL,
   'keyless-table'),
  (NOT indimmediate, 'deferrable-key'),
  (pg_class.relkind = 'r' AND indimmediate AND relreplident <> 'f' AND pg_get_replica_identity_index(oid) IS NULL,
   'replica-identity'),
  (relforcerowsecurity, 'forced-row-security'),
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
UNION ALL
SELECT 'extension-tables', ARRAY[quote_ident(extname)]::text[] FROM pg_extension WHERE extconfig IS NOT NULL
UNION ALL
SELECT 'large-objects', ARRAY['pg_largeobject']::text[] WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
UNION ALL
SELECT 'generated-replica-identity', ARRAY[name, quote_ident(attname)]::text[]
FROM user_relations JOIN pg_class USING (oid, relkind) JOIN pg_attribute ON attrelid = oid AND attgenerated <> ''
  LEFT JOIN pg_index ON indrelid = oid AND CASE relreplident WHEN 'd' THEN indisprimary ELSE indisreplident END
WHERE relkind = 'r' AND (attnum = ANY (indkey[0:indnkeyatts - 1]) OR relreplident = 'f' AND current_setting('server_version_num')::int >= 180000)
UNION ALL
SELECT 'user-mapping', ARRAY[quote_ident(usename), quote_ident(srvname)]::text[]
FROM pg_user_mappings WHERE umuser <> 0 AND usename <> current_user AND NOT current_setting('is_superuser')::boolean
