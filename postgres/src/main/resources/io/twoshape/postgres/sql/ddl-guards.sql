-- Keeps a statement of `twoshape ddl` from stopping the stream, or from changing the meaning of a row in it.

-- The definitions by which the stream prints or the standby accepts a value of each type, and whose change need not
-- lock the tables with such values. A table counts as its row type.
CREATE OR REPLACE FUNCTION twoshape.list_type_definitions() RETURNS TABLE (type_id oid, definition text)
LANGUAGE sql AS $$
  SELECT enumtypid, oid || ' ' || enumlabel FROM pg_enum
  UNION ALL
  SELECT reltype, concat(nspname, ARRAY(
    SELECT attnum FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped ORDER BY 1))
  FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
  WHERE pg_class.oid >= 16384 AND reltype <> 0 AND relpersistence <> 't'
  UNION ALL
  SELECT oid, ARRAY(SELECT oid FROM pg_constraint WHERE contypid = pg_type.oid ORDER BY 1)::text FROM pg_type
  WHERE oid >= 16384 AND typtype = 'd'
  UNION ALL
  SELECT coalesce(reltype, contypid), pg_proc.oid || ' ' || pg_proc.xmin
  FROM (SELECT tableoid, oid, conrelid, contypid FROM pg_constraint
        UNION ALL
        SELECT pg_attrdef.tableoid, oid, adrelid, 0
        FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE attgenerated <> '')
      AS callers (catalog_id, object_id, table_id, contypid)
    JOIN pg_depend ON classid = catalog_id AND objid = object_id AND refclassid = 'pg_proc'::regclass
    JOIN pg_proc ON pg_proc.oid = refobjid LEFT JOIN pg_class ON pg_class.oid = table_id
$$;

-- The stream prints a row with the definitions at its write, and the standby reads it with those at its commit.
-- So no writer may span the commit of a change of old_definitions, which are rows of list_type_definitions().
CREATE OR REPLACE FUNCTION twoshape.lock_dependent_tables(old_definitions jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  changed_ids constant oid[] := ARRAY(
    SELECT type_id FROM (
      SELECT * FROM jsonb_to_recordset(old_definitions) AS old_rows (type_id oid, definition text)
      EXCEPT SELECT * FROM twoshape.list_type_definitions()) AS changes);
BEGIN
  IF changed_ids = '{}' THEN
    RETURN;
  END IF;
  PERFORM twoshape.run_script(format('LOCK ONLY %s IN SHARE MODE', oid::regclass)) FROM pg_class
  WHERE reltype = ANY (ARRAY(
      WITH RECURSIVE parts (container_id, part_id) AS MATERIALIZED (
        SELECT oid, coalesce(nullif(typbasetype, 0), typelem) FROM pg_type
        UNION ALL SELECT rngtypid, rngsubtype FROM pg_range
        UNION ALL SELECT rngmultitypid, rngtypid FROM pg_range
        UNION ALL SELECT reltype, atttypid FROM pg_class JOIN pg_attribute ON attrelid = oid WHERE atttypid >= 16384),
      types (id) AS (SELECT unnest(changed_ids) UNION SELECT container_id FROM types JOIN parts ON part_id = id)
      TABLE types))
    AND twoshape.is_published(oid) ORDER BY oid;
END $$;

-- Returns the findings that would fail the writes or stop the stream of a published table which this transaction has
-- altered. Unless is_commit, only the tables that the last statement has written count, because a later one may still
-- add a key.
CREATE OR REPLACE FUNCTION twoshape.list_stream_findings(is_commit boolean)
RETURNS TABLE (finding_id text, finding_arguments text[]) LANGUAGE plpgsql
SET role = 'none' SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  ddl_state constant jsonb := nullif(current_setting('twoshape.ddl_state', true), '')::jsonb;
  altered_ids oid[];
BEGIN
  IF ddl_state IS NULL THEN
    RETURN;
  END IF;
  altered_ids := ARRAY(
    SELECT relation FROM pg_locks
    WHERE pid = pg_backend_pid() AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'AccessExclusiveLock')
      AND twoshape.is_published(relation) AND (is_commit OR relation IN (
        SELECT table_id FROM twoshape.list_table_effects(ddl_state) WHERE was_streamed AND written_count > 0)));
  IF altered_ids = '{}' THEN
    RETURN;
  END IF;
  RETURN QUERY
  WITH user_relations AS (SELECT * FROM twoshape.user_relations WHERE oid = ANY (altered_ids)),
  findings (id, arguments) AS ((
${content-blockers}
  ) UNION ALL (WITH no_rows AS (SELECT WHERE false)
${copy-blockers}
  ))
  SELECT * FROM findings
  WHERE id IN ('generated-replica-identity', 'inexact-equality', 'row-security-privilege', 'always-trigger');
END $$;

CREATE OR REPLACE FUNCTION twoshape.is_published_identity(index_id regclass) RETURNS boolean LANGUAGE sql
SET role = 'none' SET search_path = pg_catalog, pg_temp AS $$
  SELECT EXISTS (SELECT FROM pg_index WHERE indexrelid = index_id AND indisreplident AND twoshape.is_published(indrelid))
$$;

-- Lists the open writers of a table that may have spanned DDL by hand, which takes no lock as lock_dependent_tables()
-- does. Only a schema or a type that has changed since the table's publication was created can have such writers.
CREATE OR REPLACE FUNCTION twoshape.list_spanning_writers(table_id regclass) RETURNS TABLE (writer text)
LANGUAGE sql AS $$
  SELECT coalesce(format('transaction %s of process ', virtualtransaction) || pid, 'a prepared transaction')
  FROM pg_locks
  WHERE relation = table_id AND mode = 'RowExclusiveLock' AND granted
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
    AND EXISTS (
      SELECT FROM pg_publication, (
        SELECT pg_namespace.xmin FROM pg_namespace JOIN pg_class ON relnamespace = pg_namespace.oid
        WHERE pg_class.oid = table_id
        UNION ALL
        SELECT id FROM (
          SELECT xmin FROM pg_enum
          UNION ALL
          SELECT pg_attribute.xmin FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE relkind = 'c') AS types (id)
        WHERE EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_id AND atttypid >= 16384)) AS versions (id)
      WHERE pubname = 'twoshape' AND age(id) BETWEEN 0 AND age(pg_publication.xmin))
$$;
