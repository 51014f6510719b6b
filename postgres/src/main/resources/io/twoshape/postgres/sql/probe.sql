-- Tells the controller cheaply whether anything that its steps inspect may have changed.

-- Any DDL on the application's objects changes a row of these catalogs. An id below 16384 is built in.
CREATE OR REPLACE FUNCTION twoshape.probe_catalog() RETURNS text LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (
    SELECT sum(hashint8(id::text::bigint)) FROM (
      SELECT xmin FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'
      UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0
      UNION ALL SELECT xmin FROM pg_attrdef WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_constraint WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_description WHERE objoid >= 16384
      UNION ALL SELECT xmin FROM pg_enum WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_index WHERE indexrelid >= 16384
      UNION ALL SELECT xmin FROM pg_inherits WHERE inhrelid >= 16384
      UNION ALL SELECT xmin FROM pg_namespace WHERE oid >= 2200 AND NOT nspname ^@ 'pg_'
      UNION ALL SELECT xmin FROM pg_policy WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_publication WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_publication_namespace WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_publication_rel WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_rewrite WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_statistic_ext WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_subscription_rel WHERE srrelid >= 16384
      UNION ALL SELECT xmin FROM pg_trigger WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384
      UNION ALL SELECT xmin FROM pg_database WHERE datname = current_database()) AS versions (id));
END $$;

-- The other catalogs rarely change, so their statistics suffice. A session reports those within 10 s.
CREATE OR REPLACE FUNCTION twoshape.probe_catalog_statistics() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT sum(pg_stat_get_tuples_inserted(id) + pg_stat_get_tuples_updated(id) + pg_stat_get_tuples_deleted(id))
    FROM unnest('{pg_am, pg_amop, pg_amproc, pg_auth_members, pg_authid, pg_cast, pg_collation, pg_conversion,
      pg_db_role_setting, pg_default_acl, pg_event_trigger, pg_extension, pg_foreign_data_wrapper, pg_foreign_server,
      pg_foreign_table, pg_language, pg_largeobject_metadata, pg_opclass, pg_operator, pg_opfamily, pg_parameter_acl,
      pg_seclabel, pg_sequence, pg_transform, pg_ts_config, pg_ts_config_map, pg_ts_dict,
      pg_ts_parser, pg_ts_template, pg_user_mapping}'::regclass[]) AS id);
END $$;

-- What only the checks of a move read.
CREATE OR REPLACE FUNCTION twoshape.probe_stream() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  database_id oid := (SELECT oid FROM pg_database WHERE datname = current_database());
BEGIN
  IF NOT EXISTS (SELECT FROM twoshape.control WHERE copy_id IS NOT NULL) THEN
    RETURN 0;
  END IF;
  RETURN hashtextextended(concat_ws(' ',
    ARRAY(SELECT xmin FROM pg_replication_origin WHERE NOT roname ^@ 'pg_'),
    pg_stat_get_tuples_deleted('pg_replication_origin'::regclass),
    ARRAY(SELECT id FROM twoshape.pending_audits),
    pg_sequence_last_value('twoshape.origin_version'), pg_sequence_last_value('twoshape.free_origin_writes'),
    ARRAY(SELECT verified_tables FROM twoshape.verified_tables ORDER BY table_id),
    ARRAY(SELECT ROW(subname, subenabled, subpublications, subsynccommit, pg_stat_get_subscription_stats(oid))
          FROM pg_subscription WHERE subdbid = database_id),
    ARRAY(SELECT ROW(slot_name, wal_status = 'lost', slot_type = 'physical' AND active)
          FROM pg_get_replication_slots() WHERE datoid = database_id OR slot_type = 'physical'),
    ARRAY(SELECT gid FROM pg_prepared_xact() WHERE dbid = database_id),
    ARRAY(SELECT DISTINCT ROW(usesysid, application_name)::text FROM pg_stat_get_activity(NULL)
          WHERE datid = database_id AND backend_type = 'client backend' AND NOT application_name ^@ 'twoshape'
            AND usesysid IN (${privileged-roles})),
    ARRAY(SELECT twoshape.list_lagging_replicas()
          WHERE EXISTS (SELECT FROM pg_stat_get_wal_senders() WHERE pid NOT IN (
            SELECT active_pid FROM pg_get_replication_slots() WHERE slot_type = 'logical' AND active)))), 0);
END $$;

-- It omits what changes with each batch or heartbeat.
CREATE OR REPLACE FUNCTION twoshape.probe_database() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN hashtextextended(concat_ws(' ',
    twoshape.probe_catalog(),
    twoshape.probe_catalog_statistics(),
    pg_postmaster_start_time(), pg_stat_get_bgwriter_stat_reset_time(), pg_conf_load_time(),
    ARRAY(SELECT ROW(identity, term, epoch, is_serving, script_epoch, loss_fence_id, copy_id, copy_failure,
                     lock_timeout_ms) FROM twoshape.control),
    ARRAY(SELECT ROW(attempt, is_scanned, verification_id, lossy_count, verified_copy_id) FROM twoshape.progress),
    (SELECT max(number) FROM twoshape.epochs)), 0);
END $$;

-- Returns when the primary has a replicated commit that no heartbeat follows, or when the other site's heartbeat arrives.
-- commit_count is the number of transactions that the stream has decoded, apart from the heartbeats.
DROP FUNCTION IF EXISTS twoshape.await_commit;
CREATE FUNCTION twoshape.await_commit(
  own_site text, stream_name text, timeout_ms bigint,
  INOUT commit_count bigint, INOUT peer_number bigint, OUT has_commit boolean
) LANGUAGE plpgsql SET stats_fetch_consistency = none SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  poll_interval constant interval := '40 ms';
  deadline constant timestamptz := clock_timestamp() + timeout_ms * interval '1 ms';
  known_count constant bigint := commit_count;
  known_number constant bigint := peer_number;
  own_number bigint;
  last_snapshot text;
BEGIN
  LOOP
    IF last_snapshot IS DISTINCT FROM pg_current_snapshot()::text THEN
      last_snapshot := pg_current_snapshot()::text;
      SELECT max(number) FILTER (WHERE site = own_site), max(number) FILTER (WHERE site <> own_site)
      INTO own_number, peer_number FROM twoshape.heartbeats;
    END IF;
    commit_count := (pg_stat_get_replication_slot(stream_name)).total_txns - own_number;
    has_commit := commit_count > known_count;
    EXIT WHEN has_commit OR peer_number <> known_number OR clock_timestamp() >= deadline;
    PERFORM pg_sleep_until(least(deadline, clock_timestamp() + poll_interval));
  END LOOP;
END $$;
