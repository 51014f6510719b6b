-- The functions that compiled plans call. No error quotes a value.

CREATE OR REPLACE FUNCTION twoshape.require_value(value anyelement) RETURNS anyelement LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  IF value IS NULL THEN
    RAISE 'the plan requires a value that is null or malformed' USING ERRCODE = 'null_value_not_allowed';
  END IF;
  RETURN value;
END $$;

CREATE OR REPLACE FUNCTION twoshape.require_match(value text, pattern text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN twoshape.require_value(CASE WHEN value ~ pattern THEN value END);

-- PostgreSQL orders NaN, and CEL does not.
CREATE OR REPLACE FUNCTION twoshape.refuse_nan(value float8) RETURNS float8 LANGUAGE sql IMMUTABLE STRICT
RETURN twoshape.require_value(nullif(value, 'NaN'));

-- round() takes a half to the even neighbor, and CEL away from zero.
CREATE OR REPLACE FUNCTION twoshape.round_half_away(value float8) RETURNS float8 LANGUAGE sql IMMUTABLE
RETURN trunc(value) + CASE WHEN abs(value - trunc(value)) >= 0.5 THEN sign(value) ELSE 0 END;

CREATE OR REPLACE FUNCTION twoshape.join_parts(separator text, VARIADIC parts text[]) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN CASE WHEN num_nonnulls(VARIADIC parts) > 0 THEN array_to_string(parts, separator) END;
END $$;

CREATE OR REPLACE FUNCTION twoshape.refuse_shape(shape text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RAISE 'shape % is not available before phase dual-shape', shape USING ERRCODE = 'object_not_in_prerequisite_state';
END $$;
