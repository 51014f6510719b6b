-- The commands that steer one database. Each is one statement, so a frozen caller holds no lock.

-- Lets a promoted or restarted server accept writes, unless it lacks the last handover.
CREATE OR REPLACE FUNCTION twoshape.confirm_timeline(handover_epoch bigint) RETURNS void LANGUAGE sql AS $$
  INSERT INTO twoshape.timeline (id, table_id) SELECT twoshape.get_timeline(), 'twoshape.timeline'::regclass::oid FROM twoshape.control WHERE primary_since = handover_epoch
  EXCEPT SELECT id, table_id FROM twoshape.timeline ON CONFLICT (is_singleton) DO UPDATE SET id = excluded.id, table_id = excluded.table_id
$$;

-- A subscription's worker has no query.
CREATE OR REPLACE FUNCTION twoshape.is_apply_worker() RETURNS boolean RETURN current_setting('session_replication_role') = 'replica' AND current_query() IS NULL;

-- A confirmation lasts as long as the server runs, and so outlasts each plan. IMMUTABLE makes the planner evaluate it.
CREATE OR REPLACE FUNCTION twoshape.was_timeline_confirmed() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN NOT EXISTS (SELECT FROM twoshape.timeline WHERE table_id = tableoid AND id <> twoshape.get_timeline());
END $$;

-- Each write statement of a move runs this, so one query accepts the usual case. It locks the fence before it reads.
CREATE OR REPLACE FUNCTION twoshape.check_fence() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM twoshape.fence
  WHERE is_open AND twoshape.was_timeline_confirmed()
    AND coalesce(pg_catalog.pg_sequence_last_value('twoshape.marker_generation'), 0) = 0
    AND NOT EXISTS (SELECT FROM pg_catalog.pg_replication_origin WHERE NOT roname ^@ 'pg_')
    AND NOT EXISTS (SELECT FROM pg_catalog.pg_subscription WHERE NOT subenabled)
    AND pg_catalog.current_setting('is_superuser') = 'off';
  IF FOUND THEN
    RETURN NULL;
  ELSIF twoshape.is_apply_worker() THEN
    RETURN NULL;
  ELSIF NOT (SELECT is_open FROM twoshape.fence) THEN
    RAISE 'this database is not the primary site' USING ERRCODE = 'read_only_sql_transaction';
  END IF;
  -- Waits for a control node's next poll, unless the transaction's snapshot would hide its result.
  WHILE (SELECT id FROM twoshape.timeline WHERE table_id = tableoid) <> twoshape.get_timeline() LOOP
    IF clock_timestamp() > statement_timestamp() + '2 s' OR current_setting('transaction_isolation') <> 'read committed' THEN
      RAISE 'this server has been promoted or restarted, and twoshape has not confirmed that it is the primary site'
      USING ERRCODE = 'read_only_sql_transaction',
        HINT = 'Start a control node. If the other database is unreachable, run twoshape cluster confirm-primary.';
    END IF;
    PERFORM pg_catalog.pg_sleep(0.02);
  END LOOP;
  IF EXISTS (SELECT FROM pg_catalog.pg_replication_origin WHERE roname !~ '^pg_') THEN
    PERFORM twoshape.record_origins();
  END IF;
  IF EXISTS (SELECT FROM pg_catalog.pg_subscription JOIN pg_catalog.pg_subscription_rel ON srsubid = oid
             WHERE NOT subenabled) THEN
    PERFORM twoshape.record_free_origin();
  ELSIF pg_catalog.has_function_privilege('pg_catalog.pg_replication_origin_session_is_setup()', 'EXECUTE') THEN
    -- A superuser can also take the origin of an apply worker that is restarting.
    PERFORM twoshape.record_free_origin() WHERE pg_catalog.pg_replication_origin_session_is_setup();
  END IF;
  IF pg_catalog.pg_sequence_last_value('twoshape.marker_generation') > 0 THEN
    PERFORM twoshape.mark_commit();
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
  PERFORM twoshape.select_event_triggers();
END $$;

-- Keeps the term and the epoch unchanged until the caller commits.
CREATE OR REPLACE FUNCTION twoshape.check_batch(batch_term bigint, batch_epoch bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM twoshape.control WHERE term = batch_term AND epoch = batch_epoch FOR SHARE;
  IF NOT FOUND THEN
    RAISE 'a batch of term % and epoch % is not current', batch_term, batch_epoch USING ERRCODE = 'TS001';
  END IF;
  PERFORM twoshape.select_event_triggers();
END $$;

CREATE OR REPLACE FUNCTION twoshape.run_script(script text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE script;
  -- A drop that is reported late looks like one that no inspection has seen. See dropped-objects.sql.
  PERFORM pg_stat_force_next_flush();
END $$;

-- pg_dump omits an extension's version and owner. This keeps each of them if the server allows it.
CREATE OR REPLACE FUNCTION twoshape.create_extension(extension_name name, schema_name name, source_version text, owner_name name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  caller text := current_setting('role');
  offered record;
BEGIN
  -- Only a trusted extension's script needs none of the schema's grants, which are restored later.
  SELECT version, trusted AND superuser AS is_trusted INTO offered
  FROM pg_available_extension_versions AS versions JOIN pg_available_extensions USING (name)
  WHERE name = extension_name AND version IN (source_version, default_version) ORDER BY version <> source_version LIMIT 1;
  PERFORM set_config('role', rolname, true) FROM pg_roles
  WHERE rolname = owner_name AND offered.is_trusted AND pg_has_role(oid, 'SET') AND has_database_privilege(oid, current_database(), 'CREATE');
  EXECUTE format('CREATE EXTENSION IF NOT EXISTS %I WITH SCHEMA %I%s', extension_name, schema_name, ' VERSION ' || quote_literal(offered.version));
  PERFORM set_config('role', caller, true);
END $$;

-- It also fires in the standby's apply worker, so both sites change between the same two writes.
CREATE OR REPLACE FUNCTION twoshape.run_epoch_scripts() RETURNS trigger LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on
-- The standby's apply worker must read a plan's literals as the driver's session does.
SET TimeZone = 'UTC' SET IntervalStyle = postgres AS $$
DECLARE
  pending twoshape.epochs;
BEGIN
  FOR pending IN SELECT epochs.* FROM twoshape.epochs, twoshape.control
                 WHERE number > script_epoch AND script <> '' ORDER BY number LOOP
    UPDATE twoshape.control SET script_epoch = pending.number;
    PERFORM twoshape.run_script(pending.script);
  END LOOP;
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER run_scripts AFTER INSERT ON twoshape.epochs
FOR EACH ROW WHEN (NEW.script <> '') EXECUTE FUNCTION twoshape.run_epoch_scripts();
ALTER TABLE twoshape.epochs ENABLE ALWAYS TRIGGER run_scripts;

CREATE OR REPLACE FUNCTION twoshape.set_serving(should_serve boolean) RETURNS void LANGUAGE sql AS $$
  UPDATE twoshape.control SET is_serving = should_serve RETURNING pg_notify('twoshape', '');
  SELECT twoshape.notify_routers(CASE WHEN should_serve THEN 'open' ELSE 'seal' END, epoch) FROM twoshape.control
$$;

CREATE OR REPLACE FUNCTION twoshape.write_heartbeat(handover_epoch bigint DEFAULT NULL) RETURNS void LANGUAGE sql AS $$
  UPDATE twoshape.heartbeats SET number = number + 1, primary_since = coalesce(handover_epoch, heartbeats.primary_since)
  FROM twoshape.control WHERE identity LIKE '% at site ' || site || ' of %'
$$;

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
    -- A restart since the drain has reset the unlogged ones, and has also ended the drain's session.
    PERFORM twoshape.write_sequences(seal.sequences)
    WHERE current_setting('twoshape.sequence_epoch', true) IS DISTINCT FROM seal.number::text;
    control.connect_roles := seal.connect_roles;
    -- A standby that misses this transaction must see a gap.
    PERFORM twoshape.write_heartbeat(handover_epoch);
  END IF;
  PERFORM twoshape.set_fence(true), twoshape.set_serving(true);
  BEGIN
    PERFORM twoshape.select_publication('twoshape_heartbeats') WHERE control.heartbeat_seal_epoch = command_epoch - 1;
  EXCEPTION WHEN OTHERS THEN
    -- The database must open. The driver's next poll repeats this, and reports its error.
  END;
  IF control.connect_roles IS NOT NULL THEN
    PERFORM twoshape.restore_connect(control.connect_roles);
  END IF;
  UPDATE twoshape.control SET primary_since = handover_epoch, connect_roles = NULL;
  PERFORM twoshape.confirm_timeline(handover_epoch) WHERE control.copy_id IS NOT NULL;
  EXECUTE preparation;
  INSERT INTO twoshape.epochs (number, script) VALUES (command_epoch, epoch_script);
END $$;

-- Returns false if the signal is refused, as for a superuser's process or one that has no role yet.
-- The caller then waits for the process to end, or signals it again.
CREATE OR REPLACE FUNCTION twoshape.terminate_backend(pid int) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_terminate_backend(pid);
  RETURN true;
EXCEPTION WHEN insufficient_privilege THEN
  RETURN false;
END $$;

-- The subscriber connects again at once, so a sender may have to be ended several times.
CREATE OR REPLACE FUNCTION twoshape.drop_slot(dropped_name name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  refusal_deadline constant timestamptz := clock_timestamp() + '2 s';
  is_signalled boolean;
BEGIN
  LOOP
    BEGIN
      SELECT twoshape.terminate_backend(active_pid) INTO is_signalled FROM pg_replication_slots WHERE slot_name = dropped_name;
      PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = dropped_name;
      RETURN;
    EXCEPTION WHEN object_in_use THEN
      IF NOT is_signalled AND clock_timestamp() > refusal_deadline THEN
        RAISE;
      END IF;
      PERFORM pg_sleep(0.001);
    END;
  END LOOP;
END $$;

-- ALTER SUBSCRIPTION reads its row before it takes its lock, and so fails if it has to wait for another one.
-- The driver's refresh can be that other one, because it cannot share a transaction with the control row's lock.
CREATE OR REPLACE FUNCTION twoshape.alter_subscription(action text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- This locks the subscription until the commit.
  PERFORM pg_get_object_address('subscription', '{twoshape}', '{}');
  PERFORM twoshape.run_script('ALTER SUBSCRIPTION twoshape ' || action);
END $$;

-- Removes this database's end of both streams, without contacting the other site.
CREATE OR REPLACE FUNCTION twoshape.stop_replication(stream_name name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM twoshape.disable_event_triggers();
  IF EXISTS (SELECT FROM pg_subscription JOIN pg_database ON pg_database.oid = subdbid
             WHERE subname = 'twoshape' AND datname = current_database()) THEN
    PERFORM twoshape.alter_subscription('DISABLE');
    ALTER SUBSCRIPTION twoshape SET (slot_name = NONE);
    -- For a table that is being copied, DROP would connect to the other site. This string fails without a connection.
    IF EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r') THEN
      ALTER SUBSCRIPTION twoshape CONNECTION 'sslmode=invalid password=unused';
    END IF;
    DROP SUBSCRIPTION twoshape;
    -- Otherwise its origin would be counted as dropped only during the next copy.
    PERFORM pg_stat_force_next_flush();
  END IF;
  -- Each table that is being copied has a slot of its own.
  PERFORM twoshape.drop_slot(slot_name) FROM pg_replication_slots, twoshape.control
  WHERE database = current_database() AND (slot_name = stream_name OR slot_name ~ '^pg_\d+_sync_' AND copy_id IS NOT NULL);
  PERFORM twoshape.drop_slot(twoshape.format_audit_slot_name(stream_name));
  PERFORM twoshape.retain_mirrors() FROM twoshape.fence WHERE is_open;
  PERFORM twoshape.drop_mirrors(ARRAY(SELECT name::text FROM twoshape.slot_mirrors WHERE end_lsn IS NOT NULL));
  DROP PUBLICATION IF EXISTS twoshape, twoshape_heartbeats;
  -- The next copy's first heartbeat has no predecessor to audit from.
  UPDATE twoshape.heartbeats SET source_xid = NULL, source_lsn = NULL, local_xid = NULL, local_lsn = NULL;
  PERFORM twoshape.disable_commit_markers();
  PERFORM twoshape.set_role_default(unnest(pinned_settings), 'DEFAULT') FROM twoshape.control;
  UPDATE twoshape.control SET copy_id = NULL, pinned_settings = NULL;
END $$;
