-- The commands that steer one database. Each is one statement, so a frozen caller holds no lock.

CREATE OR REPLACE FUNCTION twoshape.check_fence() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NOT (SELECT is_open FROM twoshape.fence) THEN
    RAISE 'this database is not the primary site' USING ERRCODE = 'read_only_sql_transaction';
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION twoshape.set_fence(should_open boolean) RETURNS void LANGUAGE plpgsql
SET lock_timeout = '50ms' AS $$
BEGIN
  -- An abort must not wait for the lock that its seal could not get.
  IF (SELECT is_open FROM twoshape.fence) <> should_open THEN
    EXECUTE 'CREATE OR REPLACE VIEW twoshape.fence AS SELECT ' || should_open || ' AS is_open';
  END IF;
END $$;

-- Locks the control row. The update also makes the commit flush all earlier WAL.
CREATE OR REPLACE FUNCTION twoshape.check_command(command_term bigint, command_epoch bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE twoshape.control SET term = command_term, epoch = command_epoch
  WHERE term <= command_term AND epoch <= command_epoch;
  IF NOT FOUND THEN
    RAISE 'a command of term % and epoch % is stale', command_term, command_epoch;
  END IF;
END $$;

-- Keeps the term and the epoch unchanged until the caller commits.
CREATE OR REPLACE FUNCTION twoshape.check_batch(batch_term bigint, batch_epoch bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM twoshape.control WHERE term = batch_term AND epoch = batch_epoch FOR SHARE;
  IF NOT FOUND THEN
    RAISE 'a batch of term % and epoch % is not current', batch_term, batch_epoch USING ERRCODE = 'TS001';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION twoshape.run_script(script text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE script;
END $$;

-- It also fires in the standby's apply worker, so both sites change between the same two writes.
CREATE OR REPLACE FUNCTION twoshape.run_epoch_scripts() RETURNS trigger LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  pending twoshape.epochs;
BEGIN
  FOR pending IN SELECT epochs.* FROM twoshape.epochs, twoshape.control
                 WHERE number > script_epoch AND script <> '' ORDER BY number LOOP
    UPDATE twoshape.control SET script_epoch = pending.number;
    EXECUTE pending.script;
  END LOOP;
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER run_scripts AFTER INSERT ON twoshape.epochs
FOR EACH ROW WHEN (NEW.script <> '') EXECUTE FUNCTION twoshape.run_epoch_scripts();
ALTER TABLE twoshape.epochs ENABLE ALWAYS TRIGGER run_scripts;

CREATE OR REPLACE FUNCTION twoshape.set_serving(should_serve boolean) RETURNS void LANGUAGE sql AS $$
  UPDATE twoshape.control SET is_serving = should_serve RETURNING pg_notify('twoshape', '')
$$;

CREATE OR REPLACE FUNCTION twoshape.revoke_connect() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  roles text[] := ARRAY(
    SELECT DISTINCT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
    FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba)))
    WHERE datname = current_database() AND privilege_type = 'CONNECT' AND pg_get_userbyid(grantee) <> session_user);
BEGIN
  IF roles <> '{}' THEN
    EXECUTE format('GRANT CONNECT ON DATABASE %1$I TO %2$I; REVOKE CONNECT ON DATABASE %1$I FROM %3$s',
                   current_database(), session_user, array_to_string(roles, ', '));
    UPDATE twoshape.control SET connect_roles = connect_roles || roles;
  END IF;
END $$;

-- Ends every application session, and gives a busy one 20 ms. CONNECT must have been revoked.
CREATE OR REPLACE FUNCTION twoshape.terminate_sessions() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  start_time timestamptz := clock_timestamp();
  database_id oid := (SELECT oid FROM pg_database WHERE datname = current_database());
  starting_pids int[];
  session_count int;
BEGIN
  IF EXISTS (SELECT FROM pg_roles WHERE rolcanlogin AND NOT rolsuper AND rolname <> session_user
             AND has_database_privilege(oid, database_id, 'CONNECT')) THEN
    RAISE 'a login role still has CONNECT';
  END IF;
  LOOP
    -- A backend that has passed the CONNECT check locks the database until pg_stat_activity lists it.
    IF starting_pids IS DISTINCT FROM '{}' THEN
      starting_pids := ARRAY(
        SELECT pid FROM pg_locks WHERE classid = 'pg_database'::regclass AND objid = database_id
        AND locktype = 'object' AND (starting_pids IS NULL OR pid = ANY (starting_pids)));
    END IF;
    PERFORM pg_stat_clear_snapshot();
    SELECT count(CASE WHEN state = 'idle' OR clock_timestamp() > start_time + '20 ms' THEN pg_terminate_backend(pid) ELSE false END)
    INTO session_count FROM pg_stat_activity JOIN pg_roles ON pg_roles.oid = usesysid
    WHERE datid = database_id AND usename <> session_user AND NOT rolsuper;
    EXIT WHEN session_count = 0 AND starting_pids = '{}';
    IF clock_timestamp() > start_time + '300 ms' THEN
      RAISE '% sessions have not ended', session_count + cardinality(starting_pids);
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION twoshape.hash_catalog() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT sum(hashtextextended(concat_ws(' ', name, relkind, relpersistence, attname, format_type(atttypid, atttypmod)), 0))
          FROM twoshape.user_relations JOIN pg_attribute ON attrelid = oid
          WHERE relkind IN ('r', 'p', 'm', 'S') AND attnum > 0 AND NOT attisdropped)
         || ' ' || EXISTS (SELECT FROM pg_largeobject_metadata);
END $$;

CREATE OR REPLACE FUNCTION twoshape.read_sequences() RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  sequence_name text;
  states jsonb[] := '{}';
  state jsonb;
BEGIN
  FOR sequence_name IN SELECT name FROM twoshape.user_relations WHERE relkind = 'S' LOOP
    EXECUTE format('SELECT jsonb_build_array(%L, last_value, is_called) FROM %s', sequence_name, sequence_name) INTO state;
    states := array_append(states, state);
  END LOOP;
  RETURN to_jsonb(states);
END $$;

CREATE OR REPLACE PROCEDURE twoshape.seal_database(command_term bigint, seal_epoch bigint) LANGUAGE plpgsql AS $$
BEGIN
  PERFORM twoshape.check_command(command_term, seal_epoch), twoshape.set_serving(false);
  -- Only the last commit must be durable.
  SET LOCAL synchronous_commit = off;
  COMMIT;

  -- A router holds this lock until it has paused its clients. One that is late only costs them errors.
  WHILE NOT pg_try_advisory_xact_lock(hashtext('twoshape'), 0) AND clock_timestamp() < now() + '200 ms' LOOP
    PERFORM pg_sleep(0.001);
  END LOOP;
  PERFORM twoshape.check_command(command_term, seal_epoch), twoshape.revoke_connect();
  SET LOCAL synchronous_commit = off;
  COMMIT;

  PERFORM twoshape.check_command(command_term, seal_epoch), twoshape.terminate_sessions(), twoshape.set_fence(false);
  IF EXISTS (SELECT oid FROM twoshape.user_relations WHERE relkind = 'r'
             EXCEPT SELECT prrelid FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid WHERE pubname = 'twoshape') THEN
    RAISE 'a table is not published';
  END IF;
  INSERT INTO twoshape.epochs
  SELECT seal_epoch, '', twoshape.read_sequences(), connect_roles, twoshape.hash_catalog() FROM twoshape.control
  ON CONFLICT DO NOTHING;
END $$;

-- At the standby, waits briefly for an epoch. Returns whether it and every earlier write are durable here.
CREATE OR REPLACE FUNCTION twoshape.confirm_epoch(command_term bigint, command_epoch bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  source_hash text;
BEGIN
  -- An epoch overtakes a table that is still being copied.
  IF EXISTS (SELECT oid FROM twoshape.user_relations WHERE relkind = 'r'
             EXCEPT SELECT srrelid FROM pg_subscription_rel WHERE srsubstate = 'r') THEN
    RETURN false;
  END IF;
  LOOP
    SELECT catalog_hash INTO source_hash FROM twoshape.epochs WHERE number = command_epoch;
    EXIT WHEN FOUND;
    IF clock_timestamp() > now() + '200 ms' THEN
      RETURN false;
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
  IF source_hash <> twoshape.hash_catalog() THEN
    RAISE 'the tables of the two sites differ at epoch %', command_epoch;
  END IF;
  PERFORM twoshape.check_command(command_term, command_epoch);
  UPDATE twoshape.control SET drained_epoch = command_epoch;
  RETURN true;
END $$;

-- At the primary, opens the database if it is sealed, and runs the epoch's script once.
CREATE OR REPLACE FUNCTION twoshape.install_epoch(
  command_term bigint, command_epoch bigint, handover_epoch bigint, preparation text, epoch_script text
) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  control twoshape.control;
  seal twoshape.epochs;
BEGIN
  PERFORM twoshape.check_command(command_term, command_epoch);
  IF EXISTS (SELECT FROM twoshape.epochs WHERE number = command_epoch) THEN
    RETURN;
  END IF;
  SELECT * INTO control FROM twoshape.control;
  IF control.primary_since <> handover_epoch THEN
    IF control.drained_epoch <> handover_epoch - 1 THEN
      RAISE 'this database has not drained the seal of epoch %', handover_epoch - 1;
    END IF;
    SELECT * INTO STRICT seal FROM twoshape.epochs WHERE number = handover_epoch - 1;
    PERFORM setval(state ->> 0, (state ->> 1)::bigint, (state ->> 2)::boolean) FROM jsonb_array_elements(seal.sequences) AS state;
    control.connect_roles := seal.connect_roles;
  END IF;
  PERFORM twoshape.set_fence(true), twoshape.set_serving(true);
  IF control.connect_roles IS NOT NULL THEN
    EXECUTE format('GRANT CONNECT ON DATABASE %I TO %s', current_database(), array_to_string(control.connect_roles, ', '));
  END IF;
  UPDATE twoshape.control SET primary_since = handover_epoch, connect_roles = NULL;
  EXECUTE preparation;
  INSERT INTO twoshape.epochs (number, script) VALUES (command_epoch, epoch_script);
END $$;

-- The subscriber connects again at once, so a sender may have to be ended several times.
CREATE OR REPLACE FUNCTION twoshape.drop_slot(dropped_name name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOOP
    BEGIN
      PERFORM pg_terminate_backend(active_pid), pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = dropped_name;
      RETURN;
    EXCEPTION WHEN object_in_use THEN
      PERFORM pg_sleep(0.001);
    END;
  END LOOP;
END $$;

-- Removes this database's end of both streams, without contacting the other site.
CREATE OR REPLACE FUNCTION twoshape.stop_replication(stream_name name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_subscription JOIN pg_database ON pg_database.oid = subdbid
             WHERE subname = 'twoshape' AND datname = current_database()) THEN
    ALTER SUBSCRIPTION twoshape DISABLE;
    ALTER SUBSCRIPTION twoshape SET (slot_name = NONE);
    DROP SUBSCRIPTION twoshape;
  END IF;
  -- Each table that is being copied has a slot of its own.
  PERFORM twoshape.drop_slot(slot_name) FROM pg_replication_slots, twoshape.control
  WHERE database = current_database() AND (slot_name = stream_name OR slot_name ~ '^pg_\d+_sync_' AND copy_id IS NOT NULL);
  DROP PUBLICATION IF EXISTS twoshape;
  UPDATE twoshape.control SET copy_id = NULL;
END $$;
