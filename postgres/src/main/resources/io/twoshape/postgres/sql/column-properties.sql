-- Passes the properties of replaced columns on to the columns that replace them.

-- Returns the columns' defaults as a list of arguments, or null if none has one, and whether they are all constant.
CREATE OR REPLACE FUNCTION twoshape.list_default_arguments(
  table_id regclass, column_names name[], OUT arguments text, OUT are_constant boolean
) LANGUAGE sql AS $$
  WITH defaults AS MATERIALIZED (
    SELECT array_position(column_names, attname) AS index, coalesce(adbin, typdefaultbin) AS tree,
      format_type(atttypid, atttypmod) AS type_name
    FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
      LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
    WHERE attrelid = table_id AND attname = ANY (column_names))
  SELECT string_agg(format('(%s)::%s', coalesce(pg_get_expr(tree, 0), 'NULL'), type_name), ', ' ORDER BY index),
    NOT bool_or(tree::text ~ '\{(SQLVALUEFUNCTION|COERCEVIAIO) ' OR EXISTS (
      SELECT FROM regexp_matches(tree::text, ':(?:op)?funcid (\d+)', 'g') AS ids JOIN pg_proc ON oid = ids[1]::oid
      WHERE provolatile <> 'i'))
  FROM defaults HAVING count(tree) > 0
$$;

-- Returns the expression's text after the planner has inlined its functions.
CREATE OR REPLACE FUNCTION twoshape.inline_expression(expression text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  plan json;
BEGIN
  EXECUTE 'EXPLAIN (VERBOSE, FORMAT JSON) SELECT ' || expression INTO plan;
  RETURN plan #>> '{0, Plan, Output, 0}';
END $$;

-- Returns the column's default without its implicit cast, and the type that it then has. Both are null if it has none.
CREATE OR REPLACE FUNCTION twoshape.describe_default(
  table_id regclass, column_name name, OUT default_text text, OUT default_type regtype
) LANGUAGE plpgsql AS $$
BEGIN
  SELECT pg_get_expr(adbin, 0) INTO default_text
  FROM pg_attribute JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
  WHERE attrelid = table_id AND attname = column_name;
  IF FOUND THEN
    default_type := twoshape.get_expression_type(default_text);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION twoshape.get_expression_type(expression text) RETURNS regtype LANGUAGE plpgsql STRICT AS $$
DECLARE
  type_id regtype;
BEGIN
  EXECUTE format('SELECT pg_typeof(CASE WHEN false THEN %s END)', expression) INTO type_id;
  RETURN type_id;
END $$;

-- Returns the timestamptz that the column's default is, or that it converts to the session's time zone. Otherwise null.
CREATE OR REPLACE FUNCTION twoshape.find_zoned_default(table_id regclass, column_name name) RETURNS text LANGUAGE sql AS $$
  SELECT expression FROM twoshape.describe_default(table_id, column_name), coalesce(
    substring(default_text FROM '^\((.*)\)::timestamp(?:\(\d\))? without time zone$'),
    regexp_replace(default_text, '^LOCALTIMESTAMP\M', 'CURRENT_TIMESTAMP')) AS expression
  WHERE twoshape.get_expression_type(expression) = 'timestamptz'::regtype
$$;

-- PostgreSQL converts nextval() or now() to the source's type. If the inlined translation converts it back, this
-- removes both conversions. They would keep the old type's range, or shift the time by the session's time zone.
CREATE OR REPLACE FUNCTION twoshape.remove_round_trip(inlined text, table_id regclass, source_name name)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  default_text text;
  default_type regtype;
  source_type regtype;
  converted_text text;
BEGIN
  SELECT described.*, atttypid INTO default_text, default_type, source_type
  FROM twoshape.describe_default(table_id, source_name) AS described, pg_attribute
  WHERE attrelid = table_id AND attname = source_name;
  IF default_text IS NULL THEN
    RETURN inlined;
  END IF;
  SELECT twoshape.inline_expression(arguments) INTO converted_text
  FROM twoshape.list_default_arguments(table_id, ARRAY[source_name]);
  IF default_type = 'int8'::regtype AND source_type = ANY ('{int2, int4}'::regtype[]) THEN
    -- The text omits an implicit cast at its top level.
    RETURN CASE WHEN inlined = converted_text THEN default_text
                ELSE replace(inlined, format('(%s)::bigint', converted_text), format('(%s)', default_text)) END;
  ELSIF source_type = 'timestamp'::regtype
    AND replace(inlined, converted_text, '') ~ '^(\( AT TIME ZONE ''[^'']*''::text\)|timezone\(''[^'']*''::text, \))$'
  THEN
    RETURN coalesce(twoshape.find_zoned_default(table_id, source_name), inlined);
  END IF;
  RETURN inlined;
END $$;

-- Returns an expression for the result of a translation's function for the defaults of its sources, or null.
-- It is the result itself, or the function's body as the planner inlines it. If that body would evaluate a volatile
-- default twice, it is a call of the function.
CREATE OR REPLACE FUNCTION twoshape.derive_default(table_id regclass, source_names name[], function_id regproc)
RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on
SET TimeZone = 'UTC' SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3 AS $$
DECLARE
  call_text text;
  is_constant boolean;
  source_name name;
  default_text text;
  type_id regtype := (SELECT prorettype FROM pg_proc WHERE oid = function_id);
  result text;
BEGIN
  SELECT function_id || '(' || arguments || ')', are_constant INTO call_text, is_constant
  FROM twoshape.list_default_arguments(table_id, source_names);
  IF call_text IS NULL THEN
    RETURN NULL;
  ELSIF NOT is_constant THEN
    -- A bigint parameter takes nextval() without the range of its column.
    FOR source_name, default_text IN
      SELECT name, described.default_text
      FROM pg_proc, unnest(source_names, proargtypes::oid[]) AS parameters (name, parameter_type),
        twoshape.describe_default(table_id, name) AS described
      WHERE oid = function_id AND parameter_type = 'int8'::regtype AND default_type = 'int8'::regtype
    LOOP
      call_text := replace(call_text, (twoshape.list_default_arguments(table_id, ARRAY[source_name])).arguments, default_text);
    END LOOP;
    result := twoshape.inline_expression(call_text);
    FOREACH source_name IN ARRAY source_names LOOP
      result := twoshape.remove_round_trip(result, table_id, source_name);
    END LOOP;
    RETURN CASE WHEN result ~ 'twoshape_table_\d|(Init|Sub)Plan|^\$\d' THEN call_text ELSE result END;
  END IF;
  EXECUTE format('SELECT %s::text', call_text) INTO result;
  RETURN CASE WHEN type_id = ANY ('{int2, int4, int8, numeric}'::regtype[]) AND result ~ '^[\d.]+$' THEN result
              ELSE quote_literal(result) || '::' || format_type(type_id, -1) END;
EXCEPTION WHEN data_exception OR integrity_constraint_violation OR raise_exception THEN
  -- An old-shape insert of that default fails too.
  RETURN NULL;
END $$;

-- The COALESCE tells this default from the owner's, and keeps PostgreSQL from discarding a null one.
CREATE OR REPLACE FUNCTION twoshape.set_view_default(view_id regclass, column_name name, expression text)
RETURNS void LANGUAGE sql STRICT AS $$
  SELECT twoshape.run_script(format('ALTER VIEW %s ALTER %I SET DEFAULT coalesce(NULL::%s, (%s)::%3$s)',
                                    view_id, attname, format_type(atttypid, -1), expression))
  FROM pg_attribute WHERE attrelid = view_id AND attname = column_name AND NOT atthasdef
$$;

-- Keeps each property that the target already has.
CREATE OR REPLACE FUNCTION twoshape.copy_column_properties(table_id regclass, source_name name, target_name name)
RETURNS void LANGUAGE sql AS $$
  WITH columns AS (
    SELECT relation, format('ALTER TABLE ONLY %s ALTER %I SET ', relation, attname) AS alteration, attname,
      col_description(attrelid, attnum) AS description, nullif(attstattarget, -1) AS statistics_target,
      nullif(attstorage, typstorage) AS storage, nullif(attcompression, '') AS compression, attoptions AS options,
      typstorage <> 'p' AS is_toastable
    FROM twoshape.list_partition_tree(table_id) AS relation JOIN pg_attribute ON attrelid = relation
      JOIN pg_type ON pg_type.oid = atttypid)
  SELECT twoshape.run_script(statement)
  FROM columns AS source JOIN columns AS target USING (relation), LATERAL (VALUES
    (target.description IS NULL,
     format('COMMENT ON COLUMN %s.%I IS ', relation, target_name) || quote_literal(source.description)),
    (target.statistics_target IS NULL, target.alteration || 'STATISTICS ' || source.statistics_target),
    (target.options IS NULL, target.alteration || '(' || array_to_string(source.options, ', ') || ')'),
    (target.is_toastable AND target.storage IS NULL, target.alteration || 'STORAGE ' ||
     CASE source.storage WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' WHEN 'x' THEN 'EXTENDED' END),
    (target.is_toastable AND target.compression IS NULL,
     target.alteration || 'COMPRESSION ' || CASE source.compression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' END)
  ) AS properties (is_missing, statement)
  WHERE source.attname = source_name AND target.attname = target_name AND is_missing AND statement IS NOT NULL
$$;
