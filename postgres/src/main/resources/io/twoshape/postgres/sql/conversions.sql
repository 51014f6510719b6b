-- Generates the conversions of change_type. Neither a client's settings nor the clock change a translation's result.

CREATE OR REPLACE FUNCTION twoshape.get_element_type(type_id regtype) RETURNS pg_type LANGUAGE sql STABLE AS $$
  SELECT element FROM pg_type AS own JOIN pg_type AS element
    ON element.oid = CASE WHEN own.typcategory = 'A' THEN own.typelem ELSE own.oid END
  WHERE own.oid = twoshape.format_base_type(type_id)::regtype
$$;

-- Returns the SET clauses that a cast between two element types needs. The planner inlines a function without any.
CREATE OR REPLACE FUNCTION twoshape.format_cast_settings(input pg_type, output pg_type, time_zone text)
RETURNS text LANGUAGE sql STABLE AS $$
  SELECT CASE
    WHEN input.oid = output.oid
      OR ARRAY[input.oid, output.oid]::regtype[]
        <@ '{int2, int4, int8, numeric, bool, uuid, json, jsonb, text, varchar, bpchar}'::regtype[]
      OR EXISTS (SELECT FROM pg_cast LEFT JOIN pg_proc ON pg_proc.oid = castfunc
                 WHERE castsource = input.oid AND casttarget = output.oid AND (castmethod = 'b' OR provolatile = 'i'))
    THEN ''
    ELSE format('SET TimeZone = %L SET DateStyle = ISO, MDY SET IntervalStyle = postgres SET extra_float_digits = 1 '
                'SET bytea_output = hex SET xmloption = content SET search_path = pg_catalog, pg_temp ',
                coalesce(time_zone, 'UTC'))
      -- Each change of this setting reads a file, so only the parsing of times has it.
      || CASE WHEN output.typcategory = 'D' AND input.typcategory <> 'D'
              THEN 'SET timezone_abbreviations = ''Default''' ELSE '' END
  END
$$;

-- PostgreSQL calls the output functions of floats, geometric types and bytea immutable, although they read settings.
-- So a function that may print such a value gets fixed ones. The others stay without any, and can be inlined.
CREATE OR REPLACE FUNCTION twoshape.pin_output_settings(function_id regproc) RETURNS void LANGUAGE sql AS $$
  SELECT twoshape.run_script(format('ALTER FUNCTION %s SET extra_float_digits = 1 SET bytea_output = hex', function_id))
  FROM pg_proc AS own, twoshape.get_element_type(prorettype) AS result
  WHERE own.oid = function_id
    AND EXISTS (
      SELECT FROM regexp_matches(prosqlbody::text, ':[a-z]*type (\d+)', 'g') AS ids,
        twoshape.get_element_type(ids[1]::oid) AS used
      WHERE used.typcategory = 'G' OR used.oid = ANY ('{float4, float8, bytea}'::regtype[]))
    AND (result.typcategory = 'S' OR prosqlbody::text ~ '\{COERCEVIAIO ' OR EXISTS (
      SELECT FROM regexp_matches(prosqlbody::text, ':(?:op)?funcid (\d+)', 'g') AS ids
        JOIN pg_proc AS called ON called.oid = ids[1]::oid JOIN pg_language ON pg_language.oid = called.prolang
      WHERE lanname NOT IN ('internal', 'c') AND called.pronamespace <> 'twoshape'::regnamespace))
$$;

-- The input functions of dates and times read the clock for these words.
CREATE OR REPLACE FUNCTION twoshape.get_relative_time_pattern() RETURNS text IMMUTABLE
RETURN '(now|today|tomorrow|yesterday)(?![a-z])';

CREATE OR REPLACE FUNCTION twoshape.require_absolute_time(value text) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE STRICT AS $$
BEGIN
  IF value COLLATE "C" ~* ('(?<![a-z])' || twoshape.get_relative_time_pattern()) THEN
    RAISE 'a converted date or time must not depend on the clock, as ''now'' does'
      USING ERRCODE = 'invalid_datetime_format';
  END IF;
  RETURN true;
END $$;

-- The parser replaces 'now' by the time at which it creates the function, which each phase and site does again.
CREATE OR REPLACE FUNCTION twoshape.require_absolute_literals(function_id regproc, expression text)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  pattern constant text := '''\s*' || twoshape.get_relative_time_pattern();
BEGIN
  IF regexp_count(regexp_replace(expression, '^\s*--.*', '', 'gn'), pattern, 1, 'i')
    > regexp_count(pg_get_function_sqlbody(function_id), pattern, 1, 'i')
  THEN
    RAISE 'an expression has a literal that depends on the time, such as ''now'''
      USING ERRCODE = 'invalid_parameter_value';
  END IF;
END $$;

-- The result has no modifier such as a length. So the assignment to the column refuses what a cast would truncate.
CREATE OR REPLACE FUNCTION twoshape.create_conversion(
  function_name text, input_type regtype, output_type regtype, time_zone text, null_value text
) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET TimeZone = 'UTC' SET DateStyle = ISO, MDY
SET IntervalStyle = postgres AS $$
DECLARE
  zoned_types constant regtype[] := '{timestamptz, timetz, tstzrange, tstzmultirange}';
  input pg_type := twoshape.get_element_type(input_type);
  output pg_type := twoshape.get_element_type(output_type);
  input_base regtype := twoshape.format_base_type(input_type);
  output_base regtype := twoshape.format_base_type(output_type);
  are_arrays boolean := input.oid <> input_base AND output.oid <> output_base;
  are_scalars boolean := input.oid = input_base AND output.oid = output_base;
  settings text := twoshape.format_cast_settings(input, output, time_zone);
  expression text := '$1';
BEGIN
  IF input.oid <> output.oid AND 'money'::regtype IN (input.oid, output.oid) THEN
    RAISE 'the value of money depends on the setting lc_monetary, so it has no generated conversion'
      USING ERRCODE = 'feature_not_supported';
  ELSIF input.oid <> output.oid AND time_zone IS NULL AND ARRAY[input.oid, output.oid]::regtype[] && zoned_types THEN
    RAISE 'a conversion between % and % needs a ''time_zone'', such as UTC', input_type, output_type
      USING ERRCODE = 'invalid_parameter_value';
  ELSIF output.oid = 'timetz'::regtype AND input.oid <> ALL (zoned_types) AND time_zone !~ '^(UTC$|Etc/)' THEN
    RAISE 'the offset of a time in % depends on the current date; use UTC, or a zone such as Etc/GMT-1', time_zone
      USING ERRCODE = 'invalid_parameter_value';
  ELSIF output.typcategory IN ('D', 'R') AND null_value ~* twoshape.get_relative_time_pattern() THEN
    RAISE '''null_value'' must be a constant, and not depend on the time' USING ERRCODE = 'invalid_parameter_value';
  END IF;
  PERFORM set_config('TimeZone', time_zone, true) WHERE time_zone IS NOT NULL;
  IF ARRAY[input_base, output_base] @> '{timestamp, timestamptz}' THEN
    expression := format('$1 AT TIME ZONE %L', time_zone);
    settings := '';
  ELSIF input_base <> output_base THEN
    IF NOT (are_arrays OR are_scalars) THEN
      expression := '$1::text';
      settings := settings || ' SET array_nulls = on';
    ELSIF 'bool'::regtype IN (input.oid, output.oid)
      AND ARRAY[input.oid, output.oid]::regtype[] && '{int2, int8, numeric}'
    THEN
      -- Of the numbers, only integer has casts from and to boolean.
      expression := CASE WHEN are_arrays THEN '$1::int4[]' ELSE '$1::int4' END;
    ELSIF NOT EXISTS (SELECT FROM pg_cast WHERE castsource = input.oid AND casttarget = output.oid) THEN
      expression := CASE WHEN are_arrays THEN '$1::text[]' ELSE '$1::text' END;
    END IF;
    expression := format('CAST(%s AS %s)', expression, format_type(output_base, -1));
    IF output.typcategory IN ('D', 'R') AND input.typcategory NOT IN ('D', 'R') THEN
      expression := format('CASE WHEN twoshape.require_absolute_time($1::text) THEN %s END', expression);
    END IF;
  END IF;
  IF null_value IS NOT NULL THEN
    expression := format('coalesce(%s, %L::%s)', expression, null_value, format_type(output_base, -1));
  END IF;
  EXECUTE format('CREATE FUNCTION %s(%s) RETURNS %s LANGUAGE sql STABLE %s RETURN %s',
                 function_name, input_type, output_type, settings, expression);
END $$;

-- Returns the column's default if ALTER COLUMN TYPE would keep it, and no session's time zone then changes its value.
CREATE OR REPLACE FUNCTION twoshape.find_kept_default(
  table_id regclass, column_name name, new_type regtype, has_time_zone boolean
) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on
SET TimeZone = 'UTC' SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3 AS $$
BEGIN
  RETURN (
    SELECT CASE
      WHEN default_type = new_type OR NOT has_time_zone AND EXISTS (
        SELECT FROM pg_cast WHERE castsource = default_type AND casttarget = new_type AND castcontext <> 'e')
      THEN default_text
      WHEN new_type = 'timestamptz'::regtype THEN twoshape.find_zoned_default(table_id, column_name) END
    FROM twoshape.describe_default(table_id, column_name));
END $$;
