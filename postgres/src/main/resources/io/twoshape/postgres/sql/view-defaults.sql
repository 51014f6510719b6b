-- Keeps the defaults that the owner has given the view, which a DROP of the view would lose.

CREATE OR REPLACE FUNCTION twoshape.list_view_defaults(view_id regclass) RETURNS TABLE (column_name name, expression text) LANGUAGE sql
SET search_path = pg_catalog, pg_temp SET DateStyle = ISO SET extra_float_digits = 3 AS $$
  WITH defaults AS MATERIALIZED (
    SELECT attname, pg_get_expr(adbin, 0) AS expression FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = view_id)
  SELECT * FROM defaults WHERE NOT starts_with(expression, 'COALESCE(NULL::') AND strpos(expression, 'twoshape.evaluate_default(') = 0
$$;

-- stored_names has the table's column for each of the view's.
CREATE OR REPLACE FUNCTION twoshape.get_stored_number(table_id regclass, stored_names jsonb, column_name text) RETURNS int LANGUAGE sql AS $$
  SELECT attnum FROM pg_attribute WHERE attrelid = table_id AND attname = (stored_names ->> column_name)::name
$$;

-- The record is the comment of one of the table's generated functions, so it ends with the migration.
CREATE OR REPLACE FUNCTION twoshape.format_default_record(view_id regclass, table_id regclass, stored_names jsonb, function_id regproc) RETURNS text LANGUAGE sql AS $$
  SELECT CASE WHEN num_nulls(view_id, function_id) = 0 AND defaults IS DISTINCT FROM obj_description(function_id, 'pg_proc')
              THEN format('COMMENT ON FUNCTION %s IS %L', function_id, defaults) ELSE '' END
  FROM (SELECT jsonb_object_agg(column_name, jsonb_build_object(
          'view', view_id::oid, 'number', twoshape.get_stored_number(table_id, stored_names, column_name), 'expression', expression))::text
        FROM twoshape.list_view_defaults(view_id)) AS record (defaults)
$$;

-- The owner may have dropped a default's function together with the view.
CREATE OR REPLACE FUNCTION twoshape.restore_view_defaults(view_id regclass, table_id regclass, stored_names jsonb, function_id regproc) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  script text;
BEGIN
  FOR script IN SELECT format('ALTER VIEW %s ALTER %I SET DEFAULT %s', view_id, attname, value ->> 'expression')
                FROM jsonb_each(obj_description(function_id, 'pg_proc')::jsonb) JOIN pg_attribute ON attrelid = view_id AND attname = key AND NOT atthasdef
                WHERE (value ->> 'view')::oid <> view_id AND (value ->> 'number')::int = twoshape.get_stored_number(table_id, stored_names, key) LOOP
    BEGIN
      EXECUTE script;
    EXCEPTION WHEN undefined_function OR undefined_table OR undefined_object OR invalid_schema_name OR datatype_mismatch OR insufficient_privilege THEN
      RAISE WARNING 'view % has lost a default: %', view_id, SQLERRM;
    END;
  END LOOP;
END $$;
