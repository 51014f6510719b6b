-- Builds the indexes and constraints of a table's new shape. Until contract, each one's name ends with its suffix.

CREATE OR REPLACE FUNCTION twoshape.get_suffix_pattern() RETURNS text IMMUTABLE RETURN '_twoshape_[0-9a-f]{8}$';

-- The cast shortens the prefix at a character's boundary.
CREATE OR REPLACE FUNCTION twoshape.format_pending_name(prefix text, suffix text) RETURNS name IMMUTABLE
RETURN substr((suffix || prefix)::name, length(suffix) + 1) || suffix;

-- Describes the object 'compiled' of the scratch table. The violation is a condition on row t of table_id.
CREATE OR REPLACE FUNCTION twoshape.describe_object(scratch_id regclass, table_id regclass) RETURNS twoshape.new_objects
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  result twoshape.new_objects;
  rule pg_constraint := (SELECT pg_constraint FROM pg_constraint WHERE conrelid = scratch_id AND contype <> 'n' AND conparentid = 0);
  index pg_index := (SELECT pg_index FROM pg_index WHERE indrelid = scratch_id);
BEGIN
  IF rule.contype NOT IN ('c', 'f', 'u') OR rule.oid IS NULL AND index.indexrelid IS NULL OR index.indisexclusion THEN
    RAISE 'only an index, CHECK, UNIQUE or FOREIGN KEY can be built without blocking writes'
      USING ERRCODE = 'feature_not_supported';
  END IF;
  result.kind := coalesce(rule.contype, 'i');
  result.needs_validation := coalesce(rule.convalidated, true);
  result.constraint_definition := pg_get_constraintdef(rule.oid);
  result.deferral := CASE WHEN rule.condeferred THEN 'INITIALLY DEFERRED' WHEN rule.condeferrable THEN 'DEFERRABLE' END;
  result.is_unique := index.indisunique;
  result.index_definition := substring(pg_get_indexdef(index.indexrelid) FROM ' USING .*');
  IF index.indisunique THEN
    SELECT format('(t.tableoid, t.ctid) IN (SELECT tableoid, ctid FROM ('
                  'SELECT tableoid, ctid, count(*) OVER (PARTITION BY %2$s) FROM %3$s WHERE %1$s AND (%4$L OR '
                  'num_nulls(%2$s) = 0)) AS counted WHERE count > 1)',
                  coalesce(pg_get_expr(index.indpred, scratch_id), 'true'),
                  string_agg(pg_get_indexdef(index.indexrelid, number, false), ', ' ORDER BY number), table_id,
                  index.indnullsnotdistinct)
    INTO result.violation FROM generate_series(1, index.indnkeyatts) AS number;
  ELSIF rule.contype = 'c' AND rule.convalidated THEN
    result.violation := format('NOT (%s)', pg_get_expr(rule.conbin, scratch_id));
  ELSIF rule.contype = 'f' AND rule.convalidated AND has_table_privilege(rule.confrelid, 'SELECT')
    AND NOT row_security_active(rule.confrelid)
  THEN
    SELECT format('num_nulls(%1$s) = 0 AND NOT EXISTS (SELECT FROM %2$s AS parent WHERE (%3$s) = (%1$s))',
                  string_agg(format('t.%I', own.attname), ', '), rule.confrelid::regclass,
                  string_agg(format('parent.%I', parent.attname), ', '))
    INTO result.violation
    FROM unnest(rule.conkey, rule.confkey) AS pair (own_number, parent_number)
      JOIN pg_attribute AS own ON own.attrelid = scratch_id AND own.attnum = own_number
      JOIN pg_attribute AS parent ON parent.attrelid = rule.confrelid AND parent.attnum = parent_number;
  END IF;
  result.violation := result.violation || (
    SELECT CASE WHEN relispartition
      THEN format(' AND t.tableoid IN (SELECT twoshape.list_partition_tree(%L))', table_id) ELSE '' END
    FROM pg_class WHERE oid = table_id);
  RETURN result;
END $$;

-- Returns the definition with the stored names of its columns. PostgreSQL parses it for a scratch table, whose columns
-- are then renamed. Nothing remains, because the block is rolled back. With parent_columns, a foreign key references a
-- second scratch table, which stands for parent_name.
CREATE OR REPLACE FUNCTION twoshape.compile_object(
  table_id regclass, kind text, definition text, column_names text[], column_types text[], stored_names text[],
  parent_name text, parent_columns text
) RETURNS twoshape.new_objects LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms' AS $$
DECLARE
  scratch text := 'twoshape.' || 'scratch_' || pg_backend_pid();
  scratch_parent text := scratch || '_parent';
  result twoshape.new_objects;
BEGIN
  -- An index prints a collation only if its column has another. A plan check precedes the stored new columns.
  EXECUTE (SELECT format('CREATE TABLE %s (%s)', scratch, string_agg(
             format('%I %s %s', name, type, 'COLLATE ' || nullif(attcollation, 0)::regcollation), ', '))
           FROM unnest(column_names, column_types, stored_names) AS columns (name, type, stored)
             LEFT JOIN pg_attribute ON attrelid = table_id AND attname = stored AND atttypid = to_regtype(type));
  PERFORM set_config('search_path', relnamespace::regnamespace || ', public', true) FROM pg_class WHERE oid = table_id;
  IF parent_columns IS NOT NULL THEN
    EXECUTE format('CREATE TABLE %s (%s)', scratch_parent, parent_columns);
    definition := replace(definition, 'twoshape.scratch_parent', scratch_parent);
  END IF;
  EXECUTE CASE kind WHEN 'CONSTRAINT' THEN 'ALTER TABLE ' || scratch || ' ADD '
                    ELSE 'CREATE ' || replace(kind, '_', ' ') || ' ON ' || scratch || ' ' END || definition;
  -- Two columns may swap names.
  EXECUTE (SELECT concat(string_agg(format('ALTER TABLE %s RENAME %I TO twoshape_renamed_%s;', scratch, name, index), ''),
                         string_agg(format('ALTER TABLE %s RENAME twoshape_renamed_%s TO %I;', scratch, index, stored), ''))
           FROM unnest(column_names, stored_names) WITH ORDINALITY AS columns (name, stored, index) WHERE name <> stored);
  result := twoshape.describe_object(scratch::regclass, table_id);
  IF parent_columns IS NOT NULL THEN
    result.constraint_definition := replace(result.constraint_definition, scratch_parent, parent_name);
    result.violation := replace(result.violation, scratch_parent, parent_name);
  END IF;
  RAISE SQLSTATE 'TS100';
EXCEPTION WHEN SQLSTATE 'TS100' THEN
  RETURN result;
END $$;

-- Returns why PostgreSQL rejects the definition, or null. A foreign key needs a short lock of the referenced table.
CREATE OR REPLACE FUNCTION twoshape.find_definition_error(
  table_id regclass, kind text, definition text, column_names text[], column_types text[], stored_names text[],
  parent_name text, parent_columns text
) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  attempt_count_max constant int := 20;
BEGIN
  FOR attempt IN 1 .. attempt_count_max LOOP
    BEGIN
      PERFORM twoshape.compile_object(
        table_id, kind, definition, column_names, column_types, stored_names, parent_name, parent_columns);
      RETURN NULL;
    EXCEPTION
      WHEN data_exception OR feature_not_supported OR invalid_schema_name OR syntax_error_or_access_rule_violation THEN
        RETURN SQLERRM;
      WHEN lock_not_available THEN
        PERFORM pg_sleep(0.1);
    END;
  END LOOP;
  RAISE 'lock timeout on the table that a foreign key references; retry' USING ERRCODE = 'lock_not_available';
END $$;

-- Returns the next statement for one table that stores rows, or for a check. It is null once the object is complete.
CREATE OR REPLACE FUNCTION twoshape.plan_leaf_step(
  leaf_id regclass, name name, object twoshape.new_objects, OUT statement text, OUT locked_id regclass
) LANGUAGE plpgsql AS $$
DECLARE
  index pg_index := (SELECT pg_index FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = leaf_id AND relname = name);
  rule pg_constraint := (SELECT pg_constraint FROM pg_constraint WHERE conrelid = leaf_id AND conname = name);
BEGIN
  IF object.index_definition IS NOT NULL AND index.indexrelid IS NULL THEN
    statement := format('CREATE %s INDEX CONCURRENTLY %I ON %s %s',
                        CASE WHEN object.is_unique THEN 'UNIQUE' END, name, leaf_id, object.index_definition);
  ELSIF NOT index.indisvalid THEN
    statement := 'DROP INDEX CONCURRENTLY ' || index.indexrelid::regclass;
  ELSIF object.kind <> 'i' AND rule.oid IS NULL THEN
    locked_id := leaf_id;
    statement := format('ALTER TABLE %s ADD CONSTRAINT %I ', leaf_id, name) || CASE object.kind
      WHEN 'u' THEN format('UNIQUE USING INDEX %I %s', name, object.deferral)
      ELSE object.constraint_definition || ' NOT VALID' END;
  ELSIF object.needs_validation AND NOT rule.convalidated THEN
    statement := format('ALTER TABLE %s VALIDATE CONSTRAINT %I', leaf_id, name);
  END IF;
END $$;

-- Returns the next statement that builds the object, or null. Only a short one needs the lock of locked_id.
-- A partitioned table's object takes over those of its partitions, so it comes last and scans nothing.
CREATE OR REPLACE FUNCTION twoshape.plan_build_step(
  table_id regclass, object twoshape.new_objects, OUT statement text, OUT locked_id regclass
) LANGUAGE plpgsql AS $$
DECLARE
  relation_id regclass := CASE WHEN object.partition_name IS NULL THEN table_id ELSE to_regclass(object.partition_name) END;
  name name := twoshape.format_pending_name(object.final_name, object.suffix);
BEGIN
  IF object.kind = 'c' OR (SELECT relkind = 'r' FROM pg_class WHERE oid = relation_id) THEN
    SELECT step.* INTO statement, locked_id FROM twoshape.plan_leaf_step(relation_id, name, object) AS step
    WHERE relation_id IS NOT NULL;
  ELSIF relation_id IS NOT NULL AND NOT EXISTS (
    SELECT FROM twoshape.list_new_objects(table_id) AS built WHERE built.suffix = object.suffix AND built.object_name = name
  ) THEN
    SELECT step.* INTO statement, locked_id
    FROM pg_partition_tree(relation_id) JOIN pg_class ON oid = relid, twoshape.plan_leaf_step(relid, twoshape.format_pending_name(
      relname || '_' || object.final_name, '_' || lpad(to_hex(hashtext(relname)), 8, '0') || object.suffix), object) AS step
    WHERE relkind = 'r' AND step.statement IS NOT NULL ORDER BY relname LIMIT 1;
    IF NOT FOUND THEN
      locked_id := relation_id;
      statement := CASE object.kind
        WHEN 'i' THEN format('CREATE %s INDEX %I ON %s %s',
                             CASE WHEN object.is_unique THEN 'UNIQUE' END, name, relation_id, object.index_definition)
        ELSE format('ALTER TABLE %s ADD CONSTRAINT %I %s', relation_id, name, object.constraint_definition) END;
    END IF;
  END IF;
END $$;

-- Lists the objects with a suffix in a table and its partitions. An inherited one belongs to its parent's.
CREATE OR REPLACE FUNCTION twoshape.list_new_objects(table_id regclass) RETURNS TABLE (
  relation_id regclass, object_name name, suffix text, index_id regclass, is_inherited boolean
) LANGUAGE sql AS $$
  SELECT relation, name, substring(name FROM twoshape.get_suffix_pattern()), index_id, is_inherited
  FROM twoshape.list_partition_tree(table_id) AS relation, LATERAL (
    SELECT conname, NULL::oid, conparentid <> 0 FROM pg_constraint
    WHERE conrelid = relation AND NOT (contype = 'c' AND coninhcount > 0)
    UNION ALL
    SELECT relname, oid, relispartition FROM pg_index JOIN pg_class ON oid = indexrelid
    WHERE indrelid = relation AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid AND contype <> 'f')
  ) AS objects (name, index_id, is_inherited)
  WHERE name ~ twoshape.get_suffix_pattern()
$$;

-- A new foreign key, also of another table, depends on the new index that it references.
CREATE OR REPLACE FUNCTION twoshape.drop_new_references(table_id regclass, kept_suffixes text[]) RETURNS void
LANGUAGE sql AS $$
  SELECT twoshape.run_script(format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname))
  FROM pg_constraint JOIN pg_class ON pg_class.oid = conindid
  WHERE confrelid = table_id AND conparentid = 0 AND conname ~ twoshape.get_suffix_pattern()
    AND relname ~ twoshape.get_suffix_pattern()
    AND substring(relname FROM twoshape.get_suffix_pattern()) <> ALL (kept_suffixes)
$$;

-- The caller holds the table's lock.
CREATE OR REPLACE FUNCTION twoshape.drop_new_objects(table_id regclass, kept_suffixes text[]) RETURNS void
LANGUAGE sql AS $$
  SELECT twoshape.run_script(coalesce(string_agg(coalesce(
    'DROP INDEX ' || index_id, format('ALTER TABLE %s DROP CONSTRAINT %I', relation_id, object_name)), ';'), ''))
  FROM twoshape.list_new_objects(table_id) WHERE NOT is_inherited AND suffix <> ALL (kept_suffixes)
$$;

-- Gives an object and its partitions' copies their final names. A name that is taken only loses the word twoshape.
CREATE OR REPLACE FUNCTION twoshape.adopt_new_object(table_id regclass, adopted_suffix text, final_name name, note text)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  built record;
  renaming text;
BEGIN
  FOR built IN SELECT * FROM twoshape.list_new_objects(table_id) WHERE suffix = adopted_suffix LOOP
    IF NOT built.is_inherited THEN
      EXECUTE format('COMMENT ON %s IS %L', coalesce(
        'INDEX ' || built.index_id, format('CONSTRAINT %I ON %s', built.object_name, built.relation_id)), note);
    END IF;
    renaming := coalesce('ALTER INDEX ' || built.index_id || ' RENAME TO ',
                         format('ALTER TABLE %s RENAME CONSTRAINT %I TO ', built.relation_id, built.object_name));
    BEGIN
      EXECUTE renaming || quote_ident(CASE WHEN built.is_inherited
        THEN regexp_replace(built.object_name, '(_[0-9a-f]{8})?' || twoshape.get_suffix_pattern(), '') ELSE final_name END);
    EXCEPTION WHEN duplicate_table OR duplicate_object THEN
      EXECUTE renaming || quote_ident(replace(built.object_name, '_twoshape_', '_'));
    END;
  END LOOP;
END $$;

-- PostgreSQL has named some indexes of partitions after the stored names of their columns.
CREATE OR REPLACE FUNCTION twoshape.rename_partition_indexes(table_id regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stored_prefix constant text := '(?<=_)twoshape_\d+_';
  index pg_class;
BEGIN
  FOR index IN
    SELECT pg_class.* FROM pg_partition_tree(table_id) JOIN pg_index ON indrelid = relid JOIN pg_class ON oid = indexrelid
    WHERE relispartition AND relname ~ stored_prefix
  LOOP
    BEGIN
      EXECUTE format('ALTER INDEX %s RENAME TO %I', index.oid::regclass, regexp_replace(index.relname, stored_prefix, '', 'g'));
    EXCEPTION WHEN duplicate_table OR duplicate_object THEN
      -- The index works under any name.
    END;
  END LOOP;
END $$;

-- The query is a parameter, so that the JDBC driver takes no operator of it for a placeholder.
CREATE OR REPLACE FUNCTION twoshape.query_texts(query text) RETURNS SETOF text LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY EXECUTE query;
END $$;
