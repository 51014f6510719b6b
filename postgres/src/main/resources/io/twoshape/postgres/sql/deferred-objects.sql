-- Removes from the standby what would slow the loading of its rows or fire on them, and adds it again afterwards.
-- The stages are: 1 indexes, 2 the constraints and partitioned indexes that take them over, 3 foreign keys and
-- statistics, 4 triggers. The scripts of one stage run in parallel.

CREATE OR REPLACE FUNCTION twoshape.defer_triggers(table_ids oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  enabled pg_trigger;
BEGIN
  FOR enabled IN
    SELECT * FROM pg_trigger WHERE tgrelid = ANY (table_ids) AND NOT tgisinternal AND tgenabled IN ('O', 'A')
  LOOP
    INSERT INTO twoshape.deferred_scripts VALUES (4, enabled.oid, enabled.tgrelid, format(
      'ALTER TABLE ONLY %s ENABLE %s TRIGGER %I',
      enabled.tgrelid::regclass, CASE enabled.tgenabled WHEN 'A' THEN 'ALWAYS' END, enabled.tgname))
    ON CONFLICT DO NOTHING;
    EXECUTE format('ALTER TABLE ONLY %s DISABLE TRIGGER %I', enabled.tgrelid::regclass, enabled.tgname);
  END LOOP;
END $$;

-- Only a superuser can disable the triggers of a foreign key.
CREATE OR REPLACE FUNCTION twoshape.defer_foreign_keys(referenced_ids oid[]) RETURNS void LANGUAGE sql AS $$
  INSERT INTO twoshape.deferred_scripts
  SELECT 3, oid, conrelid, twoshape.drop_constraints(ARRAY[oid]) FROM pg_constraint
  WHERE contype = 'f' AND conparentid = 0 AND confrelid = ANY (referenced_ids)
$$;

-- Without ONLY, a partitioned index takes over the equal index of each partition.
CREATE OR REPLACE FUNCTION twoshape.format_index(index_id regclass) RETURNS text LANGUAGE sql AS $$
  SELECT format('SET LOCAL default_tablespace = %L; %s; COMMENT ON INDEX %s IS %L;', coalesce(spcname, ''),
    replace(pg_get_indexdef(index_id), format(' %I ON ONLY ', relname), format(' %I ON ', relname)),
    index_id, obj_description(index_id, 'pg_class'))
  FROM pg_class LEFT JOIN pg_tablespace ON pg_tablespace.oid = reltablespace WHERE pg_class.oid = index_id
$$;

-- Lists a table or an index, and its partitions.
CREATE OR REPLACE FUNCTION twoshape.list_partitions(root_id regclass) RETURNS TABLE (id oid, is_leaf boolean, depth int)
LANGUAGE sql AS $$
  SELECT coalesce(relid, root_id), coalesce(isleaf, true), coalesce(level, 0)
  FROM (SELECT) AS one_row LEFT JOIN pg_partition_tree(root_id) ON true
$$;

CREATE OR REPLACE FUNCTION twoshape.defer_index(index_id regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  key pg_constraint := (SELECT pg_constraint FROM pg_constraint WHERE conindid = index_id AND contype <> 'f');
  table_id regclass := (SELECT indrelid FROM pg_index WHERE indexrelid = index_id);
BEGIN
  -- The scripts would not restore these properties, nor a function or rule that depends on the index.
  IF key.contype <> 'u' OR EXISTS (
    SELECT FROM twoshape.list_partitions(index_id) JOIN pg_index ON indexrelid = id
    WHERE indisreplident OR indisclustered OR NOT indisvalid
      OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND attstattarget >= 0)
      OR EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = id AND deptype = 'x')
      OR EXISTS (SELECT FROM pg_depend WHERE deptype = 'n'
                 AND (refclassid, refobjid) IN (('pg_class'::regclass, id), ('pg_constraint'::regclass, key.oid)))
      OR EXISTS (SELECT FROM pg_constraint WHERE conindid = id AND (id <> index_id OR NOT is_leaf))) THEN
    RETURN;
  END IF;
  INSERT INTO twoshape.deferred_scripts
  SELECT 1, id, indrelid, twoshape.format_index(id)
  FROM twoshape.list_partitions(index_id) JOIN pg_index ON indexrelid = id WHERE is_leaf;
  INSERT INTO twoshape.deferred_scripts
  SELECT 2, index_id, table_id, string_agg(twoshape.format_index(id), '' ORDER BY depth DESC)
  FROM twoshape.list_partitions(index_id) WHERE NOT is_leaf HAVING count(*) > 0;
  IF key.oid IS NULL THEN
    EXECUTE 'DROP INDEX ' || index_id;
    RETURN;
  END IF;
  INSERT INTO twoshape.deferred_scripts VALUES (2, index_id, table_id, format(
    'ALTER TABLE %s ADD CONSTRAINT %I UNIQUE USING INDEX %2$I %s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L',
    table_id, key.conname,
    CASE WHEN key.condeferred THEN 'INITIALLY DEFERRED' WHEN key.condeferrable THEN 'DEFERRABLE' END,
    obj_description(key.oid, 'pg_constraint')));
  EXECUTE format('ALTER TABLE %s DROP CONSTRAINT %I', table_id, key.conname);
END $$;

CREATE OR REPLACE FUNCTION twoshape.defer_objects() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  -- A smaller table loads quickly with its indexes, and DDL on them keeps working.
  large_table_bytes constant bigint := pg_size_bytes('1MB');
  table_ids oid[] := ARRAY(SELECT oid FROM twoshape.user_relations WHERE relkind IN ('r', 'p'));
  large_ids oid[] := ARRAY(
    SELECT table_id FROM unnest(table_ids) AS table_id, twoshape.list_partitions(table_id)
      JOIN twoshape.copy_tables ON target_id = id
    GROUP BY table_id HAVING sum(page_count * page_bytes) >= large_table_bytes);
BEGIN
  PERFORM twoshape.defer_triggers(ARRAY(SELECT target_id FROM twoshape.copy_tables));
  PERFORM twoshape.defer_foreign_keys(table_ids);
  PERFORM twoshape.defer_index(unnest(ARRAY(
    SELECT indexrelid FROM pg_index JOIN pg_class ON oid = indexrelid
    WHERE indrelid = ANY (large_ids) AND NOT relispartition)));
  -- An older row may violate such a check. The end of every table's copy restores it.
  INSERT INTO twoshape.suspended_constraints SELECT oid, twoshape.drop_constraints(ARRAY[oid]) FROM pg_constraint
  WHERE conrelid = ANY (large_ids) AND oid IN (${time-dependent-checks});
  INSERT INTO twoshape.deferred_scripts
  SELECT 3, oid, oid, 'ANALYZE ' || name FROM twoshape.user_relations WHERE relkind = 'r';
END $$;

CREATE OR REPLACE FUNCTION twoshape.run_deferred_script(deferred twoshape.deferred_scripts) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  source_ids oid[];
BEGIN
  DELETE FROM twoshape.deferred_scripts WHERE stage = deferred.stage AND object_id = deferred.object_id;
  BEGIN
    EXECUTE deferred.script;
  EXCEPTION
    WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR feature_not_supported THEN
      -- DDL has changed the table, and the catalog gate names what it lacks.
    WHEN data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
      source_ids := ARRAY(
        SELECT source_id FROM twoshape.list_partitions(deferred.table_id) JOIN twoshape.copy_tables ON target_id = id
        WHERE NOT is_delegated);
      IF source_ids = '{}' THEN
        RAISE;
      END IF;
      -- Some rows violate it, such as orphans or those that reference a delegated table. So it is added to the empty
      -- table, which the subscription fills without checking a foreign key.
      PERFORM twoshape.delegate_tables(source_ids);
      EXECUTE deferred.script;
  END;
END $$;

-- Runs the scripts of the first unfinished stage that no other session is running, those of large tables first.
CREATE OR REPLACE PROCEDURE twoshape.run_deferred_stage(copier_term bigint, copier_snapshot text) LANGUAGE plpgsql AS $$
DECLARE
  -- The other sessions have returned by the end of this stage, so this one would run the next alone.
  current_stage constant int := (SELECT min(stage) FROM twoshape.deferred_scripts);
  deferred twoshape.deferred_scripts;
BEGIN
  LOOP
    SELECT deferred_scripts.* INTO deferred
    FROM twoshape.deferred_scripts LEFT JOIN twoshape.copy_tables ON target_id = table_id
    WHERE stage = current_stage
    ORDER BY page_count DESC LIMIT 1 FOR UPDATE OF deferred_scripts SKIP LOCKED;
    EXIT WHEN NOT FOUND;
    PERFORM twoshape.run_deferred_script(deferred);
    PERFORM twoshape.check_copier(copier_term, copier_snapshot);
    SET LOCAL synchronous_commit = off;
    COMMIT;
  END LOOP;
END $$;
