-- Leaves other roles only what applications' statements need, whatever the default privileges are.

CREATE OR REPLACE FUNCTION twoshape.revoke_grants(schema_id regnamespace) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  grantees text := concat_ws(', ', 'PUBLIC', (
    SELECT string_agg(DISTINCT grantee::regrole::text, ', ')
    FROM (SELECT nspacl, nspowner FROM pg_namespace WHERE oid = schema_id
          UNION ALL SELECT relacl, relowner FROM pg_class WHERE relnamespace = schema_id
          UNION ALL SELECT proacl, proowner FROM pg_proc WHERE pronamespace = schema_id) AS objects (acl, owner_id), aclexplode(acl)
    WHERE grantee NOT IN (0, owner_id)));
BEGIN
  EXECUTE format('REVOKE ALL ON ALL TABLES IN SCHEMA %1$s FROM %2$s CASCADE; REVOKE ALL ON ALL ROUTINES IN SCHEMA %1$s FROM %2$s CASCADE;
                  REVOKE ALL ON ALL SEQUENCES IN SCHEMA %1$s FROM %2$s CASCADE; REVOKE ALL ON SCHEMA %1$s FROM %2$s CASCADE', schema_id, grantees);
END $$;

SELECT twoshape.revoke_grants('twoshape');
GRANT USAGE ON SCHEMA twoshape TO PUBLIC;
GRANT EXECUTE ON ALL ROUTINES IN SCHEMA twoshape TO PUBLIC;
REVOKE ALL ON FUNCTION twoshape.check_ambiguity, twoshape.announce_truncation, twoshape.record_row_hash, twoshape.lock_commit FROM PUBLIC;
-- The read hook of release 0.3.0 scans source_reads until its table gets new triggers.
GRANT SELECT ON twoshape.fence, twoshape.timeline, twoshape.copy_delay, twoshape.source_reads, twoshape.source_writes, twoshape.target_writes TO PUBLIC;
GRANT SELECT ON twoshape.marker_generation TO PUBLIC;
-- Otherwise the owner's pg_dump would fail.
GRANT SELECT ON ALL TABLES IN SCHEMA twoshape TO pg_database_owner;
GRANT SELECT ON ALL SEQUENCES IN SCHEMA twoshape TO pg_database_owner;

-- A member of pg_write_all_data needs no grant. Only the owner may truncate, and that test needs no query.
CREATE OR REPLACE FUNCTION twoshape.require_owner() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pg_catalog.has_table_privilege(TG_RELID, 'TRUNCATE') THEN
    RAISE 'permission denied for table twoshape.%', TG_TABLE_NAME USING ERRCODE = 'insufficient_privilege';
  END IF;
  RETURN NULL;
END $$;

SELECT twoshape.run_script(format(
  'CREATE OR REPLACE TRIGGER require_owner BEFORE INSERT OR UPDATE OR DELETE ON %s EXECUTE FUNCTION twoshape.require_owner();
   ALTER TABLE %1$s ENABLE ALWAYS TRIGGER require_owner', oid::regclass))
FROM pg_class WHERE relnamespace = to_regnamespace('twoshape') AND relkind = 'r' AND relnatts > 0;
