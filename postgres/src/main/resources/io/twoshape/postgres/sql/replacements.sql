-- The steps of replace_dependents.

-- Clients lock a view before its tables. LOCK would also take the view's other tables, so this alters it instead.
CREATE OR REPLACE FUNCTION twoshape.lock_views(table_id regclass, view_names text[]) RETURNS void LANGUAGE sql AS $$
  SELECT twoshape.change_table(table_id, coalesce(string_agg(
    format('ALTER TABLE %s OWNER TO %s', ev_class::regclass, relowner::regrole), ';' ORDER BY object_id DESC), ''))
  FROM unnest(view_names) AS name, (VALUES ('views')) AS kinds (kind), LATERAL (${named-objects}) AS objects
    JOIN pg_rewrite ON pg_rewrite.oid = object_id JOIN pg_class ON pg_class.oid = ev_class
$$;

-- Edits the UPDATE OF list of a trigger that has one of old_names. It keeps the trigger's comment and modes.
CREATE OR REPLACE FUNCTION twoshape.edit_trigger_columns(
  table_id regclass, trigger_name name, old_names name[], added_names name[], removed_names name[]
) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  trigger_row pg_trigger := (SELECT pg_trigger FROM pg_trigger WHERE tgrelid = table_id AND tgname = trigger_name);
  names name[] := ARRAY(
    SELECT attname FROM unnest(trigger_row.tgattr) WITH ORDINALITY AS listed (number, index)
      JOIN pg_attribute ON attrelid = table_id AND attnum = number ORDER BY index);
  edited_names name[] := ARRAY(
    SELECT name FROM unnest(names) WITH ORDINALITY AS listed (own_name, index),
      unnest(own_name || CASE WHEN own_name = ANY (old_names) THEN added_names END) WITH ORDINALITY AS expanded (name)
    WHERE name <> ALL (removed_names) GROUP BY name ORDER BY min(ARRAY[index, ordinality]));
  event_format constant text := ' UPDATE OF %s ';
BEGIN
  IF NOT names && old_names OR edited_names IN (names, '{}') THEN
    RETURN;
  END IF;
  EXECUTE concat_ws(';',
    format('DROP TRIGGER %I ON %s', trigger_name, table_id),
    replace(pg_get_triggerdef(trigger_row.oid),
            (SELECT format(event_format, string_agg(quote_ident(name), ', ')) FROM unnest(names) AS name),
            (SELECT format(event_format, string_agg(quote_ident(name), ', ')) FROM unnest(edited_names) AS name)),
    format('COMMENT ON TRIGGER %I ON %s IS %L', trigger_name, table_id, obj_description(trigger_row.oid, 'pg_trigger')),
    (SELECT string_agg(format('ALTER TABLE ONLY %s %s TRIGGER %I', relation, CASE tgenabled
       WHEN 'D' THEN 'DISABLE' WHEN 'A' THEN 'ENABLE ALWAYS' ELSE 'ENABLE REPLICA' END, tgname), ';')
     FROM twoshape.list_partition_tree(table_id) AS relation JOIN pg_trigger ON tgrelid = relation
     WHERE tgname = trigger_name AND tgenabled <> 'O'));
END $$;

-- Runs the plan's SQL as the table's owner. Fails if an object still uses one of the columns that cleanup drops.
CREATE OR REPLACE FUNCTION twoshape.replace_dependents(
  table_id regclass, script text, dropped_names name[], removed_names text[], trigger_names name[]
) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET TimeZone = 'UTC' SET DateStyle = ISO, MDY
SET IntervalStyle = postgres AS $$
DECLARE
  caller text := current_setting('role');
  problem text;
BEGIN
  PERFORM set_config('search_path', relnamespace::regnamespace || ', public', true),
    set_config('role', pg_get_userbyid(relowner), true)
  FROM pg_class WHERE oid = table_id;
  EXECUTE script;
  PERFORM set_config('search_path', 'pg_catalog, pg_temp', true), set_config('role', caller, true);
  SELECT format('%s still uses column %I; replace or drop it, and name its columns instead of *',
                pg_describe_object(classid, objid, 0), regexp_replace(attname, '^twoshape_retired_', ''))
  FROM pg_attribute JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = attrelid AND refobjsubid = attnum
  WHERE attrelid = table_id AND attname = ANY (dropped_names)
    AND classid = ANY ('{pg_rewrite, pg_trigger, pg_policy, pg_proc}'::regclass[])
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE classid = tableoid AND objid = oid AND tgname ~ '^[!~]twoshape_')
    AND NOT EXISTS (SELECT FROM pg_rewrite JOIN pg_class ON pg_class.oid = ev_class
                    WHERE classid = pg_rewrite.tableoid AND objid = pg_rewrite.oid AND relname ^@ 'twoshape_')
  UNION ALL
  SELECT format('the function of trigger %I still uses column %I; replace or drop it', tgname, name)
  FROM unnest(removed_names) AS name, pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
  WHERE tgrelid = table_id AND tgname = ANY (trigger_names)
    AND (prosrc ~* ('\m(new|old)\."?' || regexp_replace(name, '\W', '.', 'g') || '\M')
      OR name = ANY (string_to_array(encode(tgargs, 'escape'), '\000')))
  INTO problem;
  IF FOUND THEN
    RAISE '%', problem USING ERRCODE = 'invalid_object_definition';
  END IF;
END $$;

-- Runs a script and undoes it, which also releases its locks. Both sites would run a write, so it refuses any.
-- With accepts_event_writes, it does not if an event trigger may have made that write.
CREATE OR REPLACE FUNCTION twoshape.try_script(script text, accepts_event_writes boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  attempt_count_max constant int := 5;
  written_id regclass;
BEGIN
  FOR attempt IN 1 .. attempt_count_max LOOP
    BEGIN
      EXECUTE script;
      EXIT;
    EXCEPTION WHEN lock_not_available THEN
      IF attempt = attempt_count_max THEN
        RAISE;
      END IF;
      PERFORM pg_sleep(0.1);
    END;
  END LOOP;
  SELECT relation INTO written_id FROM pg_locks JOIN pg_class ON oid = relation
  WHERE pid = pg_backend_pid() AND relkind IN ('r', 'p')
    -- CREATE TABLE AS writes under another lock.
    AND (mode = 'RowExclusiveLock' OR mode = 'AccessExclusiveLock' AND pg_stat_get_xact_tuples_inserted(oid) > 0)
    AND relnamespace::regnamespace::text !~ '^(pg_|twoshape)'
    AND NOT (accepts_event_writes AND current_setting('event_triggers', true) IS DISTINCT FROM 'off'
             AND EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled <> 'D'));
  IF FOUND THEN
    RAISE '''sql'' may only define objects, but it writes table %', written_id USING ERRCODE = 'feature_not_supported';
  END IF;
  RAISE SQLSTATE 'TS100';
EXCEPTION WHEN SQLSTATE 'TS100' THEN
  RETURN;
END $$;

-- As try_script, but returns the error. The server counts a drop even if it is undone, and dropped-objects.sql must
-- not take that for one that it has missed.
CREATE OR REPLACE FUNCTION twoshape.try_step(script text, OUT state text, OUT message text) LANGUAGE plpgsql AS $$
DECLARE
  earlier_counts constant jsonb := (
    SELECT jsonb_object_agg(catalog_id, pg_stat_get_xact_tuples_deleted(catalog_id)) FROM twoshape.drop_counts);
  detail text;
BEGIN
  BEGIN
    PERFORM twoshape.try_script(script, accepts_event_writes => true);
  EXCEPTION WHEN OTHERS OR query_canceled THEN
    GET STACKED DIAGNOSTICS state = RETURNED_SQLSTATE, message = MESSAGE_TEXT, detail = PG_EXCEPTION_DETAIL;
    -- The detail of another error may quote a row.
    IF state = '2BP01' THEN
      message := concat_ws(': ', message, nullif(split_part(detail, E'\n', 1), ''));
    END IF;
  END;
  UPDATE twoshape.drop_counts
  SET drop_count = drop_count + pg_stat_get_xact_tuples_deleted(catalog_id) - (earlier_counts ->> catalog_id::text)::bigint
  WHERE earlier_counts ->> catalog_id::text IS NOT NULL;
  PERFORM pg_stat_force_next_flush();
END $$;
