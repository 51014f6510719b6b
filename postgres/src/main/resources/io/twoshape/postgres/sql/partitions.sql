-- Makes the standby's partitions follow the primary's. See PartitionFollower.

CREATE OR REPLACE FUNCTION twoshape.release_rows() RETURNS void LANGUAGE sql AS $$
  DELETE FROM twoshape.retained_rows WHERE shared_id = ANY (ARRAY(SELECT twoshape.list_recopied_ids()))
$$;

-- A detached partition is still followed, because its job usually archives or drops it later.
-- The primary gives each an id, which its copy shares, because a job can pass a name from one table to another.
CREATE OR REPLACE FUNCTION twoshape.record_partitions(is_primary boolean) RETURNS void LANGUAGE sql AS $$
  INSERT INTO twoshape.followed_tables (table_id)
  SELECT oid FROM pg_class WHERE oid >= 16384 AND relispartition AND relkind IN ('r', 'p')
  EXCEPT SELECT table_id FROM twoshape.followed_tables ON CONFLICT DO NOTHING;
  UPDATE twoshape.followed_tables SET shared_id = gen_random_uuid() WHERE is_primary AND shared_id IS NULL;
  SELECT twoshape.release_rows();
$$;

-- At the primary, returns the shared ids by table name.
CREATE OR REPLACE FUNCTION twoshape.read_followed_tables() RETURNS jsonb LANGUAGE sql AS $$
  SELECT twoshape.record_partitions(true);
  SELECT coalesce(jsonb_object_agg(name, shared_id), '{}')
  FROM twoshape.followed_tables JOIN twoshape.user_relations ON oid = table_id;
$$;

CREATE OR REPLACE FUNCTION twoshape.write_followed_tables(shared_ids jsonb) RETURNS void LANGUAGE sql AS $$
  INSERT INTO twoshape.followed_tables
  SELECT oid, value::uuid FROM jsonb_each_text(shared_ids) JOIN twoshape.user_relations ON name = key
  ON CONFLICT (table_id) DO UPDATE SET shared_id = excluded.shared_id
$$;

-- At the primary, returns the pgoutput messages that describe a partition to a stream that has stopped, if it is
-- dropped or has one of the replaced_ids, whose rows the standby copies anew. The stream may skip such a table's writes.
-- Such a message starts with 'R' and the table's id (4).
CREATE OR REPLACE FUNCTION twoshape.list_skippable_relations(stream_name text, replaced_ids uuid[])
RETURNS SETOF bytea LANGUAGE sql AS $$
  SELECT DISTINCT data
  FROM (SELECT slot_name FROM pg_replication_slots WHERE slot_name = stream_name AND NOT active OFFSET 0) AS slots,
    pg_logical_slot_peek_binary_changes(
      slot_name, NULL, 500000, 'proto_version', '1', 'publication_names', 'twoshape', 'origin', 'none')
  WHERE substr(data, 1, 5) IN (
    SELECT 'R'::bytea || oidsend(table_id) FROM twoshape.followed_tables
    WHERE shared_id = ANY (replaced_ids) OR NOT EXISTS (SELECT FROM pg_class WHERE oid = table_id))
$$;

-- The stream skips the writes to a table outside its subscription, but only if that table exists with their columns.
CREATE OR REPLACE FUNCTION twoshape.create_placeholder(schema_name text, table_name text, column_names text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  name constant text := format('%I.%I', schema_name, table_name);
BEGIN
  IF to_regclass(name) IS NULL THEN
    EXECUTE format('CREATE TABLE %s (%s)', name,
                   (SELECT string_agg(quote_ident(each) || ' text', ', ') FROM unnest(column_names) AS each));
    INSERT INTO twoshape.followed_tables VALUES (name::regclass, gen_random_uuid());
  END IF;
END $$;

-- The constraints that a table does not inherit. A concurrent detach adds one.
CREATE OR REPLACE FUNCTION twoshape.list_own_checks(table_id oid) RETURNS jsonb LANGUAGE sql AS $$
  SELECT coalesce(jsonb_object_agg(conname, twoshape.format_constraint(oid)), '{}') FROM pg_constraint
  WHERE conrelid = table_id AND contype = 'c' AND coninhcount = 0 AND conname !~ '^twoshape_'
$$;

-- A parent precedes its partitions. The placement is empty for a table that is no partition.
CREATE OR REPLACE FUNCTION twoshape.list_partition_states() RETURNS TABLE (
  table_name text, root_name text, placement text, check_names text[], is_followed boolean, is_published boolean,
  shared_id uuid
) LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT name, coalesce(pg_partition_root(oid), oid::regclass)::text,
    coalesce(inhparent::regclass || ' ' || pg_get_expr(relpartbound, oid), ''),
    ARRAY(SELECT jsonb_object_keys(twoshape.list_own_checks(oid)) WHERE table_id IS NOT NULL AND NOT relispartition),
    table_id IS NOT NULL OR relispartition, twoshape.is_published(oid), shared_id
  FROM twoshape.user_relations JOIN pg_class USING (oid, relkind) LEFT JOIN twoshape.followed_tables ON table_id = oid
    LEFT JOIN pg_inherits ON inhrelid = oid AND relispartition
  WHERE relkind IN ('r', 'p') ORDER BY (SELECT count(*) FROM pg_partition_ancestors(oid)), name
$$;

-- At the primary, returns the script that gives the standby's table the same parent, bounds and checks.
CREATE OR REPLACE FUNCTION twoshape.format_partition_script(table_id regclass) RETURNS text LANGUAGE sql STRICT
${row-text-settings} AS $$
  SELECT format('SELECT twoshape.detach_partition(%1$L), twoshape.match_checks(%1$L, %2$L);',
                table_id, twoshape.list_own_checks(table_id))
    || coalesce((
      SELECT format('ALTER TABLE %s ATTACH PARTITION %s %s', inhparent::regclass, table_id,
                    pg_get_expr(relpartbound, oid))
      FROM pg_class JOIN pg_inherits ON inhrelid = oid WHERE oid = table_id AND relispartition), '')
$$;

CREATE OR REPLACE FUNCTION twoshape.detach_partition(table_id regclass) RETURNS void LANGUAGE sql AS $$
  SELECT twoshape.run_script(format('ALTER TABLE %s DETACH PARTITION %s', inhparent::regclass, table_id))
  FROM pg_class JOIN pg_inherits ON inhrelid = oid WHERE oid = table_id AND relispartition
$$;

-- Adds the checks that the table lacks.
CREATE OR REPLACE FUNCTION twoshape.match_checks(table_id regclass, expected_checks jsonb) RETURNS void
LANGUAGE sql AS $$
  SELECT twoshape.run_script(value) FROM jsonb_each_text(expected_checks)
  WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = table_id AND conname = key)
$$;

-- Frees the bounds and the index names of a table that the stream may still write, before it is dropped.
CREATE OR REPLACE FUNCTION twoshape.retire_partition(table_id regclass) RETURNS void LANGUAGE sql AS $$
  SELECT twoshape.detach_partition(table_id);
  SELECT twoshape.run_script(format('ALTER INDEX %s RENAME TO twoshape_%s', oid::regclass, oid))
  FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = table_id AND relname !~ '^twoshape_';
$$;

-- Numbers a table's indexes by their definitions, which include no name.
CREATE OR REPLACE FUNCTION twoshape.list_index_definitions(table_id oid)
RETURNS TABLE (index_id oid, index_name text, definition text) LANGUAGE sql AS $$
  SELECT oid, relname::text, body || ' ' || row_number() OVER (PARTITION BY body ORDER BY relname COLLATE "C")
  FROM pg_index JOIN pg_class ON oid = indexrelid,
    concat_ws(' ', indisprimary, indisunique, substring(pg_get_indexdef(oid) FROM ' USING .*')) AS body
  WHERE indrelid = table_id AND relname !~ '^twoshape_'
$$;

-- At the primary, returns the script that gives the standby's table old_name the names of table_id and its indexes.
-- With matches_indexes it also gets the same set of indexes. An index that needs more than CREATE INDEX has no script.
CREATE OR REPLACE FUNCTION twoshape.format_rename_script(old_name text, table_id regclass, matches_indexes boolean)
RETURNS text LANGUAGE sql STRICT AS $$
  SELECT format('SELECT twoshape.rename_partition(%L, %L, %L, %L)', old_name, table_id,
    coalesce(jsonb_object_agg(definition, index_name), '{}'),
    CASE WHEN matches_indexes THEN coalesce(jsonb_object_agg(definition, pg_get_indexdef(index_id)) FILTER (
      WHERE indisvalid AND NOT indisreplident AND NOT indisclustered AND obj_description(index_id, 'pg_class') IS NULL
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = index_id AND conrelid = table_id)), '{}') END)
  FROM twoshape.list_index_definitions(table_id) JOIN pg_index ON indexrelid = index_id
$$;

-- index_names has the new names by definition. Temporary names prevent a collision between two of the steps.
CREATE OR REPLACE FUNCTION twoshape.set_table_names(table_id regclass, new_name text, index_names jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  name_parts constant text[] := parse_ident(new_name);
  names_by_id constant jsonb := (
    SELECT coalesce(jsonb_object_agg(index_id, coalesce(index_names ->> definition, index_name)), '{}')
    FROM twoshape.list_index_definitions(table_id));
BEGIN
  EXECUTE format('ALTER TABLE %s RENAME TO twoshape_%s', table_id, table_id::oid);
  PERFORM twoshape.run_script(format('ALTER INDEX %s RENAME TO twoshape_moved_%s', key::oid::regclass, key))
  FROM jsonb_each_text(names_by_id);
  EXECUTE format('ALTER TABLE %s SET SCHEMA %I', table_id, name_parts[1]);
  EXECUTE format('ALTER TABLE %s RENAME TO %I', table_id, name_parts[2]);
  PERFORM twoshape.run_script(format('ALTER INDEX %s RENAME TO %I', key::oid::regclass, value))
  FROM jsonb_each_text(names_by_id);
END $$;

-- An id of its own makes the driver replace the table.
CREATE OR REPLACE FUNCTION twoshape.unpair_table(unpaired_id oid) RETURNS void LANGUAGE sql AS $$
  UPDATE twoshape.followed_tables
  SET former_shared_id = coalesce(former_shared_id, shared_id), shared_id = gen_random_uuid()
  WHERE table_id = unpaired_id
$$;

-- See PartitionRenamer. Unless index_scripts is NULL, a table that cannot get the primary's indexes is replaced.
CREATE OR REPLACE FUNCTION twoshape.rename_partition(
  old_name text, new_name text, index_names jsonb, index_scripts jsonb
) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  renamed_id constant oid := old_name::regclass;
  dropped_ids oid[];
  missing_definitions text[];
BEGIN
  SELECT array_agg(index_id) FILTER (WHERE key IS NULL), array_agg(key) FILTER (WHERE definition IS NULL)
  INTO dropped_ids, missing_definitions
  FROM twoshape.list_index_definitions(renamed_id) FULL JOIN jsonb_each_text(index_names) ON key = definition
  WHERE index_scripts IS NOT NULL;
  IF NOT index_scripts ?& missing_definitions
    OR EXISTS (SELECT FROM pg_index WHERE indexrelid = ANY (dropped_ids) AND indisreplident) THEN
    PERFORM twoshape.unpair_table(renamed_id);
    RETURN;
  END IF;
  BEGIN
    PERFORM twoshape.run_script('DROP INDEX ' || id::regclass) FROM unnest(dropped_ids) AS id;
    PERFORM twoshape.set_table_names(renamed_id, new_name, index_names);
    PERFORM twoshape.run_script(index_scripts ->> definition) FROM unnest(missing_definitions) AS definition;
    UPDATE twoshape.followed_tables SET former_name = old_name WHERE table_id = renamed_id;
  EXCEPTION WHEN dependent_objects_still_exist OR integrity_constraint_violation OR data_exception THEN
    -- A constraint needs a dropped index, or a new one does not fit the rows that later writes will change.
    PERFORM twoshape.unpair_table(renamed_id);
  END;
END $$;

-- Unless is_confirmed, each renamed table gets its former name again, and is replaced.
CREATE OR REPLACE FUNCTION twoshape.finish_renames(is_confirmed boolean) RETURNS void LANGUAGE sql AS $$
  SELECT twoshape.set_table_names(table_id, former_name, '{}'), twoshape.unpair_table(table_id)
  FROM twoshape.followed_tables JOIN pg_class ON oid = table_id WHERE former_name IS NOT NULL AND NOT is_confirmed;
  UPDATE twoshape.followed_tables SET former_name = NULL WHERE former_name IS NOT NULL;
$$;

-- Precedes the drop of the standby's table. If the primary still has that table, a promotion before the end of its
-- next copy would lose every row. primary_ids is the result of read_followed_tables().
CREATE OR REPLACE FUNCTION twoshape.retain_rows(dropped_id regclass, primary_ids jsonb) RETURNS void
LANGUAGE plpgsql STRICT ${row-text-settings} AS $$
DECLARE
  original record;
BEGIN
  DELETE FROM twoshape.retained_rows AS retained USING twoshape.control
  WHERE retained.copy_id = control.copy_id AND shared_id NOT IN (SELECT value::uuid FROM jsonb_each_text(primary_ids));
  FOR original IN
    SELECT key AS name, value::uuid AS id FROM jsonb_each_text(primary_ids), twoshape.followed_tables
      JOIN pg_subscription_rel ON srrelid = table_id AND srsubstate = 'r'
    WHERE table_id = dropped_id AND value::uuid = coalesce(former_shared_id, shared_id)
  LOOP
    EXECUTE format('INSERT INTO twoshape.retained_rows SELECT (SELECT copy_id FROM twoshape.control), $1, $2, (t.*)::text
                    FROM ONLY %s AS t', dropped_id) USING original.id, original.name;
  END LOOP;
END $$;

-- For the operator, after a promotion. Inserts the rows of retain_rows() as the stream would, and returns their number.
-- A row that the table has already stays unchanged.
CREATE OR REPLACE FUNCTION twoshape.restore_rows(retained_name text, OUT row_count bigint)
LANGUAGE plpgsql ${row-text-settings} AS $$
DECLARE
  caller_role constant text := current_setting('session_replication_role');
BEGIN
  PERFORM twoshape.try_setting('session_replication_role', 'replica');
  EXECUTE format(
    'WITH restored AS (DELETE FROM twoshape.retained_rows WHERE table_name = $1 RETURNING row_text::%1$s AS value)
     INSERT INTO %1$s (%2$s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM (SELECT (value).* FROM restored) AS t %3$s',
    retained_name::regclass,
    (SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute
     WHERE attrelid = retained_name::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = ''),
    -- ON CONFLICT refuses a deferrable constraint.
    (SELECT 'ON CONFLICT DO NOTHING' FROM pg_index WHERE indrelid = retained_name::regclass HAVING bool_and(indimmediate)))
  USING retained_name;
  GET DIAGNOSTICS row_count = ROW_COUNT;
  PERFORM twoshape.try_setting('session_replication_role', caller_role);
END $$;
