-- Brings back a table that the contract of release 0.2.0 or 0.3.0 has moved to its shape's schema.
-- Release 0.3.0 left a failing view under each former name, and a domain for the name of each other table.

-- The domains call this function.
CREATE OR REPLACE FUNCTION twoshape.refuse_reserved_name() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'a domain with the constraint reserved_by_twoshape has this name; qualify the name, or CALL twoshape.move_table_back for the contracted table';
END $$;

-- DROP SCHEMA ... CASCADE would drop tables too. This drops one batch, and returns how many domains remain.
CREATE OR REPLACE FUNCTION twoshape.release_names(schema_id regnamespace) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  PERFORM twoshape.run_script('DROP DOMAIN ' || contypid::regtype)
  FROM (SELECT contypid FROM pg_constraint WHERE connamespace = schema_id AND conname = 'reserved_by_twoshape' LIMIT 500) AS batch;
  RETURN (SELECT count(*) FROM pg_constraint WHERE connamespace = schema_id AND conname = 'reserved_by_twoshape');
END $$;

-- The comment of the views that hold a contracted table's former names.
CREATE OR REPLACE FUNCTION twoshape.format_removal_hint(table_id regclass) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('once no old version can return, run CALL twoshape.move_table_back(%L)', table_id)
$$;

CREATE OR REPLACE FUNCTION twoshape.list_retired_names(hint text) RETURNS TABLE (view_id regclass, schema_id regnamespace, name name, is_original boolean) LANGUAGE sql AS $$
  SELECT oid::regclass, relnamespace::regnamespace, relname, description = hint FROM pg_class JOIN pg_description ON classoid = pg_class.tableoid AND objoid = oid
  WHERE relkind = 'v' AND relnatts = 0 AND starts_with(description, hint)
$$;

-- Returns the schemas of the table's shapes, which moving it back drops.
CREATE OR REPLACE FUNCTION twoshape.list_shape_schemas(table_id regclass) RETURNS SETOF regnamespace LANGUAGE sql AS $$
  SELECT schema_id FROM twoshape.list_retired_names(twoshape.format_removal_hint(table_id)) WHERE NOT is_original
  UNION
  SELECT relnamespace FROM pg_class WHERE oid = table_id
$$;

-- Returns the schema from which contracts have moved the table, or null. Release 0.2.0 left no view there,
-- so this follows the moves in the epochs' scripts.
CREATE OR REPLACE FUNCTION twoshape.find_original_schema(table_id regclass) RETURNS regnamespace LANGUAGE plpgsql AS $$
DECLARE
  original_id regnamespace := (
    SELECT schema_id FROM twoshape.list_retired_names(twoshape.format_removal_hint(table_id))
    JOIN pg_class ON oid = table_id AND relname = name WHERE is_original);
  quoted_name constant text := '"(?:[^"]|"")+"';
  move_pattern constant text := format(
    $re$(?:ALTER TABLE |move_table\(')(%1$s\.%1$s)(?: SET SCHEMA |'::regclass, ')(%1$s)$re$, quoted_name);
BEGIN
  IF original_id IS NOT NULL OR NOT has_table_privilege('twoshape.epochs', 'SELECT') THEN
    RETURN original_id;
  END IF;
  RETURN (
    WITH RECURSIVE moves (number, source, destination) AS MATERIALIZED (
      SELECT number, parse_ident(names[1]), (parse_ident(names[2]))[1]
      FROM twoshape.epochs, regexp_matches(script, move_pattern, 'g') AS names
      WHERE strpos(script, ' SET SCHEMA ') > 0 OR strpos(script, 'twoshape.move_table(') > 0),
    origins (number, schema_name, table_name) AS (
      SELECT NULL::bigint, nspname::text COLLATE "default", relname::text COLLATE "default"
      FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = table_id
      UNION ALL
      SELECT moves.number, source[1], table_name FROM origins JOIN moves ON destination = schema_name
      WHERE source[2] = table_name AND (moves.number < origins.number) IS NOT FALSE)
    SELECT to_regnamespace(quote_ident(schema_name)) FROM origins WHERE number IS NOT NULL ORDER BY number LIMIT 1);
END $$;

-- Moves the table and its partitions to their original schemas, and drops the schemas of its shapes.
CREATE OR REPLACE FUNCTION twoshape.restore_table_schema(table_id regclass, original_id regnamespace) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  hint text := twoshape.format_removal_hint(table_id);
  shape_ids regnamespace[] := ARRAY(SELECT twoshape.list_shape_schemas(table_id));
  shape_id regnamespace;
  moves text;
  dependents text;
BEGIN
  -- Clients lock the root before its partitions.
  EXECUTE format('LOCK TABLE %s', table_id);
  FOREACH shape_id IN ARRAY shape_ids LOOP
    WHILE twoshape.release_names(shape_id) > 0 LOOP END LOOP;
  END LOOP;
  SELECT string_agg(format('ALTER TABLE %s SET SCHEMA %s;', oid::regclass, coalesce(schema_id, original_id)), '')
  INTO moves
  FROM pg_class LEFT JOIN twoshape.list_retired_names(hint) ON name = relname AND is_original
  WHERE oid IN (SELECT twoshape.list_partition_tree(table_id)) AND relnamespace::regnamespace = ANY (shape_ids);
  PERFORM twoshape.run_script('DROP VIEW ' || view_id) FROM twoshape.list_retired_names(hint);
  EXECUTE moves;
  PERFORM twoshape.run_script(format('DROP TRIGGER twoshape_retired ON %s', tgrelid::regclass)) FROM pg_trigger
  WHERE tgname = 'twoshape_retired' AND tgrelid IN (SELECT twoshape.list_partition_tree(table_id));
  BEGIN
    EXECUTE 'DROP SCHEMA ' || array_to_string(shape_ids, ', ');
  EXCEPTION WHEN dependent_objects_still_exist THEN
    GET STACKED DIAGNOSTICS dependents = PG_EXCEPTION_DETAIL;
    RAISE 'other objects were created in the schema of a shape; move them out with SET SCHEMA' USING DETAIL = dependents;
  END;
END $$;

-- Does in one database what 'migrate cleanup' does in all. table_id is a moved table, or the view of a contracted one.
-- It commits only between batches of release_names.
CREATE OR REPLACE PROCEDURE twoshape.move_table_back(table_id regclass, destination_id regnamespace DEFAULT NULL)
LANGUAGE plpgsql AS $$
DECLARE
  original_id regnamespace;
  shape_id regnamespace;
BEGIN
  SELECT coalesce(twoshape.find_contracted_table(nspname, relname), table_id) INTO table_id
  FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = table_id;
  original_id := twoshape.find_original_schema(table_id);
  IF EXISTS (SELECT FROM pg_publication WHERE pubname = 'twoshape') THEN
    RAISE 'changing table % would stop replication to the other site; run ''migrate cleanup'' instead', table_id;
  ELSIF EXISTS (SELECT FROM pg_class WHERE oid = table_id AND relkind = 'v') THEN
    RAISE '% is not a contracted table or its view', table_id;
  ELSIF original_id <> destination_id THEN
    RAISE 'table % came from schema %, not %; omit the second argument', table_id, original_id, destination_id;
  END IF;
  original_id := nullif(coalesce(original_id, destination_id),
                        (SELECT relnamespace FROM pg_class WHERE oid = table_id));
  IF original_id IS NULL AND (
    twoshape.read_contract_record(table_id) IS NULL
    OR EXISTS (SELECT FROM twoshape.list_retired_names(twoshape.format_removal_hint(table_id))))
  THEN
    RAISE 'no move of table % is recorded; if it has moved, name its original schema, as in '
      'CALL twoshape.move_table_back(%, ''public'')', table_id, quote_literal(table_id);
  END IF;
  FOR shape_id IN SELECT twoshape.list_shape_schemas(table_id) WHERE original_id IS NOT NULL LOOP
    WHILE twoshape.release_names(shape_id) > 0 LOOP
      COMMIT;
    END LOOP;
  END LOOP;
  PERFORM twoshape.clean_up_table(table_id);
  PERFORM twoshape.restore_table_schema(table_id, original_id) WHERE original_id IS NOT NULL;
END $$;
