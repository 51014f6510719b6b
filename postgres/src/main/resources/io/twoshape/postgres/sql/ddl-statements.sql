-- The primary's side of `twoshape ddl`. The server's counts tell what a statement has changed. See DdlSession.
-- The file's role and search_path are in effect, so each entry point sets its own.

-- Returns the index and the error of the first statement that does not parse. It runs none.
CREATE OR REPLACE FUNCTION twoshape.find_syntax_error(statements text[]) RETURNS TABLE (index int, message text)
LANGUAGE plpgsql AS $$
BEGIN
  FOR number IN 1..cardinality(statements) LOOP
    BEGIN
      EXECUTE 'SELECT 1 / 0; ' || statements[number];
    EXCEPTION WHEN division_by_zero THEN
    WHEN OTHERS THEN
      RETURN QUERY SELECT number - 1, SQLERRM;
      RETURN;
    END;
  END LOOP;
END $$;

-- Returns the settings that can change a statement's result, and optionally all that the session has set.
-- No view lists a custom setting, so the caller names those that the file may set.
CREATE OR REPLACE FUNCTION twoshape.read_settings(includes_session boolean, custom_names text[]) RETURNS jsonb
LANGUAGE sql
BEGIN ATOMIC
  SELECT jsonb_object_agg(name, current_setting(name)) FROM (
    SELECT unnest('{role, search_path, TimeZone, DateStyle, IntervalStyle, array_nulls, bytea_output,
      check_function_bodies, default_table_access_method, default_tablespace, default_text_search_config,
      default_toast_compression, extra_float_digits, lc_monetary, maintenance_work_mem, row_security,
      standard_conforming_strings, transform_null_equals, xmloption}'::text[])
    UNION
    SELECT name FROM unnest(custom_names) AS name WHERE 'NO_SHOW_ALL' = ANY (pg_settings_get_flags(name))
    UNION
    SELECT name FROM pg_settings WHERE includes_session AND source = 'session' AND NOT name ^@ 'transaction_'
  ) AS names (name);
END;

CREATE OR REPLACE FUNCTION twoshape.record_progress(
  file_name text, finished_count int, finished_digest text, session_settings jsonb, objects jsonb
) RETURNS void LANGUAGE sql SET role = 'none' SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO twoshape.ddl_files VALUES (file_name, finished_count, finished_digest, session_settings, objects)
  ON CONFLICT (name) DO UPDATE SET statement_count = finished_count, digest = finished_digest,
    settings = session_settings, pending_objects = objects;
  SELECT pg_stat_force_next_flush();
$$;

-- A temporary object, TRUNCATE, ANALYZE and GRANT CONNECT write the ambiguous catalogs, and need no replay.
CREATE OR REPLACE FUNCTION twoshape.count_catalog_writes(OUT total_count bigint, OUT ambiguous_count bigint)
LANGUAGE sql AS $$
  SELECT sum(twoshape.count_writes(oid)),
    sum(twoshape.count_writes(oid)) FILTER (WHERE relname IN ('pg_class', 'pg_proc', 'pg_database'))
  FROM pg_class WHERE oid < 16384 AND relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r'
    AND relname !~ '^pg_(statistic$|statistic_ext_data|largeobject)'
$$;

CREATE OR REPLACE FUNCTION twoshape.change_publication(action text, table_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  event_triggers constant text := current_setting('event_triggers', true);
  tables constant text := (SELECT string_agg('ONLY ' || oid::regclass, ', ') FROM pg_class WHERE oid = ANY (table_ids));
BEGIN
  IF tables IS NOT NULL THEN
    PERFORM twoshape.disable_event_triggers();
    EXECUTE format('ALTER PUBLICATION twoshape %s TABLE %s', action, tables);
    PERFORM set_config('event_triggers', event_triggers, false)
    WHERE event_triggers <> current_setting('event_triggers', true);
  END IF;
END $$;

-- Records the state before a statement. The ids are those with which finish_statement() has refused its last attempt.
CREATE OR REPLACE FUNCTION twoshape.begin_statement(settings jsonb, attempt jsonb) RETURNS void LANGUAGE plpgsql
SET role = 'none' SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  written_ids constant oid[] := ARRAY(SELECT jsonb_array_elements_text(attempt -> 'written_ids')::oid);
  read_ids constant oid[] := ARRAY(SELECT jsonb_array_elements_text(attempt -> 'read_ids')::oid);
BEGIN
  PERFORM set_config('twoshape.ddl_state', '', true);
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'twoshape') THEN
    RETURN;
  ELSIF current_setting('transaction_isolation') <> 'read committed' THEN
    RAISE 'during a move, a transaction of the file must be READ COMMITTED';
  END IF;
  PERFORM twoshape.run_script(format('LOCK ONLY %s IN EXCLUSIVE MODE', id::regclass))
  FROM unnest(written_ids || read_ids) AS id;
  PERFORM twoshape.send_rows(id) FROM unnest(read_ids) AS id;
  -- The standby writes these tables itself, with the primary's sequences, and then gets the primary's result.
  PERFORM twoshape.change_publication('DROP', written_ids);
  PERFORM twoshape.send_step(format('SELECT twoshape.write_sequences(%L)', twoshape.read_sequences()))
  WHERE written_ids <> '{}';
  PERFORM set_config('twoshape.catalog_hash', twoshape.hash_catalog(), true)
  WHERE coalesce(current_setting('twoshape.catalog_hash', true), '') = '';
  PERFORM set_config('twoshape.ddl_state', jsonb_build_object(
    'settings', settings, 'written_ids', written_ids, 'read_ids', read_ids,
    'catalog', to_jsonb(twoshape.count_catalog_writes()),
    'definitions', ARRAY(SELECT definitions FROM twoshape.list_type_definitions() AS definitions),
    'tables', ARRAY(
      SELECT jsonb_build_object(
        'id', oid, 'filenode', relfilenode, 'column_count', relnatts, 'is_temporary', relpersistence = 't',
        'was_published', twoshape.is_published(oid), 'write_count', twoshape.count_writes(oid),
        'scan_count', twoshape.count_scans(oid),
        'had_unsent_rows', CASE WHEN NOT twoshape.is_published(oid) THEN pg_relation_size(oid) > 0 END)
      FROM pg_class WHERE relkind = 'r'
        AND (relnamespace = pg_my_temp_schema() OR oid IN (SELECT oid FROM twoshape.user_relations))))::text, true);
END $$;

-- What the statement has done to each table that existed before it.
CREATE OR REPLACE FUNCTION twoshape.list_table_effects(state jsonb) RETURNS TABLE (
  table_id oid, old_column_count int, was_temporary boolean, was_streamed boolean, written_count bigint,
  is_scanned boolean, is_rewritten boolean, is_dropped boolean, row_count real, is_emptied boolean,
  had_unsent_rows boolean
) LANGUAGE sql AS $$
  SELECT id, column_count, is_temporary, was_published, abs(twoshape.count_writes(id) - write_count),
    twoshape.count_scans(id) <> scan_count, coalesce(relfilenode <> filenode, false), oid IS NULL, reltuples,
    CASE WHEN relfilenode <> filenode THEN pg_relation_size(id) = 0 END, had_unsent_rows
  FROM jsonb_to_recordset(state -> 'tables') AS tables (
    id oid, filenode oid, column_count int, is_temporary boolean, was_published boolean,
    write_count bigint, scan_count bigint, had_unsent_rows boolean) LEFT JOIN pg_class ON oid = id
$$;

-- A change that another session commits meanwhile can make this true as well. A replay is then needless but harmless.
CREATE OR REPLACE FUNCTION twoshape.has_changed_catalog(state jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  counts constant jsonb := to_jsonb(twoshape.count_catalog_writes());
  old_hash constant text := current_setting('twoshape.catalog_hash');
BEGIN
  IF counts = state -> 'catalog' THEN
    RETURN false;
  END IF;
  RETURN set_config('twoshape.catalog_hash', twoshape.hash_catalog(), true) <> old_hash
    OR counts -> 'ambiguous_count' = state #> '{catalog, ambiguous_count}';
END $$;

-- For a transaction that has undone its last statement: whether another session has changed the catalog since old_hash.
CREATE OR REPLACE FUNCTION twoshape.has_concurrent_change(old_hash text) RETURNS boolean LANGUAGE sql
SET role = 'none' SET search_path = pg_catalog, pg_temp AS 'SELECT twoshape.hash_catalog() <> old_hash';

-- Whether the standby can be sent a whole table while its writers wait, although the statement has written few rows.
CREATE OR REPLACE FUNCTION twoshape.is_small_table(table_id oid) RETURNS boolean
RETURN coalesce(pg_table_size(table_id), 0) <= pg_size_bytes('32MB');

-- Raises TS003, with the argument of begin_statement() as its message, if the statement must be undone and repeated.
-- Raises TS004 if no replay is possible.
CREATE OR REPLACE FUNCTION twoshape.require_replayable(state jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  effects record;
BEGIN
  SELECT bool_or(was_temporary AND (is_scanned OR is_dropped OR written_count > 0)) AS uses_temporary_table,
    -- The stream would carry these writes before the replay, and in a shape that the standby never has.
    coalesce(jsonb_agg(table_id) FILTER (WHERE was_streamed AND (written_count > 0 OR is_emptied)), '[]')
      AS written_ids,
    min(table_id::regclass::text) FILTER (WHERE CASE WHEN was_streamed AND written_count > 0
      THEN written_count < row_count / 10 AND NOT twoshape.is_small_table(table_id) END) AS large_table,
    -- A table that is not streamed yet is empty at the standby, where a query or a foreign key would miss its rows.
    coalesce(jsonb_agg(table_id) FILTER (WHERE is_unsent), '[]') AS read_ids,
    bool_and(twoshape.is_small_table(table_id)) FILTER (WHERE is_unsent) AS reads_small_tables,
    bool_or((was_streamed OR is_known) AND (is_scanned OR written_count > 0)) AS uses_streamed_table
  INTO effects FROM twoshape.list_table_effects(state),
    coalesce((state -> 'written_ids') || (state -> 'read_ids') @> to_jsonb(table_id)) AS is_known,
    coalesce(is_scanned AND had_unsent_rows AND NOT is_known) AS is_unsent;
  IF effects.uses_temporary_table OR EXISTS (SELECT FROM pg_proc WHERE pronamespace = pg_my_temp_schema()) THEN
    RAISE 'the statement changes the schema, and may use a temporary table or function, which the standby lacks; %',
      'use an ordinary one, and drop it afterwards' USING ERRCODE = 'TS004';
  ELSIF effects.large_table IS NOT NULL THEN
    RAISE 'the statement changes the schema and a few rows of the large table %; %', effects.large_table,
      'change the rows in a statement of their own' USING ERRCODE = 'TS004';
  ELSIF effects.written_ids <> '[]' OR effects.reads_small_tables
    OR effects.read_ids <> '[]' AND effects.uses_streamed_table THEN
    RAISE '%', jsonb_build_object('written_ids', (state -> 'written_ids') || effects.written_ids,
                                  'read_ids', (state -> 'read_ids') || effects.read_ids) USING ERRCODE = 'TS003';
  END IF;
END $$;

-- If the statement has changed the catalog, has the standby replay it, and corrects the values that the replay writes.
CREATE OR REPLACE FUNCTION twoshape.finish_statement(statement text, line_number int) RETURNS void LANGUAGE plpgsql
SET role = 'none' SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  state constant jsonb := nullif(current_setting('twoshape.ddl_state', true), '')::jsonb;
  written_ids constant oid[] := ARRAY(SELECT jsonb_array_elements_text(state -> 'written_ids')::oid);
BEGIN
  IF state IS NULL THEN
    RETURN;
  ELSIF twoshape.has_changed_catalog(state) THEN
    PERFORM twoshape.require_replayable(state);
    PERFORM twoshape.lock_dependent_tables(state -> 'definitions');
    PERFORM twoshape.send_step(statement, line_number, state -> 'settings');
    PERFORM twoshape.send_column_value(table_id, attname, format_type(atttypid, atttypmod))
    FROM twoshape.list_table_effects(state) JOIN pg_attribute ON attrelid = table_id AND attnum > old_column_count
    WHERE was_streamed AND atthasmissing;
    -- A volatile default rewrites its table. A large table's new type is left to the comparison that follows any DDL.
    PERFORM twoshape.send_rows(table_id) FROM twoshape.list_table_effects(state)
    WHERE CASE WHEN was_streamed AND is_rewritten THEN twoshape.is_small_table(table_id) OR EXISTS (
      SELECT FROM pg_attribute WHERE attrelid = table_id AND attnum > old_column_count AND attgenerated = '') END;
  ELSIF written_ids = '{}' AND state -> 'read_ids' = '[]' THEN
    RETURN;
  END IF;
  PERFORM twoshape.send_rows(oid) FROM pg_class WHERE oid = ANY (written_ids);
  PERFORM twoshape.change_publication('ADD', written_ids);
  -- The subscription copies a new table later, and needs it empty.
  PERFORM twoshape.send_step(format('SELECT twoshape.clear_table(to_regclass(%L))', name))
  FROM twoshape.user_relations
  WHERE CASE WHEN relkind = 'r' AND NOT twoshape.is_published(oid) THEN pg_relation_size(oid) > 0 END;
END $$;

-- The indexes and partitions that a statement outside a transaction may change, with the state of each.
-- Comparing names keeps most changes of other sessions out.
CREATE OR REPLACE FUNCTION twoshape.list_concurrent_objects(statement text) RETURNS jsonb LANGUAGE sql
SET role = 'none' SET search_path = pg_catalog, pg_temp AS $$
  WITH tables AS (
    SELECT coalesce(indrelid, oid) AS id FROM twoshape.user_relations LEFT JOIN pg_index ON indexrelid = oid
    WHERE strpos(lower(replace(statement, '""', '"')), lower(relname)) > 0)
  SELECT coalesce(jsonb_object_agg(name, state), '{}') FROM (
    SELECT name, CASE WHEN indisvalid THEN 'index' ELSE 'invalid index' END
    FROM twoshape.user_relations JOIN pg_index ON indexrelid = oid
    WHERE indrelid IN (TABLE tables) AND relname !~ '^twoshape_'
      AND (indisvalid OR oid NOT IN (SELECT index_relid FROM pg_stat_progress_create_index WHERE index_relid <> 0))
    UNION ALL
    SELECT name, CASE WHEN inhdetachpending THEN 'detaching partition' ELSE 'partition' END
    FROM twoshape.user_relations JOIN pg_class USING (oid, relkind) JOIN pg_inherits ON inhrelid = oid
    WHERE oid IN (TABLE tables) AND relispartition AND relkind IN ('r', 'p')) AS objects (name, state)
$$;

-- For each of those that has changed: what completes or undoes an interrupted statement at the primary, what the
-- standby must run at once, and what it must run in the order of the stream.
CREATE OR REPLACE FUNCTION twoshape.list_concurrent_changes(statement text, old_objects jsonb)
RETURNS TABLE (repair text, standby_script text, step text, is_complete boolean) LANGUAGE sql
SET role = 'none' SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE WHEN old.value IS NULL AND new.value = 'invalid index' THEN 'DROP INDEX CONCURRENTLY ' || key
              WHEN new.value = 'detaching partition' THEN (
                SELECT format('ALTER TABLE %s DETACH PARTITION %s FINALIZE', inhparent::regclass, key)
                FROM pg_inherits WHERE inhrelid = id) END,
    -- The stream may already have rows that a dropped unique index would refuse.
    CASE WHEN old.value ~ 'index' AND id IS NULL THEN 'DROP INDEX IF EXISTS ' || key END,
    CASE WHEN old.value IS NULL AND new.value = 'index' THEN pg_get_indexdef(id)
         WHEN old.value ~ 'partition' AND new.value IS NULL THEN twoshape.format_partition_script(id) END,
    coalesce(new.value = 'index', true)
  FROM jsonb_each_text(old_objects) AS old
    FULL JOIN jsonb_each_text(twoshape.list_concurrent_objects(statement)) AS new USING (key),
    to_regclass(key) AS id
  WHERE old.value IS DISTINCT FROM new.value
$$;

CREATE OR REPLACE FUNCTION twoshape.send_concurrent_changes(statement text, old_objects jsonb) RETURNS void
LANGUAGE sql SET role = 'none' SET search_path = pg_catalog, pg_temp AS $$
  SELECT twoshape.send_step(step) FROM twoshape.list_concurrent_changes(statement, old_objects) WHERE step IS NOT NULL
$$;
