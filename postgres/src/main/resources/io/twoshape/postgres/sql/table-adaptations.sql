-- Makes tables publishable for the duration of a move, and restores them afterwards. See TableAdaptations.

-- The rows that twoshape.altered_tables lacks, each with the statement that makes its change.
CREATE OR REPLACE FUNCTION twoshape.list_pending_adaptations(selected_id oid DEFAULT NULL)
RETURNS TABLE (table_id oid, table_name text, property text, restoration text, statement text) LANGUAGE sql AS $$
  WITH user_relations AS (
    SELECT * FROM twoshape.user_relations WHERE selected_id IS NULL
    UNION ALL SELECT * FROM twoshape.user_relations WHERE oid = selected_id)
  SELECT table_id, table_name, 'identity', CASE relreplident WHEN 'd' THEN 'DEFAULT' ELSE 'NOTHING' END,
    format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', table_name, coalesce((
      SELECT format('USING INDEX %I', relname) FROM pg_class WHERE oid = index_id), 'FULL'))
  FROM (${row-identities}) AS identities
  WHERE relreplident <> 'f' AND NOT EXISTS (
    SELECT FROM pg_index WHERE indexrelid = index_id AND (indisreplident OR indisprimary AND relreplident = 'd'))
  UNION ALL
  SELECT oid, name, 'persistence', 'UNLOGGED', format('SELECT twoshape.change_persistence(%s, true)', oid)
  FROM user_relations WHERE relkind = 'r' AND relpersistence = 'u'
$$;

CREATE OR REPLACE FUNCTION twoshape.adapt_table(adapted_id oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  pending record;
BEGIN
  FOR pending IN SELECT * FROM twoshape.list_pending_adaptations(adapted_id) LOOP
    INSERT INTO twoshape.altered_tables VALUES (adapted_id, pending.property, pending.restoration)
    ON CONFLICT DO NOTHING;
    PERFORM twoshape.change_table(adapted_id, pending.statement);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION twoshape.restore_table(restored_id oid, restored_property text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  original text;
BEGIN
  SELECT restoration INTO original FROM twoshape.altered_tables JOIN pg_class ON oid = table_id
  WHERE table_id = restored_id AND property = restored_property AND pg_has_role(relowner, 'USAGE');
  IF original IS NULL THEN
    -- The table has been dropped or given away, or was restored together with another.
  ELSIF restored_property = 'identity' THEN
    PERFORM twoshape.change_table(restored_id, format(
      'ALTER TABLE ONLY %s REPLICA IDENTITY %s', restored_id::regclass, original));
  ELSIF restored_property = 'sequence' THEN
    PERFORM set_config('lock_timeout', lock_timeout_ms::text, true) FROM twoshape.control;
    EXECUTE format('ALTER SEQUENCE %s SET LOGGED', restored_id::regclass);
  ELSE
    BEGIN
      PERFORM twoshape.change_table(restored_id, format('SELECT twoshape.change_persistence(%s, false)', restored_id));
    EXCEPTION WHEN invalid_table_definition OR object_not_in_prerequisite_state THEN
      -- A logged table or a user's publication has since been made to reference it, so it must stay logged.
    END;
  END IF;
  DELETE FROM twoshape.altered_tables WHERE table_id = restored_id AND property = restored_property;
END $$;

-- A logged table cannot reference an unlogged one, so the tables that foreign keys connect change together.
CREATE OR REPLACE FUNCTION twoshape.change_persistence(first_id oid, should_log boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  pending_ids oid[] := ARRAY(
    WITH RECURSIVE connected (id) AS (
      SELECT first_id
      UNION
      SELECT pg_class.oid FROM connected JOIN pg_constraint ON contype = 'f' AND id IN (conrelid, confrelid)
        JOIN pg_class ON pg_class.oid IN (conrelid, confrelid) AND relkind = 'r'
      WHERE CASE WHEN should_log THEN relpersistence = 'u' ELSE pg_class.oid IN (
        SELECT table_id FROM twoshape.altered_tables WHERE property = 'persistence') END)
    TABLE connected);
  next_id oid;
  cyclic_ids oid[];
  creations text[];
  creation text;
BEGIN
  EXECUTE (SELECT 'LOCK ' || string_agg('ONLY ' || id::regclass, ', ') FROM unnest(pending_ids) AS id);
  IF should_log THEN
    -- A table's sequences change with it, so those that are logged must become so again.
    INSERT INTO twoshape.altered_tables
    SELECT unnest(pending_ids), 'persistence', 'UNLOGGED'
    UNION ALL
    SELECT oid, 'sequence', 'LOGGED' FROM pg_depend JOIN pg_class ON classid = pg_class.tableoid AND objid = oid
    WHERE refobjid = ANY (pending_ids) AND deptype IN ('a', 'i') AND relkind = 'S' AND relpersistence = 'p'
    ON CONFLICT DO NOTHING;
  END IF;
  WHILE pending_ids <> '{}' LOOP
    -- Only a cycle leaves no table without a foreign key that prevents its change.
    SELECT id, key_ids INTO next_id, cyclic_ids FROM unnest(pending_ids) AS id, LATERAL (
      SELECT ARRAY(
        SELECT oid FROM pg_constraint WHERE contype = 'f' AND conrelid <> confrelid
          AND id = CASE WHEN should_log THEN conrelid ELSE confrelid END AND ARRAY[conrelid, confrelid] <@ pending_ids)
    ) AS keys (key_ids) ORDER BY cardinality(key_ids) LIMIT 1;
    creations := creations || ARRAY(SELECT twoshape.drop_constraints(ARRAY[id]) FROM unnest(cyclic_ids) AS id);
    EXECUTE format('ALTER TABLE ONLY %s SET %s',
                   next_id::regclass, CASE WHEN should_log THEN 'LOGGED' ELSE 'UNLOGGED' END);
    pending_ids := array_remove(pending_ids, next_id);
  END LOOP;
  FOREACH creation IN ARRAY creations LOOP
    BEGIN
      EXECUTE creation;
    EXCEPTION WHEN foreign_key_violation THEN
      -- Some rows were written with the key's triggers disabled. It still checks new ones.
      EXECUTE regexp_replace(creation, '(?=; COMMENT ON CONSTRAINT )', ' NOT VALID');
    END;
  END LOOP;
END $$;
