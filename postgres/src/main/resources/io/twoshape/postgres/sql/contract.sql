-- Functions that end the old shape of a table.

-- Occupies a name with a view that always fails. A free name would lead to a later schema of the search_path, or be created again.
CREATE OR REPLACE FUNCTION twoshape.retire_name(schema_id regnamespace, table_name name, owner_id regrole, shape text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  can_create boolean := has_schema_privilege(owner_id, schema_id, 'CREATE');
BEGIN
  IF NOT can_create THEN
    EXECUTE format('GRANT CREATE ON SCHEMA %s TO %s', schema_id, owner_id);
  END IF;
  EXECUTE format('CREATE VIEW %1$s.%2$I AS SELECT WHERE twoshape.refuse_retired_shape(%3$L); ALTER VIEW %1$s.%2$I OWNER TO %4$s;
                  GRANT SELECT ON %1$s.%2$I TO PUBLIC', schema_id, table_name, shape, owner_id);
  IF NOT can_create THEN
    EXECUTE format('REVOKE CREATE ON SCHEMA %s FROM %s', schema_id, owner_id);
  END IF;
END $$;

-- PostgreSQL has one privilege for indexes and tables. A type keeps a table or sequence of its name from being created, and hides neither.
-- It does hide a table's row type, so it is a domain over that. It would also hide another type and turn a function call into a cast, so such names stay free.
CREATE OR REPLACE FUNCTION twoshape.list_unreserved_names(schema_id regnamespace, former_schema_id regnamespace) RETURNS TABLE (name name, type_id regtype) LANGUAGE sql AS $$
  SELECT name, type_id FROM (
    SELECT DISTINCT ON (name) objects.*, count(*) OVER same_name AS object_count, count(is_reserved) OVER same_name AS relation_count FROM (
      SELECT typname, typnamespace, pg_type.oid, nullif(relkind, 'c') IN ('r', 'p', 'f') AND NOT relispartition, typrelid FROM pg_type LEFT JOIN pg_class ON pg_class.oid = typrelid
      WHERE typnamespace = schema_id OR pg_type.oid NOT IN (SELECT contypid FROM pg_constraint WHERE conname = 'reserved_by_twoshape')
        AND (relkind = 'v' AND relnatts = 0) IS NOT TRUE -- A retired name's table is in another schema.
      UNION ALL
      SELECT relname, relnamespace, 'bigint'::regtype, true, oid FROM pg_class WHERE relkind = 'S' OR relnamespace = schema_id
    ) AS objects (name, namespace_id, type_id, is_reserved, relation_id)
    WHERE namespace_id::regnamespace::text !~ '^(pg_|information_schema$|twoshape)' OR namespace_id = schema_id
    WINDOW same_name AS (PARTITION BY name)
    ORDER BY name, array_position(ARRAY[schema_id, former_schema_id, to_regnamespace('public')], namespace_id::regnamespace)
  ) AS visible
  WHERE is_reserved AND namespace_id <> schema_id
    AND (object_count = 1 OR object_count = relation_count AND namespace_id IN (former_schema_id, to_regnamespace('public')))
    AND NOT EXISTS (SELECT FROM pg_proc WHERE proname = name AND pronamespace::regnamespace::text !~ '^twoshape')
    AND has_schema_privilege(namespace_id, 'USAGE') AND has_type_privilege(type_id, 'USAGE') AND relation_id IN (SELECT oid FROM twoshape.user_relations)
$$;

CREATE OR REPLACE FUNCTION twoshape.refuse_reserved_name() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'a domain with the constraint reserved_by_twoshape has this name; qualify the name, or CALL twoshape.move_table_back for the contracted table';
END $$;

-- A schema has this comment until all its names are reserved.
CREATE OR REPLACE FUNCTION twoshape.format_reservation_mark(former_schema text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT 'twoshape is reserving names for a table from schema ' || former_schema
$$;

-- Each domain takes entries of the server's lock table, so a transaction reserves one batch. The last one grants CREATE. Returns false if nothing was due.
CREATE OR REPLACE FUNCTION twoshape.reserve_names() RETURNS boolean LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  batch_size constant int := 200;
  reserved_count int;
  pending record;
BEGIN
  SELECT oid::regnamespace AS schema_id, nspowner::regrole AS owner_id, to_regnamespace(substr(mark, length(prefix) + 1)) AS former_schema_id INTO pending
  FROM pg_namespace, obj_description(oid, 'pg_namespace') AS mark, twoshape.format_reservation_mark('') AS prefix
  WHERE starts_with(mark, prefix) AND pg_has_role(nspowner, 'USAGE');
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  EXECUTE format('GRANT CREATE ON SCHEMA %s TO %s', pending.schema_id, pending.owner_id);
  -- A cast to a sequence's name is a call of a later function, and must fail.
  PERFORM twoshape.run_script(format('CREATE DOMAIN %1$s.%2$I AS %3$s CONSTRAINT reserved_by_twoshape CHECK (%5$s); ALTER DOMAIN %1$s.%2$I OWNER TO %4$s',
                                    pending.schema_id, name, type_id, pending.owner_id, CASE WHEN type_id <> 'bigint'::regtype THEN 'true' ELSE 'twoshape.refuse_reserved_name()' END))
  FROM (SELECT * FROM twoshape.list_unreserved_names(pending.schema_id, pending.former_schema_id) LIMIT batch_size) AS batch;
  GET DIAGNOSTICS reserved_count = ROW_COUNT;
  IF reserved_count = batch_size THEN
    PERFORM twoshape.revoke_schema_privileges(pending.schema_id, 'CREATE');
  ELSE
    EXECUTE format('COMMENT ON SCHEMA %1$s IS NULL; GRANT CREATE ON SCHEMA %1$s TO %2$s', pending.schema_id, (
      SELECT concat_ws(', ', pending.owner_id, string_agg(DISTINCT relowner::regrole::text, ', ')) FROM pg_class WHERE relnamespace = pending.schema_id));
  END IF;
  RETURN true;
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

-- Undoes move_table, also that of earlier contracts. It commits only between batches of release_names.
-- A table that release 0.2.0 once contracted needs destination_id, because no view records its original schema.
CREATE OR REPLACE PROCEDURE twoshape.move_table_back(table_id regclass, destination_id regnamespace DEFAULT NULL) LANGUAGE plpgsql AS $$
DECLARE
  hint text := twoshape.format_removal_hint(table_id);
  original_id regnamespace := (SELECT schema_id FROM twoshape.list_retired_names(hint) JOIN pg_class ON oid = table_id AND relname = name WHERE is_original);
  shape_ids regnamespace[] := ARRAY(SELECT schema_id FROM twoshape.list_retired_names(hint) WHERE NOT is_original
                                    UNION SELECT relnamespace::regnamespace FROM pg_class WHERE oid = table_id);
  shape_id regnamespace;
  moves text;
BEGIN
  original_id := coalesce(original_id, destination_id);
  IF NOT EXISTS (SELECT FROM twoshape.list_retired_names(hint)) THEN
    RAISE 'no view holds a former name of table %; use ALTER TABLE ... SET SCHEMA', table_id;
  ELSIF EXISTS (SELECT FROM pg_publication WHERE pubname = 'twoshape') THEN
    RAISE 'moving table % would stop replication to the other site; finish the move, and run ''migrate detach'' first', table_id;
  ELSIF original_id IS NULL OR original_id = ANY (shape_ids) THEN
    RAISE 'the schema of table % before its first migration is not recorded; name it, as in CALL twoshape.move_table_back(%, ''public'')', table_id, quote_literal(table_id);
  ELSIF original_id <> destination_id THEN
    RAISE 'table % came from schema %, not %; omit the second argument', table_id, original_id, destination_id;
  END IF;
  FOREACH shape_id IN ARRAY shape_ids LOOP
    WHILE twoshape.release_names(shape_id) > 0 LOOP
      COMMIT;
    END LOOP;
  END LOOP;
  SELECT string_agg(format('ALTER TABLE %s.%I SET SCHEMA %s;', relnamespace::regnamespace, relname, coalesce(schema_id, original_id)), '') INTO moves
  FROM pg_class LEFT JOIN twoshape.list_retired_names(hint) ON name = relname AND is_original
  WHERE oid IN (SELECT twoshape.list_partition_tree(table_id)) AND relnamespace::regnamespace = ANY (shape_ids);
  -- Clients lock the root before its partitions.
  EXECUTE format('LOCK TABLE %s', table_id);
  EXECUTE (SELECT 'DROP VIEW ' || string_agg(view_id::text, ', ') FROM twoshape.list_retired_names(hint));
  EXECUTE moves;
  BEGIN
    EXECUTE 'DROP SCHEMA ' || array_to_string(shape_ids, ', ');
  EXCEPTION WHEN dependent_objects_still_exist THEN
    GET STACKED DIAGNOSTICS hint = PG_EXCEPTION_DETAIL;
    RAISE 'other objects were created in the schema of a shape; move them out with SET SCHEMA, and call this again' USING DETAIL = hint;
  END;
END $$;

-- Moves a table and its partitions to the new shape's schema, which gets the users of the old one.
CREATE OR REPLACE FUNCTION twoshape.move_table(table_id regclass, schema_id regnamespace, retired_shape text, retired_schema name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  moved record;
  former_schema_id regnamespace := (SELECT relnamespace FROM pg_class WHERE oid = table_id);
  former_hint text := twoshape.format_removal_hint(table_id);
  was_moved boolean := EXISTS (SELECT FROM twoshape.list_retired_names(former_hint))
    OR EXISTS (SELECT FROM pg_namespace WHERE oid = former_schema_id AND nspname = retired_schema);
BEGIN
  PERFORM twoshape.revoke_schema_privileges(schema_id, 'USAGE');
  EXECUTE format('GRANT USAGE ON SCHEMA %1$s TO %2$s; GRANT CREATE ON SCHEMA %1$s TO CURRENT_USER', schema_id, (
    SELECT string_agg(CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END || ', ' || relowner::regrole, ', ')
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace, aclexplode(coalesce(nspacl, acldefault('n', nspowner)))
    WHERE pg_class.oid = table_id AND privilege_type = 'USAGE'));
  FOR moved IN SELECT oid, relnamespace, relname, relowner FROM pg_class WHERE oid IN (SELECT twoshape.list_partition_tree(table_id)) ORDER BY oid LOOP
    EXECUTE format('ALTER TABLE %s SET SCHEMA %s', moved.oid::regclass, schema_id);
    PERFORM twoshape.retire_name(moved.relnamespace, moved.relname, moved.relowner, retired_shape);
    EXECUTE format('COMMENT ON VIEW %s.%I IS %L', moved.relnamespace::regnamespace, moved.relname,
                   former_hint || CASE WHEN was_moved AND moved.relnamespace = former_schema_id THEN ', which drops this schema' ELSE '' END);
  END LOOP;
  PERFORM twoshape.run_script(format('COMMENT ON VIEW %s IS %L', view_id, replace(obj_description(view_id, 'pg_class'), former_hint, twoshape.format_removal_hint(table_id))))
  FROM twoshape.list_retired_names(former_hint);
  PERFORM twoshape.revoke_schema_privileges(schema_id, 'CREATE');
  EXECUTE format('COMMENT ON SCHEMA %s IS %L', schema_id, twoshape.format_reservation_mark(former_schema_id::text));
  -- Clients wait for this transaction, so the purge reserves the names of a larger database.
  IF NOT EXISTS (SELECT FROM twoshape.user_relations WHERE relkind IN ('r', 'p', 'f', 'S') OFFSET 50) THEN
    PERFORM twoshape.reserve_names();
  END IF;
END $$;
