-- Detects what makes the standby differ from the primary without an error, and helps the stream where PostgreSQL would stop it.

-- A standby that has lost commits resumes at the slot's position, past them.
CREATE OR REPLACE FUNCTION twoshape.record_gap() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE twoshape.control SET copy_failure = CASE
    WHEN NEW.number <= OLD.number AND NOT is_serving THEN ${lost-commits}
    ELSE 'the stream has a gap: a server was restored, or lost commits in a failover' END;
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER record_gap AFTER UPDATE ON twoshape.heartbeats
FOR EACH ROW WHEN (NEW.number <> OLD.number + 1) EXECUTE FUNCTION twoshape.record_gap();
ALTER TABLE twoshape.heartbeats ENABLE REPLICA TRIGGER record_gap;

-- A dump or a template can replace a database while its server keeps running. Each changes one of these ids.
CREATE OR REPLACE FUNCTION twoshape.identify_database(timeline text) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT concat_ws(' ', timeline, oid, to_regclass('twoshape.control')::oid) FROM pg_database
  WHERE datname = current_database()
$$;

-- The stream skips a write under another replication origin, which may be dropped before any inspection.
CREATE OR REPLACE FUNCTION twoshape.record_origins() RETURNS void LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT setval('twoshape.origin_version', sum(xmin::text::bigint)::bigint) FROM pg_replication_origin WHERE roname !~ '^pg_'
$$;

-- A session can take the origin of a disabled subscription, which hides its writes from the stream too.
CREATE OR REPLACE FUNCTION twoshape.record_free_origin() RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT nextval('twoshape.free_origin_writes')
$$;

-- Finds such an origin where no trigger saw it. A session has reported its count by the time it ends.
-- A standby has no writers, and drops an origin of its own for each table that it copies.
CREATE OR REPLACE FUNCTION twoshape.check_dropped_origins() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  current_count bigint := pg_stat_get_tuples_deleted('pg_replication_origin'::regclass);
BEGIN
  UPDATE twoshape.control SET dropped_origin_count = current_count WHERE dropped_origin_count IS DISTINCT FROM current_count;
  IF FOUND AND (SELECT is_open FROM twoshape.fence) THEN
    PERFORM twoshape.invalidate_verification(oid) FROM twoshape.user_relations WHERE relkind = 'r';
  END IF;
END $$;

-- The part of a fingerprint that all tables share. Any further input of a fingerprint must also change hash_catalog()
-- or hash_stream_state(), because a seal checks only those.
CREATE OR REPLACE FUNCTION twoshape.describe_stream_counters() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN concat_ws(' ', (SELECT copy_id FROM twoshape.control),
    -- A crash resets the counts of dropped origins and of conflicts. An audit covers a clean restart.
    extract(epoch FROM pg_stat_get_bgwriter_stat_reset_time()),
    -- The stream skips what another origin or subscription writes.
    (SELECT sum(hashtext(xmin::text)) FROM pg_replication_origin WHERE roname !~ '^pg_'),
    (SELECT last_value FROM twoshape.origin_version), pg_sequence_last_value('twoshape.free_origin_writes'),
    -- From version 18 the standby counts the changes whose row it does not find, though not by table.
    ARRAY(SELECT concat_ws(' ', id, extract(epoch FROM stats_reset),
                           to_jsonb(stats) -> 'confl_update_missing', to_jsonb(stats) -> 'confl_delete_missing')
          FROM (SELECT DISTINCT srsubid FROM pg_subscription_rel) AS ids (id), pg_stat_get_subscription_stats(id) AS stats
          ORDER BY id));
END $$;

-- Lists the tables that are in both streams. A fingerprint changes with whatever can change rows outside the stream.
CREATE OR REPLACE FUNCTION twoshape.list_fingerprints(selected_id oid DEFAULT NULL) RETURNS TABLE (table_name text, current_fingerprint text, is_verified boolean)
LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan AS $$
BEGIN
  RETURN QUERY
  SELECT name, value, value IS NOT DISTINCT FROM fingerprint AND is_fenced
    AND NOT (SELECT twoshape.has_unseen_drop())
  FROM twoshape.user_relations JOIN pg_subscription_rel ON srrelid = user_relations.oid AND srsubstate = 'r'
    JOIN pg_publication_rel ON prrelid = user_relations.oid JOIN pg_publication ON pg_publication.oid = prpubid AND pubname = 'twoshape'
    LEFT JOIN twoshape.verified_tables ON table_id = user_relations.oid, LATERAL (
    -- A write through a parent fires only the parent's statement triggers.
    WITH RECURSIVE family (id) AS (SELECT user_relations.oid UNION SELECT inhparent FROM family JOIN pg_inherits ON inhrelid = id)
    SELECT bool_and(tgenabled IS NOT DISTINCT FROM 'A'), sum(hashtext(pg_trigger.xmin::text))
    FROM family LEFT JOIN pg_trigger ON tgrelid = id AND tgname = 'twoshape_fence'
    WHERE tgname IS NOT NULL OR (SELECT relkind IN ('r', 'p') FROM twoshape.user_relations AS member WHERE member.oid = id)) AS fences (is_fenced, fence_version), LATERAL (
    SELECT concat_ws(' ', (SELECT twoshape.describe_stream_counters()),
      name, pg_publication.xmin, pg_publication_rel.oid, coalesce(invalidation_count, 0), fence_version,
      -- A trigger can be made to fire at both sites, and the fence can be disabled.
      (SELECT sum(hashtext(pg_trigger.xmin::text)) FROM pg_trigger WHERE tgrelid = user_relations.oid AND NOT tgisinternal AND (tgname !~ 'twoshape_' OR tgname IN ('twoshape_fence', 'twoshape_row_hash'))),
      -- The standby skips a change whose row it does not find. It searches by the key or, without one, by any index.
      (SELECT sum(hashtext(pg_index.xmin::text)) FROM pg_index
       WHERE indrelid = user_relations.oid AND (indisprimary OR indisreplident OR NOT EXISTS (SELECT FROM pg_index WHERE indrelid = user_relations.oid AND indisprimary AND indimmediate))),
      -- Each site computes its generated columns.
      CASE WHEN bool_or(attgenerated = 's') THEN (
        SELECT sum(hashtext(pg_proc.xmin::text)) FROM pg_proc WHERE pg_proc.oid >= 16384 AND (SELECT nspname FROM pg_namespace WHERE pg_namespace.oid = pronamespace) !~ '^(pg_|twoshape)') END,
      CASE WHEN bool_or(attgenerated = 's') THEN (
        SELECT sum(hashtext(id::text)) FROM (SELECT xmin FROM pg_ts_config_map UNION ALL SELECT xmin FROM pg_ts_dict) AS versions (id)) END,
      -- The stream names an enum's value by its label.
      CASE WHEN max(atttypid) >= 16384 THEN (SELECT sum(hashtext(pg_enum.xmin::text)) FROM pg_enum) END,
      -- DDL that writes values also writes the column's definition. TRUNCATE and VACUUM FULL do not.
      sum(hashtextextended(attnum || ' ' || pg_attribute.xmin, 0)),
      CASE WHEN max(atttypid) >= 16384 THEN (
        SELECT sum(hashtextextended(field.xmin::text, 0)) FROM twoshape.user_relations AS type JOIN pg_attribute AS field ON field.attrelid = type.oid WHERE type.relkind = 'c') END)
    FROM pg_attribute WHERE attrelid = user_relations.oid AND attnum > 0) AS computed (value)
  WHERE selected_id IS NULL OR user_relations.oid = selected_id;
END $$;

-- Otherwise a table would count as verified again once an origin or a trigger is dropped.
CREATE OR REPLACE FUNCTION twoshape.erase_outdated_fingerprints() RETURNS void LANGUAGE sql AS $$
  SELECT twoshape.check_dropped_objects();
  UPDATE twoshape.verified_tables SET fingerprint = NULL WHERE fingerprint NOT IN (SELECT current_fingerprint FROM twoshape.list_fingerprints());
  -- A running comparison will record its fingerprint, which must not become current again either.
  UPDATE twoshape.verified_tables SET pending_fingerprint = NULL, invalidation_count = invalidation_count + 1
  WHERE pending_fingerprint IS NOT NULL
    AND pending_fingerprint NOT IN (SELECT current_fingerprint FROM twoshape.list_fingerprints())
$$;

CREATE OR REPLACE FUNCTION twoshape.list_unverified_tables() RETURNS SETOF text LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY
  SELECT name FROM twoshape.user_relations WHERE relkind = 'r' EXCEPT SELECT table_name FROM twoshape.list_fingerprints() WHERE is_verified ORDER BY 1;
END $$;

CREATE OR REPLACE FUNCTION twoshape.invalidate_verification(id oid) RETURNS void LANGUAGE sql AS $$
  INSERT INTO twoshape.verified_tables VALUES (id, NULL, 1)
  ON CONFLICT (table_id) DO UPDATE SET invalidation_count = verified_tables.invalidation_count + 1
$$;

-- Without a key, the standby changes the first row that is equal by =, such as 1.0 for 1.00. If it had a choice, it may have chosen wrongly.
CREATE OR REPLACE FUNCTION twoshape.check_ambiguity() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_ambiguous boolean;
BEGIN
  -- The added conditions let the query use an index, as the apply worker does.
  EXECUTE format('SELECT EXISTS (SELECT FROM ONLY %s AS t WHERE record_eq(t.*, $1) AND record_image_ne(t.*, $1) %s)', TG_RELID::regclass, (
    SELECT string_agg(DISTINCT format('AND (t.%1$I = ($1).%1$I OR t.%1$I IS NULL AND ($1).%1$I IS NULL)', attname), ' ')
    FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0] WHERE indrelid = TG_RELID AND atttypid < 16384))
  INTO is_ambiguous USING OLD;
  IF is_ambiguous THEN
    PERFORM twoshape.invalidate_verification(TG_RELID);
  END IF;
  RETURN NULL;
END $$;

-- Each site computes its generated columns, and a function can be falsely declared IMMUTABLE. So both sites hash each row that they write.
-- A sequential scan would make SERIALIZABLE writers conflict.
CREATE OR REPLACE FUNCTION twoshape.record_row_hash() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off
SET TimeZone = 'UTC' SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 1 SET bytea_output = hex SET lc_monetary = 'C' AS $$
DECLARE
  row_id tid;
BEGIN
  INSERT INTO twoshape.row_hashes (hash, table_name) VALUES (hashtextextended(NEW::text, 0), TG_RELID::regclass) RETURNING ctid INTO row_id;
  IF NOT twoshape.is_apply_worker() THEN
    DELETE FROM twoshape.row_hashes WHERE ctid = row_id;
  END IF;
  RETURN NULL;
END $$;

-- The primary's hash arrives after its row, so the standby must have recorded an equal one.
CREATE OR REPLACE FUNCTION twoshape.compare_row_hash() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  DELETE FROM twoshape.row_hashes WHERE ctid = (SELECT ctid FROM twoshape.row_hashes WHERE hash = OLD.hash AND table_name = OLD.table_name LIMIT 1);
  IF NOT FOUND THEN
    -- Once per transaction, because each further update of that row would be slower.
    PERFORM twoshape.invalidate_verification(id) FROM to_regclass(OLD.table_name) AS id
    WHERE id IS NOT NULL AND NOT EXISTS (SELECT FROM twoshape.verified_tables WHERE table_id = id AND xmin = pg_current_xact_id()::xid);
  END IF;
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER compare_row_hash AFTER DELETE ON twoshape.row_hashes
FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION twoshape.compare_row_hash();
ALTER TABLE twoshape.row_hashes ENABLE REPLICA TRIGGER compare_row_hash;

CREATE OR REPLACE FUNCTION twoshape.format_constraint(id oid) RETURNS text LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('ALTER TABLE %s ADD CONSTRAINT %I %s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L;',
                conrelid::regclass, conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint'))
  FROM pg_constraint WHERE oid = id
$$;

-- Older rows may violate these, so the standby gets them after the rows.
CREATE OR REPLACE FUNCTION twoshape.list_unvalidated_constraints() RETURNS SETOF oid LANGUAGE sql AS $$
  SELECT oid FROM pg_constraint WHERE contype IN ('c', 'n') AND NOT convalidated AND conrelid <> 0 AND coninhcount = 0 AND conname !~ '^twoshape_'
$$;

-- Returns the script that adds the constraints again.
CREATE OR REPLACE FUNCTION twoshape.drop_constraints(ids oid[]) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  removal text;
  creation text;
BEGIN
  SELECT string_agg(format('ALTER TABLE %s DROP CONSTRAINT %I;', conrelid::regclass, conname), ''), string_agg(twoshape.format_constraint(oid), '')
  INTO removal, creation FROM pg_constraint WHERE oid = ANY (ids);
  EXECUTE coalesce(removal, '');
  RETURN coalesce(creation, '');
END $$;

-- The standby leaves a table that it has not copied out of a TRUNCATE, which a foreign key then refuses. And the rows that it copies may violate an unvalidated or time-dependent constraint.
CREATE OR REPLACE FUNCTION twoshape.suspend_constraints(truncated_tables text[], time_dependent_ids oid[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '500ms' AS $$
DECLARE
  id oid;
BEGIN
  FOR id IN SELECT oid FROM pg_constraint WHERE conparentid = 0 AND confrelid IN (SELECT to_regclass(unnest(truncated_tables)))
    OR oid IN (SELECT twoshape.list_unvalidated_constraints() UNION SELECT unnest(time_dependent_ids)) AND conrelid IN (
      SELECT coalesce(relid, srrelid::regclass) FROM pg_subscription_rel LEFT JOIN pg_partition_ancestors(srrelid) ON true WHERE srsubstate <> 'r')
  LOOP
    BEGIN
      INSERT INTO twoshape.suspended_constraints VALUES (id, twoshape.drop_constraints(ARRAY[id]));
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
      -- A copy has the table. The stream's next error repeats this.
    END;
  END LOOP;
END $$;

-- Adds one constraint again, and returns whether there was one. The catalog gate names one that no longer fits.
CREATE OR REPLACE FUNCTION twoshape.restore_constraint() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  creation text;
BEGIN
  PERFORM twoshape.disable_event_triggers();
  DELETE FROM twoshape.suspended_constraints WHERE id = (SELECT min(id) FROM twoshape.suspended_constraints) RETURNING script INTO creation;
  BEGIN
    EXECUTE coalesce(creation, '');
  EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR foreign_key_violation OR feature_not_supported THEN
  WHEN check_violation THEN
    -- A script that only validates has no such form, nor has that of a domain.
    EXECUTE coalesce(nullif(regexp_replace(creation, '(?=; COMMENT ON CONSTRAINT )', ' NOT VALID'), creation), '');
  END;
  RETURN creation IS NOT NULL;
END $$;

-- A domain's validation blocks the writes to its tables, so the primary runs only a short one.
CREATE OR REPLACE FUNCTION twoshape.validate_domain_check(domain_id regtype, check_name text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('lock_timeout', twoshape.choose_lock_timeout(NULL::regclass)::text, true);
  IF (WITH RECURSIVE types (id) AS (SELECT domain_id::oid UNION SELECT oid FROM types JOIN pg_type ON typbasetype = id)
      SELECT coalesce(sum(pg_relation_size(oid)), 0) <= pg_size_bytes('4MB') FROM pg_class
      WHERE relkind IN ('r', 'm') AND oid IN (SELECT attrelid FROM pg_attribute WHERE atttypid IN (TABLE types))) THEN
    EXECUTE format('ALTER DOMAIN %s VALIDATE CONSTRAINT %I', domain_id, check_name);
  END IF;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  RAISE 'lock timeout on a table with domain %; wait for its writers or, if transactions always overlap, raise twoshape.control.lock_timeout_ms', domain_id
  USING ERRCODE = 'lock_not_available';
WHEN OTHERS THEN
  -- A row fails the check, or an array or a composite type contains the domain.
END $$;

-- Clients queue behind the statement's lock, whose timeout lasts until the commit.
CREATE OR REPLACE FUNCTION twoshape.change_table(table_id regclass, statement text, includes_partitions boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  timeout_ms int;
BEGIN
  PERFORM twoshape.exclude_vacuum(table_id, includes_partitions);
  timeout_ms := twoshape.choose_lock_timeout(table_id);
  PERFORM twoshape.lock_partitions(table_id, NULL, clock_timestamp() + timeout_ms * interval '1 ms') WHERE includes_partitions;
  PERFORM set_config('lock_timeout', timeout_ms::text, true);
  EXECUTE statement;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  PERFORM twoshape.raise_lock_timeout(table_id);
END $$;

-- An open database receives only heartbeats, so that no write that evades the standby's fence can reach it.
CREATE OR REPLACE FUNCTION twoshape.select_publication(publication text) RETURNS void LANGUAGE sql AS $$
  -- This also reports the update at once. A late report would cause an audit. See stamp_heartbeat().
  SELECT twoshape.alter_subscription(format('SET PUBLICATION %I WITH (refresh = false)', publication))
  FROM pg_subscription WHERE subname = 'twoshape' AND oid IN (SELECT srsubid FROM pg_subscription_rel) AND subpublications <> ARRAY[publication]
$$;

-- Takes a row of pg_stat_subscription_stats. Version 19 has renamed this column.
CREATE OR REPLACE FUNCTION twoshape.get_copy_error_count(stats jsonb) RETURNS bigint IMMUTABLE
RETURN coalesce(stats ->> 'sync_table_error_count', stats ->> 'sync_error_count')::bigint;

CREATE OR REPLACE FUNCTION twoshape.find_apply_worker() RETURNS int LANGUAGE sql AS $$
  SELECT pid FROM pg_stat_subscription WHERE subname = 'twoshape' AND subid IN (SELECT srsubid FROM pg_subscription_rel) AND relid IS NULL
$$;

-- A TRUNCATE reaches the standby without its partitioned tables, whose foreign keys would refuse it.
-- So the standby drops them before it, and adds them to the empty table after it, in the same transaction.
CREATE OR REPLACE FUNCTION twoshape.announce_truncation() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF TG_WHEN = 'BEFORE' THEN
    INSERT INTO twoshape.truncations VALUES (TG_RELID::regclass);
  ELSE
    DELETE FROM twoshape.truncations WHERE table_name = TG_RELID::regclass::text;
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION twoshape.apply_truncation() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF TG_OP = 'DELETE' THEN
    EXECUTE OLD.script;
    PERFORM twoshape.publish_truncation(to_regclass(OLD.table_name));
    RETURN OLD;
  END IF;
  NEW.script := twoshape.drop_constraints(ARRAY(
    SELECT oid FROM pg_constraint WHERE conrelid = to_regclass(NEW.table_name) AND contype = 'f' AND conparentid = 0));
  RETURN NEW;
END $$;
CREATE OR REPLACE TRIGGER apply_truncation BEFORE INSERT OR DELETE ON twoshape.truncations
FOR EACH ROW EXECUTE FUNCTION twoshape.apply_truncation();
ALTER TABLE twoshape.truncations ENABLE REPLICA TRIGGER apply_truncation;

-- Sleeps once the copied rows' delays add up to 20 ms. The tables that are being copied share the rate, and the stream never waits.
CREATE OR REPLACE FUNCTION twoshape.delay_copy(table_id oid) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  row_nanos bigint := pg_sequence_last_value('twoshape.copy_delay');
  pending_nanos bigint := coalesce(nullif(current_setting('twoshape.pending_nanos', true), '')::bigint, 0) + row_nanos;
  deadline timestamptz;
BEGIN
  IF pending_nanos >= 2e7 THEN
    SELECT clock_timestamp() + make_interval(secs => pending_nanos / 1e9 * count(*)) INTO deadline
    FROM pg_subscription_rel WHERE srsubstate = 'd' HAVING bool_or(srrelid = table_id);
    WHILE clock_timestamp() < deadline AND pg_sequence_last_value('twoshape.copy_delay') = row_nanos LOOP
      PERFORM pg_sleep_until(least(deadline, clock_timestamp() + '100 ms'));
    END LOOP;
    pending_nanos := 0;
  END IF;
  PERFORM set_config('twoshape.pending_nanos', pending_nanos::text, false);
  RETURN false;
END $$;

-- The condition is always false, so no event is queued. Unlike a BEFORE trigger, it lets COPY insert in batches.
CREATE OR REPLACE FUNCTION twoshape.add_copy_throttle(table_id regclass) RETURNS void LANGUAGE sql AS $$
  SELECT twoshape.run_script(format(
    'CREATE OR REPLACE TRIGGER twoshape_throttle AFTER INSERT ON %s FOR EACH ROW
     WHEN (pg_sequence_last_value(''twoshape.copy_delay'') > 0 AND twoshape.delay_copy(%L)) EXECUTE FUNCTION twoshape.check_fence();
     ALTER TABLE %1$s ENABLE REPLICA TRIGGER twoshape_throttle', table_id, table_id::oid))
$$;

CREATE OR REPLACE FUNCTION twoshape.set_role_default(setting text, value text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('ALTER ROLE SESSION_USER IN DATABASE %I SET %I = %s', current_database(), setting, value);
  RETURN setting;
END $$;

-- A subscription's workers take their settings from the driver's role. These would change or refuse values, or end a long copy.
CREATE OR REPLACE FUNCTION twoshape.pin_settings() RETURNS void LANGUAGE sql AS $$
  UPDATE twoshape.control SET pinned_settings = pinned_settings || ARRAY(
    SELECT twoshape.set_role_default(name, value)
    FROM pg_settings JOIN (VALUES ('array_nulls', 'on'), ('xmloption', 'content'), ('transaction_timeout', '0')) AS required (name, value) USING (name)
    -- This session may have started with a value that an earlier copy had pinned.
    WHERE reset_val <> value OR source = 'database user' AND NOT EXISTS (
      SELECT FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase
      WHERE datname = current_database() AND pg_get_userbyid(setrole) = session_user AND name || '=' || value = ANY (setconfig)))
$$;

-- The caller has seen the other site serve at served_epoch, so any earlier seal has ended, even if the stream stopped in it.
CREATE OR REPLACE FUNCTION twoshape.abandon_copy(served_epoch bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE twoshape.control SET copy_failure = 'twoshape.abandon_copy() was called';
  IF (SELECT is_open FROM twoshape.fence) OR (
    SELECT sequences IS NOT NULL AND number >= served_epoch FROM twoshape.epochs ORDER BY number DESC LIMIT 1) THEN
    RAISE 'this database is the primary, or a cutover is in progress';
  END IF;
  PERFORM twoshape.stop_replication((SELECT min(slot_name) FROM pg_replication_slots WHERE database = current_database() AND slot_name ~ '^twoshape_(?!mirror_)')::name);
END $$;

-- For the operator: PostgreSQL drops no database that has a subscription or an active slot.
CREATE OR REPLACE FUNCTION twoshape.abandon_copy() RETURNS void LANGUAGE sql AS 'SELECT twoshape.abandon_copy(0)';

-- Returns the result of a script of objects.sql, or NULL if it does not fit this database, and undoes it.
CREATE OR REPLACE FUNCTION twoshape.evaluate_script(script text, OUT result text) LANGUAGE plpgsql SET check_function_bodies = off AS $$
BEGIN
  PERFORM twoshape.disable_event_triggers();
  CREATE SCHEMA twoshape_probe;
  EXECUTE script INTO result;
  RAISE 'undo the script';
EXCEPTION WHEN OTHERS THEN
END $$;
