-- A step is a script that the standby's apply worker runs, in the order of the stream. See journal/postgres-ddl.md.

-- `twoshape ddl` holds this lock exclusively. Whatever starts a copy or a seal shares it.
CREATE OR REPLACE FUNCTION twoshape.get_ddl_lock_id() RETURNS bigint
IMMUTABLE RETURN hashtextextended('twoshape ddl', 0);

CREATE OR REPLACE FUNCTION twoshape.is_published(table_id oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid
                 WHERE pubname = 'twoshape' AND prrelid = table_id)
$$;

-- The counts are the server's, for the current transaction. An index counts its own scans.
CREATE OR REPLACE FUNCTION twoshape.count_writes(table_id oid) RETURNS bigint
RETURN pg_stat_get_xact_tuples_inserted(table_id) + pg_stat_get_xact_tuples_updated(table_id)
  + pg_stat_get_xact_tuples_deleted(table_id);

CREATE OR REPLACE FUNCTION twoshape.count_scans(table_id oid) RETURNS bigint LANGUAGE sql AS $$
  SELECT pg_stat_get_xact_numscans(table_id) + coalesce(sum(pg_stat_get_xact_numscans(indexrelid)), 0)
  FROM pg_index WHERE indrelid = table_id
$$;

-- The row never commits, so no copy repeats the step. line_number is set only for a statement of the file.
CREATE OR REPLACE FUNCTION twoshape.send_step(
  script text, line_number int DEFAULT 0, settings jsonb DEFAULT '{}', row_texts text[] DEFAULT NULL
) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  step_id constant uuid := gen_random_uuid();
BEGIN
  INSERT INTO twoshape.ddl_steps VALUES (step_id, script, line_number, settings, row_texts);
  DELETE FROM twoshape.ddl_steps WHERE id = step_id;
END $$;

-- At the standby, runs a script that writes a table's rows. A partition that a job has just created is copied later.
CREATE OR REPLACE FUNCTION twoshape.write_rows(table_id regclass, script text, row_texts text[]) RETURNS void
LANGUAGE plpgsql STRICT AS $$
DECLARE
  creation text;
  written_count bigint;
BEGIN
  BEGIN
    EXECUTE script USING row_texts;
    GET DIAGNOSTICS written_count = ROW_COUNT;
  EXCEPTION WHEN check_violation OR not_null_violation THEN
    -- Older rows may violate a constraint that is NOT VALID.
    creation := twoshape.drop_constraints(ARRAY(SELECT twoshape.list_unvalidated_constraints()));
    EXECUTE script USING row_texts;
    GET DIAGNOSTICS written_count = ROW_COUNT;
    EXECUTE creation;
  END;
  PERFORM twoshape.invalidate_mirrors() WHERE written_count > 0;
END $$;

CREATE OR REPLACE FUNCTION twoshape.send_write(table_id regclass, script text, row_texts text[]) RETURNS void
LANGUAGE sql AS $$
  SELECT twoshape.send_step(
    format('SELECT twoshape.write_rows(to_regclass(%L), %L, $1)', table_id, script), row_texts => row_texts)
$$;

-- Replaces the standby's rows of a table by the primary's. The caller has locked its writers out.
CREATE OR REPLACE FUNCTION twoshape.send_rows(table_id regclass) RETURNS void LANGUAGE plpgsql
${row-text-settings} AS $$
DECLARE
  batch_bytes_max constant bigint := 1024 * 1024;
  insertion constant text := (
    SELECT format('INSERT INTO %1$s (%2$s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM unnest($1::%1$s[])',
                  table_id, string_agg(quote_ident(attname), ', '))
    FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped AND attgenerated = '');
  row_text text;
  batch text[] := '{}';
  batch_bytes bigint := 0;
BEGIN
  PERFORM twoshape.require_moved_slots(table_id), twoshape.match_identities(table_id);
  PERFORM twoshape.send_step(format('SELECT twoshape.clear_table(to_regclass(%L))', table_id));
  FOR row_text IN EXECUTE format('SELECT ROW(t.*)::text FROM ONLY %s AS t', table_id) LOOP
    batch := array_append(batch, row_text);
    batch_bytes := batch_bytes + octet_length(row_text);
    IF batch_bytes >= batch_bytes_max THEN
      PERFORM twoshape.send_write(table_id, insertion, batch);
      batch := '{}';
      batch_bytes := 0;
    END IF;
  END LOOP;
  PERFORM twoshape.send_write(table_id, insertion, batch) WHERE batch_bytes > 0;
END $$;

-- ADD COLUMN evaluates a default such as now() once at each site, for all rows.
CREATE OR REPLACE FUNCTION twoshape.send_column_value(table_id regclass, column_name name, type_name text)
RETURNS void LANGUAGE plpgsql ${row-text-settings} AS $$
DECLARE
  query constant text := format('SELECT %I::text FROM ONLY %s LIMIT 1', column_name, table_id);
  value text;
BEGIN
  EXECUTE query INTO value;
  PERFORM twoshape.require_moved_slots(table_id), twoshape.match_identities(table_id);
  PERFORM twoshape.send_write(table_id, format(
    'UPDATE ONLY %1$s SET %2$I = $1[1]::%3$s WHERE (%4$s) IS DISTINCT FROM $1[1]',
    table_id, column_name, type_name, query), ARRAY[value]);
END $$;

-- A published table refuses updates and deletes from the moment at which DDL drops its replica identity, also at the
-- standby. A table that gets a primary key again uses that.
CREATE OR REPLACE FUNCTION twoshape.match_identities(selected_id oid DEFAULT NULL) RETURNS void LANGUAGE plpgsql
SET role = 'none' SET search_path = pg_catalog, pg_temp SET lock_timeout = 0 AS $$
DECLARE
  change record;
BEGIN
  FOR change IN
    SELECT table_id::regclass, 'SELECT twoshape.adapt_table(%L::regclass)' AS script
    FROM twoshape.list_pending_adaptations(selected_id) WHERE twoshape.is_published(table_id)
    UNION
    SELECT table_id, 'SELECT twoshape.restore_table(%L::regclass, ''identity'')'
    FROM twoshape.altered_tables JOIN pg_class ON oid = table_id JOIN pg_index ON indrelid = table_id
    WHERE restoration = 'DEFAULT' AND relreplident = 'f' AND indisprimary AND indimmediate AND selected_id IS NULL
  LOOP
    EXECUTE format(change.script, change.table_id);
    PERFORM twoshape.send_step(format(change.script, change.table_id));
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION twoshape.clear_table(table_id regclass) RETURNS void LANGUAGE plpgsql STRICT AS $$
BEGIN
  PERFORM twoshape.invalidate_mirrors();
  BEGIN
    EXECUTE format('TRUNCATE ONLY %s', table_id);
  EXCEPTION WHEN feature_not_supported THEN
    -- A foreign key references the table. Its triggers do not fire in the apply worker.
    EXECUTE format('DELETE FROM ONLY %s', table_id);
  END;
END $$;

-- A value changes with each write of its table. TRUNCATE counts no row, but replaces the file.
CREATE OR REPLACE FUNCTION twoshape.list_write_versions() RETURNS TABLE (table_id oid, version text) LANGUAGE sql AS $$
  SELECT oid, twoshape.count_writes(oid) || ' ' || pg_relation_filenode(oid) FROM twoshape.user_relations
  WHERE relkind = 'r'
$$;

-- Runs a statement with the role and the settings that it had at the primary.
CREATE OR REPLACE FUNCTION twoshape.replay_statement(script text, settings jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  worker_settings constant jsonb := (
    SELECT jsonb_object_agg(key, current_setting(key, true)) FROM jsonb_each(settings));
  old_versions constant jsonb := (SELECT jsonb_object_agg(table_id, version) FROM twoshape.list_write_versions());
BEGIN
  PERFORM set_config(key, value, true) FROM jsonb_each_text(settings);
  -- PL/pgSQL refuses SELECT INTO only as the last statement.
  EXECUTE script || E'\n; DISCARD TEMP';
  PERFORM pg_catalog.set_config(key, value, true) FROM pg_catalog.jsonb_each_text(worker_settings);
  -- The statement may have matched rows that committed after the primary's snapshot, or taken another branch.
  PERFORM twoshape.invalidate_verification(table_id) FROM twoshape.list_write_versions()
  WHERE version <> old_versions ->> table_id::text;
END $$;

CREATE OR REPLACE FUNCTION twoshape.apply_step() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0
${row-text-settings} AS $$
BEGIN
  IF NEW.line_number = 0 THEN
    EXECUTE NEW.script USING NEW.row_texts;
  ELSIF NOT EXISTS (SELECT FROM twoshape.control WHERE NEW.line_number = ANY (skipped_ddl_lines)) THEN
    PERFORM twoshape.replay_statement(NEW.script, NEW.settings);
  END IF;
  -- A drop that is reported late looks like one that no inspection has seen. See dropped-objects.sql.
  PERFORM pg_stat_force_next_flush(), setval('twoshape.ddl_failure', 0);
  RETURN NULL;
EXCEPTION WHEN OTHERS THEN
  -- Only a sequence outlasts the rollback. Its low 40 bits are the characters of the SQLSTATE.
  PERFORM setval('twoshape.ddl_failure',
                 NEW.line_number::bigint << 40 | ('x' || encode(SQLSTATE::bytea, 'hex'))::bit(40)::bigint);
  RAISE;
END $$;
CREATE OR REPLACE TRIGGER apply_step AFTER INSERT ON twoshape.ddl_steps
FOR EACH ROW EXECUTE FUNCTION twoshape.apply_step();
ALTER TABLE twoshape.ddl_steps ENABLE REPLICA TRIGGER apply_step;

-- Returns the step on which the apply worker has last failed, unless a step has succeeded since.
CREATE OR REPLACE FUNCTION twoshape.find_failed_step() RETURNS TABLE (line_number int, sql_state text)
LANGUAGE sql AS $$
  SELECT (value >> 40)::int, encode(substr(int8send(value), 4), 'escape')
  FROM pg_sequence_last_value('twoshape.ddl_failure') AS value WHERE value > 0
$$;

-- For the operator, who then makes that statement's change at the standby by hand.
CREATE OR REPLACE FUNCTION twoshape.skip_failed_statement() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE twoshape.control SET skipped_ddl_lines = skipped_ddl_lines || line_number
  FROM twoshape.find_failed_step() WHERE line_number > 0;
  IF NOT FOUND THEN
    RAISE 'no statement of twoshape ddl is failing in this database';
  END IF;
  PERFORM setval('twoshape.ddl_failure', 0);
END $$;

-- A file's progress is the last change of its transaction, whose skipped lines must not apply to a later one.
CREATE OR REPLACE FUNCTION twoshape.clear_skipped_lines() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE twoshape.control SET skipped_ddl_lines = '{}' WHERE skipped_ddl_lines <> '{}';
  PERFORM setval('twoshape.ddl_failure', 0);
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER clear_skipped_lines AFTER INSERT OR UPDATE ON twoshape.ddl_files
FOR EACH ROW EXECUTE FUNCTION twoshape.clear_skipped_lines();
ALTER TABLE twoshape.ddl_files ENABLE REPLICA TRIGGER clear_skipped_lines;
