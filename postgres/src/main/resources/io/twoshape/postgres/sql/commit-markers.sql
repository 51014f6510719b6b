-- While a seal is being prepared, each write transaction inserts a marker, which lets the seal exclude its commit.

-- A rollback to a savepoint undoes each setting together with its marker.
CREATE OR REPLACE FUNCTION twoshape.insert_commit_marker() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET CONSTRAINTS twoshape.lock_commit DEFERRED;
  INSERT INTO twoshape.commit_markers (id) VALUES (set_config('twoshape.last_marker', gen_random_uuid()::text, true)::uuid);
END $$;

CREATE OR REPLACE FUNCTION twoshape.mark_commit() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('twoshape.marked_transaction', true) IS DISTINCT FROM pg_current_xact_id()::text THEN
    PERFORM twoshape.insert_commit_marker();
    PERFORM set_config('twoshape.marked_transaction', pg_current_xact_id()::text, true);
  END IF;
END $$;

-- PostgreSQL runs a held cursor's query at the commit, whatever SET CONSTRAINTS says, and also in read-only mode.
-- The cursor outlives its transaction, so the session's next call closes it.
CREATE OR REPLACE FUNCTION twoshape.defer_commit_lock() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  own_name constant text := 'twoshape_commit_' || pg_current_xact_id();
  old_name text;
BEGIN
  FOREACH old_name IN ARRAY ARRAY(SELECT name FROM pg_cursors WHERE name ^@ 'twoshape_commit_') LOOP
    IF old_name = own_name THEN
      RETURN;
    END IF;
    EXECUTE format('CLOSE %I', old_name);
  END LOOP;
  EXECUTE format('DECLARE %I NO SCROLL CURSOR WITH HOLD FOR SELECT pg_advisory_xact_lock_shared(%s, %s)', own_name, hashtext('twoshape'), pg_backend_pid());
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
    IF NOT current_setting('transaction_read_only')::boolean THEN
      -- A further marker fires at once only if SET CONSTRAINTS has made this trigger immediate.
      PERFORM set_config('twoshape.last_marker', NEW.id::text, true);
      INSERT INTO twoshape.commit_markers DEFAULT VALUES RETURNING id INTO probe_id;
      IF current_setting('twoshape.fired_marker', true) = probe_id THEN
        PERFORM twoshape.insert_commit_marker();
        RETURN NULL;
      END IF;
    END IF;
    -- This may still not be the commit. A held cursor stays in the session, and PREPARE TRANSACTION refuses it.
    IF current_query() COLLATE "C" !~* 'prepare\s+transaction' AND call_stack COLLATE "C" !~ '\mCOMMIT\M'
      AND (strpos(call_stack, chr(10)) > 0 OR current_query() COLLATE "C" ~* 'set\s+constraints') THEN
      PERFORM twoshape.defer_commit_lock();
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

-- Lists the applications' open transactions that have passed check_fence().
CREATE OR REPLACE FUNCTION twoshape.list_writers() RETURNS TABLE (pid int, virtual_id text) LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY
  SELECT locks.pid, locks.virtualtransaction FROM pg_locks AS locks
  WHERE relation = 'twoshape.fence'::regclass AND locks.pid IN (SELECT sessions.pid FROM twoshape.list_sessions() AS sessions);
END $$;

-- A writer that has not seen the new generation had locked the fence before, so the later scan lists it.
-- A failure does not undo setval, so the list counts only with the generation of its own transaction.
CREATE OR REPLACE FUNCTION twoshape.enable_commit_markers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  generation bigint;
BEGIN
  PERFORM FROM twoshape.control WHERE marker_generation = pg_sequence_last_value('twoshape.marker_generation');
  IF NOT FOUND THEN
    generation := setval('twoshape.marker_generation', pg_current_xact_id()::text::bigint);
    PERFORM pg_stat_clear_snapshot();
    UPDATE twoshape.control
    SET marker_generation = generation, unmarked_transactions = ARRAY(SELECT virtual_id FROM twoshape.list_writers());
  END IF;
END $$;

CREATE OR REPLACE FUNCTION twoshape.has_commit_markers() RETURNS boolean LANGUAGE sql AS $$
  SELECT coalesce(pg_sequence_last_value('twoshape.marker_generation'), 0) > 0
    OR EXISTS (SELECT FROM twoshape.commit_markers)
$$;

CREATE OR REPLACE FUNCTION twoshape.disable_commit_markers() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF pg_sequence_last_value('twoshape.marker_generation') > 0 THEN
    PERFORM setval('twoshape.marker_generation', 0);
  END IF;
  UPDATE twoshape.control SET unmarked_transactions = '{}' WHERE unmarked_transactions <> '{}';
  DELETE FROM twoshape.commit_markers;
END $$;

-- Lists the sessions whose write transaction is older than the markers. A signal could interrupt its commit.
CREATE OR REPLACE FUNCTION twoshape.list_unmarked_writers() RETURNS int[] LANGUAGE plpgsql AS $$
DECLARE
  virtual_ids constant text[] := (SELECT unmarked_transactions FROM twoshape.control);
BEGIN
  IF virtual_ids = '{}' THEN
    RETURN '{}';
  END IF;
  RETURN ARRAY(SELECT DISTINCT pid FROM twoshape.list_writers() WHERE virtual_id = ANY (virtual_ids));
END $$;

-- Returns the unmarked writers that have not ended by themselves after a short wait.
CREATE OR REPLACE FUNCTION twoshape.await_unmarked_writers() RETURNS int[] LANGUAGE plpgsql AS $$
DECLARE
  deadline constant timestamptz := clock_timestamp() + '200 ms';
  generation constant bigint := (SELECT marker_generation FROM twoshape.control);
  pids int[];
BEGIN
  LOOP
    pids := twoshape.list_unmarked_writers();
    EXIT WHEN pids = '{}' OR clock_timestamp() > deadline;
    PERFORM pg_sleep(0.01);
  END LOOP;
  UPDATE twoshape.control SET unmarked_transactions = '{}'
  WHERE pids = '{}' AND unmarked_transactions <> '{}' AND marker_generation = generation;
  RETURN pids;
END $$;
