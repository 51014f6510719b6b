-- The steps of `twoshape cluster promote`. See journal/postgres-promotion.md.

-- Changes before a restarted, restored or replaced server accepts a write. Such a server can reuse transaction ids.
CREATE OR REPLACE FUNCTION twoshape.read_confirmed_timeline() RETURNS text LANGUAGE sql AS $$
  SELECT coalesce((SELECT id || ' ' || tableoid FROM twoshape.timeline), '')
$$;

-- The stream carries neither sequences nor CONNECT grants, and a lost primary sends no seal with them.
CREATE OR REPLACE FUNCTION twoshape.carry_primary_state() RETURNS trigger
LANGUAGE plpgsql SET lock_timeout = '10ms' AS $$
DECLARE
  -- Reading the sequences takes at most this share of a core, unless one read exceeds 150 ms.
  time_share constant float8 := 0.005;
  serving_epoch bigint;
  current_sequences jsonb;
  is_due boolean;
BEGIN
  NEW.store_time := clock_timestamp();
  IF twoshape.is_apply_worker() THEN
    RETURN NEW;
  END IF;
  NEW.write_time := NEW.store_time;
  NEW.oldest_xid := pg_snapshot_xmin(pg_current_snapshot());
  NEW.confirmed_timeline := twoshape.read_confirmed_timeline();
  SELECT epoch INTO serving_epoch FROM twoshape.control WHERE is_serving;
  IF NOT FOUND THEN
    RETURN NEW;
  END IF;
  NEW.carried_epoch := serving_epoch;
  -- The format is that of revoke_connect().
  NEW.carried_grants := ARRAY(
    SELECT jsonb_build_array(coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'), is_grantable, grantor::regrole)
    FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba))) WITH ORDINALITY
    WHERE datname = current_database() AND privilege_type = 'CONNECT' ORDER BY grantor <> datdba, ordinality);
  is_due := (NEW.sequence_due_time BETWEEN NEW.write_time AND NEW.write_time + '30 s') IS NOT TRUE;
  NEW.newest_table_id := (
    SELECT oid FROM pg_class WHERE relkind = 'r' AND relpersistence <> 't' ORDER BY 1 DESC LIMIT 1);
  -- No heartbeat may pass a commit to a new table without naming that table.
  IF is_due OR NEW.newest_table_id IS DISTINCT FROM OLD.newest_table_id THEN
    NEW.unpublished_tables := ARRAY(
      SELECT name FROM twoshape.user_relations WHERE relkind = 'r' AND oid NOT IN (
        SELECT prrelid FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid
        WHERE pubname = 'twoshape'));
  END IF;
  IF NOT is_due THEN
    RETURN NEW;
  END IF;
  BEGIN
    current_sequences := twoshape.read_sequences();
    NEW.sequence_read_time := NEW.write_time;
    -- The stream omits a large value that was not assigned.
    IF current_sequences IS DISTINCT FROM NEW.carried_sequences THEN
      NEW.carried_sequences := current_sequences;
    END IF;
  EXCEPTION WHEN OTHERS THEN
    -- DDL has locked or dropped a sequence. The heartbeat must not fail, so it keeps the previous values.
  END;
  NEW.sequence_due_time :=
    NEW.write_time + least(greatest((clock_timestamp() - NEW.write_time) / time_share, '900 ms'), '30 s');
  RETURN NEW;
END $$;
CREATE OR REPLACE TRIGGER carry_primary_state BEFORE UPDATE ON twoshape.heartbeats
FOR EACH ROW WHEN (NEW.number <> OLD.number) EXECUTE FUNCTION twoshape.carry_primary_state();
ALTER TABLE twoshape.heartbeats ENABLE ALWAYS TRIGGER carry_primary_state;

-- The last state that each site has sent as the primary, and that of the last seal, whose site is NULL.
CREATE OR REPLACE FUNCTION twoshape.list_carried_states()
RETURNS TABLE (state_epoch bigint, sender text, grants text[], sequence_states jsonb) LANGUAGE sql AS $$
  SELECT carried_epoch, site, carried_grants, carried_sequences FROM twoshape.heartbeats WHERE carried_epoch IS NOT NULL
  UNION ALL
  (SELECT number, NULL, connect_roles, sequences FROM twoshape.epochs WHERE sequences IS NOT NULL
   ORDER BY number DESC LIMIT 1)
$$;

CREATE OR REPLACE FUNCTION twoshape.refuse_command() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'the database is fenced by a promotion or prepared for one, so it refuses the commands of term %', NEW.term;
END $$;
CREATE OR REPLACE TRIGGER refuse_command BEFORE UPDATE OF term ON twoshape.control
FOR EACH ROW WHEN (NEW.preparation <> 'NONE' OR NEW.is_fenced) EXECUTE FUNCTION twoshape.refuse_command();

CREATE OR REPLACE FUNCTION twoshape.enable_subscription(should_enable boolean) RETURNS void LANGUAGE sql AS $$
  SELECT twoshape.disable_event_triggers();
  SELECT twoshape.alter_subscription(CASE WHEN subenabled THEN 'DISABLE' ELSE 'ENABLE' END)
  FROM pg_subscription JOIN pg_database ON pg_database.oid = subdbid
  WHERE subname = 'twoshape' AND datname = current_database() AND subenabled <> should_enable
$$;

-- See ShardPreparer.Transport. Once it returns, a prepared database applies no further commit of the other site.
CREATE OR REPLACE PROCEDURE twoshape.set_preparation(requested_id int, requested_preparation text)
LANGUAGE plpgsql AS $$
DECLARE
  is_prepared boolean;
BEGIN
  UPDATE twoshape.control SET promotion_id = requested_id,
    preparation = CASE preparation WHEN 'IRREVOCABLE' THEN preparation ELSE requested_preparation END
  WHERE CASE WHEN promotion_id = requested_id THEN preparation <> 'NONE'
             ELSE promotion_id < requested_id AND requested_preparation <> 'IRREVOCABLE' END;
  SELECT preparation <> 'NONE' INTO is_prepared FROM twoshape.control FOR UPDATE;
  PERFORM twoshape.enable_subscription(NOT is_prepared);
  COMMIT;

  WHILE twoshape.find_apply_worker() IS NOT NULL AND (SELECT preparation <> 'NONE' FROM twoshape.control) LOOP
    -- A worker ignores DISABLE while it connects to a silent site, or waits for the rest of a transaction.
    PERFORM twoshape.terminate_backend(twoshape.find_apply_worker()), pg_sleep(0.005), pg_stat_clear_snapshot();
  END LOOP;
  -- The worker commits asynchronously, and this commit makes its last ones durable.
  UPDATE twoshape.control SET promotion_id = promotion_id;
END $$;

-- Lists the columns that own sequence_id or have it as their default. type_max is NULL unless their type limits it.
CREATE OR REPLACE FUNCTION twoshape.list_filled_columns(sequence_id oid)
RETURNS TABLE (attrelid oid, attnum int2, attname name, atttypid oid, type_max numeric) LANGUAGE sql AS $$
  SELECT attrelid, attnum, attname, atttypid, CASE coalesce(nullif(typbasetype, 0), atttypid)::regtype
    WHEN 'int2'::regtype THEN 32767 WHEN 'int4'::regtype THEN 2147483647
    WHEN 'numeric'::regtype THEN 10::numeric ^ (information_schema._pg_numeric_precision('numeric'::regtype, modifier)
      - information_schema._pg_numeric_scale('numeric'::regtype, modifier)) - 1 END
  FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid, greatest(atttypmod, typtypmod) AS modifier
  WHERE (attrelid, attnum) IN (
    SELECT refobjid, refobjsubid FROM pg_depend
    WHERE classid = 'pg_class'::regclass AND objid = sequence_id AND deptype IN ('a', 'i')
    UNION
    SELECT adrelid, adnum FROM pg_depend JOIN pg_attrdef ON classid = pg_attrdef.tableoid AND objid = pg_attrdef.oid
    WHERE refclassid = 'pg_class'::regclass AND refobjid = sequence_id)
$$;

-- Returns the furthest value from first_value to last_value in the integer columns that sequence_id fills.
-- It skips a column that only a long scan could search.
CREATE OR REPLACE FUNCTION twoshape.find_furthest_value(sequence_id oid, first_value numeric, last_value numeric)
RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE
  filled record;
  furthest bigint := first_value;
BEGIN
  FOR filled IN
    SELECT attrelid::regclass AS table_name, attname FROM twoshape.list_filled_columns(sequence_id)
    WHERE atttypid = ANY ('{int2, int4, int8}'::regtype[])
      AND (SELECT relkind IN ('r', 'p') AND has_table_privilege(oid, 'SELECT') FROM pg_class WHERE oid = attrelid)
      AND (EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indkey[0] = attnum AND indisvalid
                     AND indpred IS NULL AND pg_index_column_has_property(indexrelid, 1, 'orderable'))
        OR coalesce((SELECT sum(pg_relation_size(relid)) FROM pg_partition_tree(attrelid)), pg_relation_size(attrelid))
          <= pg_size_bytes('4MB'))
  LOOP
    EXECUTE format('SELECT coalesce(%s(%I), $1) FROM %s WHERE %2$I BETWEEN least($1, $2) AND greatest($1, $2)',
                   CASE WHEN first_value < last_value THEN 'max' ELSE 'min' END, filled.attname, filled.table_name)
    INTO furthest USING furthest, last_value::bigint;
  END LOOP;
  RETURN furthest;
END $$;

-- Moves each sequence past its last known value by sequence_margin values, or by half of those that remain.
CREATE OR REPLACE FUNCTION twoshape.advance_sequences() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  margin constant bigint := (SELECT sequence_margin FROM twoshape.control);
  known record;
  column_max numeric;
  used_value numeric;
BEGIN
  FOR known IN
    WITH carried AS (
      SELECT to_regclass(state ->> 0) AS id, state_epoch, (state ->> 1)::bigint AS value
      FROM twoshape.list_carried_states(), jsonb_array_elements(sequence_states) AS state)
    SELECT seqrelid, seqincrement AS step, seqcycle, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END AS bound,
      CASE WHEN seqcycle THEN coalesce(newest, own) WHEN seqincrement > 0 THEN greatest(highest, own)
           ELSE least(lowest, own) END::numeric AS value
    FROM (SELECT pg_sequence.*, coalesce(pg_sequence_last_value(oid), twoshape.read_unused_sequence(oid)) AS own
          FROM (SELECT oid FROM twoshape.user_relations WHERE relkind = 'S' AND pg_has_role(relowner, 'USAGE') OFFSET 0)
            AS sequences JOIN pg_sequence ON seqrelid = oid) AS sequences
      LEFT JOIN (SELECT id, max(value) AS highest, min(value) AS lowest,
                   (array_agg(value ORDER BY state_epoch DESC))[1] AS newest
                 FROM carried GROUP BY id) AS states ON id = seqrelid
  LOOP
    -- A sequence is a bigint by default, also if it fills a narrower column.
    SELECT floor(min(type_max)) INTO column_max FROM twoshape.list_filled_columns(known.seqrelid)
    WHERE type_max >= abs(known.value);
    known.bound := least(greatest(known.bound, -column_max), column_max);
    -- Without a control leader no heartbeat is written, so rows can be far ahead of the carried values.
    -- A value in the second half of the remaining range counts as the application's own constant.
    used_value := CASE WHEN known.seqcycle THEN known.value ELSE twoshape.find_furthest_value(
      known.seqrelid, known.value, known.value + div(known.bound - known.value, 2)) END;
    -- Whole steps keep sequences apart that differ only in their offset.
    used_value := known.value + div(used_value - known.value, known.step) * known.step;
    used_value := used_value + least(margin, div(known.bound - used_value, 2::numeric * known.step)) * known.step;
    -- DDL at one site can leave a carried value outside this sequence's range.
    PERFORM setval(seqrelid, least(greatest(used_value, seqmin), seqmax)::bigint) FROM pg_sequence
    WHERE seqrelid = known.seqrelid;
  END LOOP;
END $$;

-- For the operator: lets a promotion open this standby although the copy of table_id has not finished.
CREATE OR REPLACE FUNCTION twoshape.abandon_table(table_id regclass) RETURNS void LANGUAGE sql AS $$
  UPDATE twoshape.control SET abandoned_table_ids = abandoned_table_ids || table_id::oid
$$;

-- Lists the tables that this database has, but whose rows it has not received.
CREATE OR REPLACE FUNCTION twoshape.list_uncopied_tables() RETURNS TABLE (id oid, name text) LANGUAGE sql AS $$
  SELECT oid, name FROM twoshape.user_relations
  WHERE relkind = 'r' AND oid NOT IN (SELECT srrelid FROM pg_subscription_rel WHERE srsubstate = 'r')
$$;

-- Lists the other site's tables whose rows this standby lacks, even those from before the last heartbeat.
CREATE OR REPLACE FUNCTION twoshape.list_lost_tables() RETURNS SETOF text LANGUAGE sql AS $$
  SELECT name FROM twoshape.control,
    (SELECT * FROM twoshape.heartbeats ORDER BY carried_epoch DESC NULLS LAST LIMIT 1) AS sender,
    LATERAL (SELECT unnest(unpublished_tables) UNION SELECT name FROM twoshape.list_uncopied_tables()) AS lost (name)
  WHERE copy_id IS NOT NULL AND NOT is_serving AND identity NOT LIKE '% at site ' || site || ' of %'
$$;

-- Only the lost primary's catalog showed whether a write passed no trigger, so each table counts as bypassed.
CREATE OR REPLACE FUNCTION twoshape.assume_bypass() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO twoshape.bypassed_tables AS bypassed
  SELECT DISTINCT table_number::int FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid,
    substring(pronamespace::regnamespace::text FROM '^twoshape_table_([0-9]+)$') AS table_number
  WHERE proname = 'translate_row' AND table_number IS NOT NULL
  ON CONFLICT (table_number) DO UPDATE SET bypass_count = bypassed.bypass_count + 1;
  -- See ShapeRepairs.RESTART_SCAN.
  UPDATE twoshape.progress SET attempt = 0 WHERE FOUND;
END $$;

-- Opens a database that is prepared for one of promotion_ids. The promotion's own epoch is installed afterwards,
-- like any other, because its script can have to wait for work that needs an open database.
CREATE OR REPLACE FUNCTION twoshape.promote_database(
  command_term bigint, promoted_epoch bigint, promotion_ids int[], own_site text, stream_name name, encoded_epoch text
) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stored twoshape.control;
BEGIN
  SELECT * INTO stored FROM twoshape.control FOR UPDATE;
  IF stored.preparation = 'NONE' OR stored.promotion_id <> ALL (promotion_ids) THEN
    RETURN;
  END IF;
  PERFORM twoshape.advance_sequences() WHERE NOT (stored.is_serving AND twoshape.was_timeline_confirmed());
  -- A repeated promotion has no stream, and keeps the list of the first.
  IF stored.copy_id IS NOT NULL THEN
    DELETE FROM twoshape.surviving_tables;
    INSERT INTO twoshape.surviving_tables
    SELECT name FROM twoshape.user_relations WHERE relkind = 'r' EXCEPT SELECT twoshape.list_lost_tables();
  END IF;
  UPDATE twoshape.control SET preparation = 'NONE', is_fenced = false, copy_failure = NULL, abandoned_table_ids = '{}',
    promotion_epoch = promoted_epoch, primary_since = promoted_epoch,
    -- The last primary has its own grants there, unless it is open.
    connect_roles = (
      SELECT CASE WHEN sender = own_site OR stored.is_fenced OR stored.is_serving THEN stored.connect_roles
                  ELSE grants END
      FROM (SELECT) AS one LEFT JOIN twoshape.list_carried_states() ON true ORDER BY state_epoch DESC LIMIT 1);
  PERFORM twoshape.retain_mirrors(), twoshape.release_rows();
  PERFORM twoshape.stop_replication(stream_name);
  DELETE FROM twoshape.timeline;
  PERFORM twoshape.install_epoch(command_term, promoted_epoch - 1, promoted_epoch, '', '');
  UPDATE twoshape.epochs SET record = encoded_epoch WHERE number = promoted_epoch - 1;
  PERFORM twoshape.assume_bypass() WHERE NOT stored.is_serving;
END $$;

-- Closes this database for good if its history lacks the other site's promotion. It keeps every row.
-- A database without epochs is a new copy, which receives that history.
CREATE OR REPLACE PROCEDURE twoshape.fence_database(promoted_epoch bigint, stream_name name) LANGUAGE plpgsql AS $$
BEGIN
  UPDATE twoshape.control SET is_fenced = true
  WHERE peer_promotion_epoch < promoted_epoch AND EXISTS (SELECT FROM twoshape.epochs)
    AND NOT EXISTS (SELECT FROM twoshape.epochs WHERE number = promoted_epoch - 1);
  IF FOUND THEN
    PERFORM twoshape.set_serving(false), twoshape.revoke_connect();
    COMMIT;
    PERFORM twoshape.terminate_backend(pid) FROM twoshape.list_sessions();
    -- A prepared transaction keeps its lock on the fence until the operator ends it.
    PERFORM twoshape.set_fence(false)
    WHERE NOT EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database());
    COMMIT;
    -- This also ends a session that was logging in meanwhile.
    PERFORM twoshape.terminate_backend(pid) FROM twoshape.list_sessions();
    PERFORM twoshape.stop_replication(stream_name);
  END IF;
  UPDATE twoshape.control SET peer_promotion_epoch = greatest(peer_promotion_epoch, promoted_epoch);
END $$;

-- Returns why the standby of the move that began in copy_epoch cannot be promoted, or NULL.
CREATE OR REPLACE FUNCTION twoshape.find_incomplete_reason(copy_epoch bigint) RETURNS text LANGUAGE sql AS $$
  SELECT coalesce(
    (SELECT 'is known to differ, because ' || copy_failure FROM twoshape.control),
    (SELECT 'has no stream from the other site' FROM twoshape.control WHERE copy_id IS NULL),
    (SELECT 'has not finished its site copy' FROM twoshape.site_copy),
    (SELECT format('has not finished the copy of table %s; to do without its rows, run '
                   'SELECT twoshape.abandon_table(%1$L) in that database', name)
     FROM twoshape.list_uncopied_tables(), twoshape.control WHERE id <> ALL (abandoned_table_ids)
     ORDER BY name LIMIT 1),
    (SELECT 'has not restored its constraints after the copy' FROM twoshape.suspended_constraints LIMIT 1),
    (SELECT 'has received no heartbeat with the sequences and grants'
     WHERE NOT EXISTS (SELECT FROM twoshape.list_carried_states() WHERE state_epoch >= copy_epoch)))
$$;

-- Lists the shared ids whose rows in retained_rows a complete copy has superseded.
CREATE OR REPLACE FUNCTION twoshape.list_recopied_ids() RETURNS SETOF uuid LANGUAGE sql AS $$
  SELECT shared_id FROM twoshape.followed_tables AS copied JOIN pg_subscription_rel ON srrelid = table_id AND srsubstate = 'r'
  WHERE EXISTS (TABLE twoshape.retained_rows) AND (SELECT copy_id FROM twoshape.control) = (
    SELECT copy_id FROM twoshape.retained_rows WHERE shared_id = copied.shared_id LIMIT 1)
$$;

-- Lists what the operator must check after a promotion of this database.
CREATE OR REPLACE FUNCTION twoshape.list_promotion_warnings() RETURNS SETOF text LANGUAGE sql AS $$
  WITH sender AS (SELECT * FROM twoshape.heartbeats ORDER BY carried_epoch DESC NULLS LAST LIMIT 1)
  SELECT format('every row of table %s may be lost, because the stream had not begun to carry it', name)
  FROM twoshape.list_lost_tables() AS name
  UNION ALL
  SELECT format('the rows that table %s had before a job renamed it are kept, without later writes; to insert them, run '
                'SELECT twoshape.restore_rows(%1$L) after the promotion', table_name)
  FROM twoshape.retained_rows WHERE shared_id NOT IN (SELECT twoshape.list_recopied_ids()) GROUP BY table_name
  UNION ALL
  SELECT 'the stream has reconnected, and no audit has shown that it missed no commit'
  FROM twoshape.control, sender
  -- Only the stream from the last primary has carried commits.
  WHERE twoshape.has_pending_audit() AND identity NOT LIKE '% at site ' || site || ' of %'
  UNION ALL
  SELECT 'the primary could not read its sequences in its last minute, so the margin may be too small'
  FROM sender, twoshape.control
  WHERE NOT is_serving AND coalesce(sequence_read_time + '1 min' < write_time, true)
  UNION ALL
  SELECT count(*) || ' tables have not been compared with the other site, or must be compared again'
  FROM twoshape.list_unverified_tables(), twoshape.control WHERE copy_id IS NOT NULL HAVING count(*) > 0
  UNION ALL
  SELECT format('materialized view %s has no rows; refresh it if applications read it', view_name)
  FROM twoshape.list_materialized_views() WHERE own_version = 'unpopulated'
  UNION ALL
  SELECT format('sequence %s belongs to another role, so you must advance it yourself', name)
  FROM twoshape.user_relations WHERE relkind = 'S' AND NOT pg_has_role(relowner, 'USAGE')
$$;
