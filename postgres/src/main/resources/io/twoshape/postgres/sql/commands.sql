-- The commands that steer one database. Each is one statement, so a frozen caller holds no lock.

-- Each promotion of a physical replica starts a new timeline. A copy of the files differs only in its start time, as a restarted server does.
CREATE OR REPLACE FUNCTION twoshape.get_timeline() RETURNS text RETURN left(pg_walfile_name('0/1'), 8) || ' ' || extract(epoch FROM pg_postmaster_start_time());

-- Lets a promoted or restarted server accept writes, unless it lacks the last handover.
CREATE OR REPLACE FUNCTION twoshape.confirm_timeline(handover_epoch bigint) RETURNS void LANGUAGE sql AS $$
  INSERT INTO twoshape.timeline (id, table_id) SELECT twoshape.get_timeline(), 'twoshape.timeline'::regclass::oid FROM twoshape.control WHERE primary_since = handover_epoch
  EXCEPT SELECT id, table_id FROM twoshape.timeline ON CONFLICT (is_singleton) DO UPDATE SET id = excluded.id, table_id = excluded.table_id
$$;

-- A subscription's worker has no query.
CREATE OR REPLACE FUNCTION twoshape.is_apply_worker() RETURNS boolean RETURN current_setting('session_replication_role') = 'replica' AND current_query() IS NULL;

CREATE OR REPLACE FUNCTION twoshape.check_fence() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF twoshape.is_apply_worker() THEN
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

CREATE OR REPLACE FUNCTION twoshape.write_heartbeat() RETURNS void LANGUAGE sql AS $$
  UPDATE twoshape.heartbeats SET number = number + 1 FROM twoshape.control WHERE identity LIKE '% at site ' || site || ' of %'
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
    -- A restart since the drain has reset the unlogged ones.
    PERFORM twoshape.write_sequences(seal.sequences);
    control.connect_roles := seal.connect_roles;
    -- A standby that misses this transaction must see a gap.
    PERFORM twoshape.write_heartbeat();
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
    -- Otherwise its origin would be counted as dropped only during the next copy.
    PERFORM pg_stat_force_next_flush();
  END IF;
  -- Each table that is being copied has a slot of its own.
  PERFORM twoshape.drop_slot(slot_name) FROM pg_replication_slots, twoshape.control
  WHERE database = current_database() AND (slot_name = stream_name OR slot_name ~ '^pg_\d+_sync_' AND copy_id IS NOT NULL);
  DROP PUBLICATION IF EXISTS twoshape, twoshape_heartbeats;
  PERFORM twoshape.set_role_default(unnest(pinned_settings), 'DEFAULT') FROM twoshape.control;
  UPDATE twoshape.control SET copy_id = NULL, pinned_settings = NULL;
END $$;
