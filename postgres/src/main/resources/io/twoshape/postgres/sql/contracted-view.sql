-- The new shape's view from contract until cleanup.

-- A column that has taken a withheld name is left out.
CREATE OR REPLACE FUNCTION twoshape.list_view_columns(table_id regclass)
RETURNS TABLE (number smallint, stored_name name, view_name name) LANGUAGE sql STABLE AS $$
  WITH recorded AS MATERIALIZED (SELECT * FROM twoshape.list_recorded_columns(table_id) WHERE current_name IS NOT NULL)
  SELECT attnum, attname, coalesce(final_name, attname)::name FROM pg_attribute LEFT JOIN recorded ON current_name = attname
  WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped AND is_dropped IS NOT TRUE
    AND (final_name IS NOT NULL OR NOT attname ^@ 'twoshape_' AND NOT EXISTS (SELECT FROM recorded WHERE final_name = attname))
  ORDER BY attnum
$$;

-- A view keeps its table after a rename. These functions ignore the snapshot, and to_regclass needs USAGE on the schema.
CREATE OR REPLACE FUNCTION twoshape.require_table_name(table_id regclass, schema_name text, table_name text) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  named_id regclass := CASE WHEN has_schema_privilege(to_regnamespace(schema_name), 'USAGE') THEN to_regclass(table_name) END;
BEGIN
  IF named_id <> table_id THEN
    IF (pg_identify_object('pg_catalog.pg_class'::regclass, named_id, 0)).type = 'table' THEN
      RAISE 'another table has replaced %, and the view of the new shape still has the rows of %; give that its name back, '
        'or run ''migrate cleanup''', table_name, table_id USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
  END IF;
  RETURN true;
END $$;

-- Returns the call of require_table_name for the name that the table had at contract.
CREATE OR REPLACE FUNCTION twoshape.format_name_check(table_id regclass) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('twoshape.require_table_name(%L, %L, %L)', table_id, quote_ident((parse_ident(name))[1]), name)
  FROM jsonb_extract_path_text(twoshape.read_contract_record(table_id), 'table') AS name
$$;

-- Returns null if the table is not contracted, or its plan had no view.
CREATE OR REPLACE FUNCTION twoshape.find_view_name(table_id regclass) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT format('%I.%I', contract ->> 'view_schema', contract ->> 'view_name')
  FROM twoshape.read_contract_record(table_id) AS contract WHERE NOT contract ->> 'view_schema' ^@ 'twoshape_table_'
$$;

-- Returns the view's name if it is missing, has other columns than the table, or has no name check, as in release 0.4.0.
CREATE OR REPLACE FUNCTION twoshape.find_outdated_view(table_id regclass) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT name FROM twoshape.find_view_name(table_id) AS name
  WHERE ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = to_regclass(name) AND attnum > 0 ORDER BY attnum)
      <> ARRAY(SELECT view_name FROM twoshape.list_view_columns(table_id))
    OR NOT EXISTS (
      SELECT FROM pg_rewrite JOIN pg_depend ON classid = pg_rewrite.tableoid AND objid = pg_rewrite.oid
      WHERE ev_class = to_regclass(quote_ident((parse_ident(name))[1]) || '.twoshape_rows')
        AND refclassid = 'pg_proc'::regclass AND refobjid = 'twoshape.require_table_name'::regproc)
$$;

-- Replaces the view in place, which keeps the objects that depend on it. A view cannot have a default for a column that
-- it hides, so an inner view has the columns that mark an insert. Both check their caller's privileges on the table.
CREATE OR REPLACE FUNCTION twoshape.create_contracted_view(table_id regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  contract jsonb := twoshape.read_contract_record(table_id);
  outer_name text := twoshape.find_view_name(table_id);
  view_schema text := quote_ident(contract ->> 'view_schema');
  inner_name text := view_schema || '.twoshape_rows';
  stored pg_class := (SELECT pg_class FROM pg_class WHERE oid = table_id);
  has_stamp boolean := contract -> 'dropped_names' @> '"twoshape_stamp"';
  view_names name[] := ARRAY(SELECT view_name FROM twoshape.list_view_columns(table_id));
  creation text := format('CREATE OR REPLACE VIEW %s WITH (security_invoker) AS SELECT %s FROM %s', outer_name,
    (SELECT string_agg(quote_ident(name), ', ') FROM unnest(view_names) AS name), inner_name);
BEGIN
  IF outer_name IS NULL THEN
    RETURN;
  END IF;
  EXECUTE format('CREATE SCHEMA IF NOT EXISTS %1$s AUTHORIZATION %2$s; '
                 'GRANT USAGE ON SCHEMA %1$s TO PUBLIC; GRANT CREATE ON SCHEMA %1$s TO CURRENT_USER; '
                 'ALTER VIEW IF EXISTS %3$s RENAME TO twoshape_replaced_rows', view_schema, stored.relowner::regrole, inner_name);
  EXECUTE format('CREATE VIEW %s WITH (security_invoker) AS SELECT %s FROM %s WHERE %s %s', inner_name,
    concat_ws(', ', (SELECT string_agg(format('%I AS %I', stored_name, view_name), ', ' ORDER BY number)
                     FROM twoshape.list_view_columns(table_id)),
              'twoshape_uses_new_shape', CASE WHEN has_stamp THEN 'twoshape_stamp' END),
    table_id, twoshape.format_name_check(table_id),
    CASE WHEN NOT has_schema_privilege('public', stored.relnamespace, 'USAGE')
         THEN format('AND twoshape.require_schema_usage(%L) WITH CHECK OPTION', table_id) END);
  -- An insert evaluates no condition of a view.
  EXECUTE format('ALTER VIEW %s ALTER twoshape_uses_new_shape SET DEFAULT %s', inner_name, twoshape.format_name_check(table_id));
  IF has_stamp THEN
    EXECUTE format('ALTER VIEW %s ALTER twoshape_stamp SET DEFAULT %L', inner_name, 'view');
  END IF;
  PERFORM twoshape.rename_view_columns(to_regclass(outer_name), view_names);
  BEGIN
    EXECUTE creation;
  EXCEPTION WHEN invalid_table_definition THEN
    EXECUTE format('DROP VIEW %s; %s', outer_name, creation);
  END;
  EXECUTE format('DROP VIEW IF EXISTS %s.twoshape_replaced_rows; GRANT SELECT, INSERT, UPDATE, DELETE ON %s, %s TO PUBLIC, CURRENT_USER',
                 view_schema, inner_name, outer_name);
  PERFORM twoshape.revoke_schema_privileges(view_schema::regnamespace, 'CREATE');
END $$;

-- Raises why the new version's statements fail after the owner's DDL.
CREATE OR REPLACE FUNCTION twoshape.check_contracted_table(table_id regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM twoshape.raise_if_present(format(
    'column %I of table %s was renamed or dropped after contract, so its writes can fail; restore that name, or run ''migrate cleanup''',
    recorded_name, table_id))
  FROM twoshape.list_recorded_columns(table_id)
  WHERE twoshape.read_contract_record(table_id) -> 'required_names' @> to_jsonb(recorded_name)
    AND current_name IS DISTINCT FROM recorded_name;
  IF twoshape.find_view_name(table_id) IS NOT NULL THEN
    EXECUTE 'SELECT ' || twoshape.format_name_check(table_id);
  END IF;
END $$;
