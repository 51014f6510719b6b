-- Each write transaction of a move inserts a marker, which proves that the stream has carried it, and lets a seal exclude its commit.

-- A rollback to a savepoint undoes each setting together with its marker.
CREATE OR REPLACE FUNCTION twoshape.insert_commit_marker() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET CONSTRAINTS twoshape.lock_commit DEFERRED;
  INSERT INTO twoshape.commit_markers (id) VALUES (set_config('twoshape.last_marker', gen_random_uuid()::text, true)::uuid);
END $$;

-- A table that the driver no longer owns keeps this trigger after the move. Skipping a marker is safe only without the publication,
-- which is in each fingerprint, and which an older snapshot may not show.
CREATE OR REPLACE FUNCTION twoshape.mark_transaction() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('twoshape.marked_transaction', true) IS DISTINCT FROM pg_current_xact_id()::text AND NOT twoshape.is_apply_worker() THEN
    PERFORM twoshape.insert_commit_marker(), set_config('twoshape.marked_transaction', pg_current_xact_id()::text, true)
    WHERE current_setting('transaction_isolation') <> 'read committed' OR EXISTS (SELECT FROM pg_publication WHERE pubname = 'twoshape');
  END IF;
  RETURN NULL;
END $$;

-- A seal signals only a session whose lock it holds, so no signal arrives inside a commit.
CREATE OR REPLACE FUNCTION twoshape.lock_commit() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  call_stack text;
  probe_id text;
BEGIN
  -- Only the last marker takes the lock or, after RESET ALL, the first to fire.
  IF current_setting('twoshape.last_marker', true) NOT IN ('', NEW.id::text) THEN
    PERFORM set_config('twoshape.fired_marker', NEW.id::text, true);
    RETURN NULL;
  END IF;
  GET DIAGNOSTICS call_stack = PG_CONTEXT;
  -- SET CONSTRAINTS, in the query or in a function, fires this before the commit, and the early lock would block a seal.
  IF strpos(lower(current_query() COLLATE "C"), 'constraints') > 0 OR strpos(call_stack, chr(10)) > 0 THEN
    IF current_setting('transaction_read_only')::boolean THEN
      RETURN NULL;
    END IF;
    -- A further marker fires at once only if SET CONSTRAINTS has made this trigger immediate.
    PERFORM set_config('twoshape.last_marker', NEW.id::text, true);
    INSERT INTO twoshape.commit_markers DEFAULT VALUES RETURNING id INTO probe_id;
    IF current_setting('twoshape.fired_marker', true) = probe_id THEN
      PERFORM twoshape.insert_commit_marker();
      RETURN NULL;
    END IF;
  END IF;
  PERFORM pg_advisory_xact_lock_shared(hashtext('twoshape'), pg_backend_pid());
  RETURN NULL;
END $$;
DROP TRIGGER IF EXISTS lock_commit ON twoshape.commit_markers;
CREATE CONSTRAINT TRIGGER lock_commit AFTER INSERT ON twoshape.commit_markers INITIALLY DEFERRED
FOR EACH ROW WHEN (NOT twoshape.is_apply_worker()) EXECUTE FUNCTION twoshape.lock_commit();
ALTER TABLE twoshape.commit_markers ENABLE ALWAYS TRIGGER lock_commit;

-- The markers of the transactions that ended between two heartbeats. The ranges skip dead rows, which a long snapshot keeps.
CREATE OR REPLACE FUNCTION twoshape.list_commit_markers(previous twoshape.heartbeats, latest twoshape.heartbeats) RETURNS tid[]
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN ARRAY(
    SELECT ctid FROM (
      SELECT ctid, transaction_id FROM twoshape.commit_markers
      WHERE site = latest.site AND transaction_id = ANY (previous.running_ids) AND transaction_id <= previous.last_id
      UNION ALL
      SELECT ctid, transaction_id FROM twoshape.commit_markers
      WHERE site = latest.site AND transaction_id > previous.last_id AND transaction_id <= latest.last_id) AS markers
    WHERE transaction_id <> ALL (latest.running_ids));
END $$;

-- The limit bounds one heartbeat's work after a time without heartbeats.
CREATE OR REPLACE FUNCTION twoshape.get_marker_limit() RETURNS int IMMUTABLE RETURN 10000;

CREATE OR REPLACE FUNCTION twoshape.has_marker_backlog() RETURNS boolean LANGUAGE sql AS $$
  SELECT EXISTS (SELECT FROM twoshape.heartbeats WHERE marker_count >= twoshape.get_marker_limit())
$$;

CREATE OR REPLACE FUNCTION twoshape.count_commit_markers() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off SET enable_sort = off SET jit = off AS $$
DECLARE
  snapshot pg_snapshot := pg_current_snapshot();
BEGIN
  NEW.running_ids := ARRAY(SELECT pg_snapshot_xip(snapshot)::text::bigint) || pg_current_xact_id()::text::bigint;
  NEW.last_id := least(pg_snapshot_xmax(snapshot)::text::bigint - 1, (
    SELECT transaction_id FROM twoshape.commit_markers WHERE site = NEW.site AND transaction_id > OLD.last_id AND transaction_id <> ALL (NEW.running_ids)
    ORDER BY transaction_id OFFSET twoshape.get_marker_limit() - 1 LIMIT 1));
  NEW.marker_count := cardinality(twoshape.list_commit_markers(OLD, NEW));
  RETURN NEW;
END $$;
CREATE OR REPLACE TRIGGER count_commit_markers BEFORE UPDATE ON twoshape.heartbeats
FOR EACH ROW WHEN (NOT twoshape.is_apply_worker()) EXECUTE FUNCTION twoshape.count_commit_markers();
ALTER TABLE twoshape.heartbeats ENABLE ALWAYS TRIGGER count_commit_markers;

-- While the stream reconnects, a copy of the standby can consume the slot. The heartbeat arrives before the deletion of its markers, so the
-- standby must have as many. The seal's heartbeat follows every commit, so no gap passes a cutover.
CREATE OR REPLACE FUNCTION twoshape.check_commit_markers() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  row_ids tid[] := twoshape.list_commit_markers(OLD, NEW);
BEGIN
  IF NOT twoshape.is_apply_worker() THEN
    DELETE FROM twoshape.commit_markers WHERE ctid = ANY (row_ids);
  ELSIF cardinality(row_ids) <> NEW.marker_count THEN
    PERFORM twoshape.invalidate_verification(oid) FROM twoshape.user_relations WHERE relkind = 'r';
  END IF;
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER check_commit_markers AFTER UPDATE ON twoshape.heartbeats FOR EACH ROW EXECUTE FUNCTION twoshape.check_commit_markers();
ALTER TABLE twoshape.heartbeats ENABLE ALWAYS TRIGGER check_commit_markers;

-- After a move, frees the space of the markers that no heartbeat has deleted.
CREATE OR REPLACE FUNCTION twoshape.truncate_commit_markers() RETURNS void LANGUAGE plpgsql SET lock_timeout = '10ms' AS $$
BEGIN
  IF pg_relation_size('twoshape.commit_markers') > 0 THEN
    TRUNCATE twoshape.commit_markers;
  END IF;
EXCEPTION WHEN lock_not_available THEN
  -- A dump has the table. The driver's next poll repeats this.
END $$;
