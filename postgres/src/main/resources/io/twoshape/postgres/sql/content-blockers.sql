-- What logical replication would not carry to the other site.
SELECT format(blocker, name, user_relations.relowner::regrole, current_user)
FROM user_relations JOIN pg_class USING (oid) LEFT JOIN pg_index ON indrelid = oid AND indisprimary, LATERAL (VALUES
  (pg_class.relkind = 'm', 'materialized view %s cannot be replicated; drop it, and create it again after the move'),
  (pg_class.relkind = 'r' AND pg_class.relpersistence = 'u', 'table %s is unlogged; run ALTER TABLE %1$s SET LOGGED'),
  (pg_class.relkind = 'r' AND relreplident <> 'f' AND indrelid IS NULL,
   'table %s has no primary key; add one, or run ALTER TABLE %1$s REPLICA IDENTITY FULL'),
  (NOT indimmediate, 'the primary key of table %s is deferrable; replace it by an immediate one'),
  (pg_class.relkind = 'r' AND indimmediate AND relreplident <> 'f' AND pg_get_replica_identity_index(oid) IS NULL,
   'table %s has no replica identity; run ALTER TABLE %1$s REPLICA IDENTITY DEFAULT'),
  (relforcerowsecurity, 'table %s hides rows from its owner; run ALTER TABLE %1$s NO FORCE ROW LEVEL SECURITY'),
  (NOT pg_has_role(pg_class.relowner, 'USAGE'), 'role %3$I does not own %1$s; run GRANT %2$s TO %3$I, or give it another owner'),
  (pg_has_role(pg_class.relowner, 'USAGE') AND NOT pg_has_role(pg_class.relowner, 'SET'),
   'a subscription writes %s as its owner; run GRANT %s TO %I WITH SET TRUE')
) AS checks (applies, blocker)
WHERE applies AND pg_class.relkind IN ('r', 'p', 'm', 'S')
UNION ALL
SELECT format('trigger %I would fire at both sites; run ALTER TABLE %s ENABLE TRIGGER %1$I', tgname, name)
FROM user_relations JOIN pg_trigger ON tgrelid = user_relations.oid WHERE tgenabled IN ('A', 'R') AND tgname NOT LIKE '%twoshape\_%'
UNION ALL
SELECT format('event trigger %I would fire on the commands of a cutover; drop it', evtname) FROM pg_event_trigger
UNION ALL
SELECT format('the tables of extension %I are not replicated; drop it', extname) FROM pg_extension WHERE extconfig IS NOT NULL
UNION ALL
SELECT 'large objects cannot be replicated; move them to bytea columns' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
UNION ALL
SELECT format('the replica identity of table %s includes the generated column %I, which fails updates and deletes once it is published; give the table a primary key without such a column, and REPLICA IDENTITY DEFAULT', name, attname)
FROM user_relations JOIN pg_class USING (oid, relkind) JOIN pg_attribute ON attrelid = oid AND attgenerated <> ''
  LEFT JOIN pg_index ON indrelid = oid AND CASE relreplident WHEN 'd' THEN indisprimary ELSE indisreplident END
WHERE relkind = 'r' AND (attnum = ANY (indkey[0:indnkeyatts - 1]) OR relreplident = 'f' AND current_setting('server_version_num')::int >= 180000)
UNION ALL
SELECT format('only a superuser can read the options of the user mapping for %I on server %I; map PUBLIC instead, or drop it and create it again after the move', usename, srvname)
FROM pg_user_mappings WHERE umuser <> 0 AND usename <> current_user AND NOT current_setting('is_superuser')::boolean
