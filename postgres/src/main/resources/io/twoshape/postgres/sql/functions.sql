-- The functions that compiled plans call. No error quotes a value.

CREATE OR REPLACE FUNCTION twoshape.require_value(value anyelement) RETURNS anyelement LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  IF value IS NULL THEN
    RAISE 'the plan requires a value that is null or malformed' USING ERRCODE = 'null_value_not_allowed';
  END IF;
  RETURN value;
END $$;

CREATE OR REPLACE FUNCTION twoshape.refuse_foreign_key() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'a translated value violates a foreign key' USING ERRCODE = 'foreign_key_violation';
END $$;

-- Returns whether the driver's update of a row needs FOR UPDATE, and so conflicts with the check of a foreign key. It
-- writes the plan's targets, which its transaction names in a setting, and every generated column.
CREATE OR REPLACE FUNCTION twoshape.writes_unique_column(leaf_id oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey[:indnkeyatts - 1])
    WHERE indrelid = leaf_id AND indisunique AND indexprs IS NULL AND indpred IS NULL
      AND (attgenerated = 's' OR attname = ANY (nullif(current_setting('twoshape.target_names', true), '')::name[])));
END $$;

-- Locks and returns those of row_ids that no other transaction has locked or changed. It is a statement of its own, because PostgreSQL 18
-- can crash if it rechecks a changed row in one that prunes partitions at run time.
CREATE OR REPLACE FUNCTION twoshape.lock_rows(leaf_id oid, row_ids tid[]) RETURNS SETOF tid LANGUAGE plpgsql ROWS 1 AS $$
DECLARE
  needs_key_lock constant boolean := twoshape.writes_unique_column(leaf_id);
BEGIN
  -- The update can also wait for the writer of an equal value, and has the locks of its whole batch by then.
  PERFORM set_config('lock_timeout', '50ms', true) WHERE needs_key_lock AND current_setting('lock_timeout') = '0';
  RETURN QUERY EXECUTE format('SELECT ctid FROM %s WHERE tableoid = $1 AND ctid = ANY ($2) FOR %s UPDATE SKIP LOCKED',
    twoshape.get_accessible_table(leaf_id), CASE WHEN NOT needs_key_lock THEN 'NO KEY' END) USING leaf_id, row_ids;
END $$;

-- Tries to lock a row that clients keep locked. If one of them updates it meanwhile, the query returns no row, but
-- keeps the lock on the new version.
CREATE OR REPLACE FUNCTION twoshape.wait_for_row(leaf_id oid, row_id tid) RETURNS void LANGUAGE plpgsql
SET lock_timeout = '50ms' AS $$
BEGIN
  EXECUTE format('SELECT FROM %s WHERE tableoid = $1 AND ctid = $2 FOR %s UPDATE', twoshape.get_accessible_table(leaf_id),
                 CASE WHEN NOT twoshape.writes_unique_column(leaf_id) THEN 'NO KEY' END)
  USING leaf_id, row_id;
EXCEPTION WHEN lock_not_available OR serialization_failure THEN
  RETURN;
END $$;

CREATE OR REPLACE FUNCTION twoshape.has_utf8_form(value text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN convert_to(value, 'UTF8') IS NOT NULL;
EXCEPTION WHEN data_exception THEN
  RETURN false;
END $$;

-- See FetchedText. The planner inlines this function.
CREATE OR REPLACE FUNCTION twoshape.is_fetchable(value text, byte_count_max int) RETURNS boolean LANGUAGE sql STABLE
RETURN CASE WHEN octet_length(value) > byte_count_max THEN false
            WHEN value IS NULL OR getdatabaseencoding() = 'UTF8' OR value COLLATE "C" ~ '^[ -~]*$' THEN true
            ELSE twoshape.has_utf8_form(value) END;

-- Conversion retries the rows of a statement that fails with this state.
CREATE OR REPLACE FUNCTION twoshape.refuse_outdated_key_checks() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'a foreign key was added while the conversion waited for its lock' USING ERRCODE = 'lock_not_available';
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

CREATE OR REPLACE FUNCTION twoshape.measure_common_prefix(first text, second text) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT coalesce(min(index) - 1, length(first)) FROM unnest(string_to_array(first, NULL), string_to_array(second, NULL)) WITH ORDINALITY AS pair (a, b, index)
  WHERE a IS DISTINCT FROM b
$$;

-- PlanOperation.carryEdit for a split at a separator: the fields after an edit inside one of them, or null.
CREATE OR REPLACE FUNCTION twoshape.carry_edit(separator text, fields text[], edited text) RETURNS text[] LANGUAGE plpgsql IMMUTABLE STRICT AS $$
DECLARE
  original text := twoshape.join_parts(separator, VARIADIC fields);
  mark text := coalesce(substring(separator FROM '[^[:space:]](?:.*[^[:space:]])?'), separator);
  carried text[];
  prefix text;
  suffix text;
  value text;
BEGIN
  FOR index IN 1 .. cardinality(fields) LOOP
    prefix := coalesce(twoshape.join_parts(separator, VARIADIC fields[:index - 1]) || separator, '');
    suffix := coalesce(separator || twoshape.join_parts(separator, VARIADIC fields[index + 1:]), '');
    value := substr(edited, length(prefix) + 1, greatest(length(edited) - length(prefix || suffix), 0));
    CONTINUE WHEN prefix || value || suffix <> edited OR value !~ '[^[:space:]]'
      OR cardinality(string_to_array(value, mark)) > greatest(cardinality(string_to_array(fields[index], mark)), 1);
    IF carried IS NOT NULL OR fields[index] IS NULL THEN
      RETURN NULL;
    END IF;
    carried := fields;
    carried[index] := value;
  END LOOP;
  RETURN CASE WHEN carried IS NOT NULL
    AND 2 * (twoshape.measure_common_prefix(original, edited) + twoshape.measure_common_prefix(reverse(original), reverse(edited))) >= greatest(least(length(original), length(edited)), 1)
    AND least(cardinality(string_to_array(edited, separator)), cardinality(fields)) <= greatest(num_nonnulls(VARIADIC fields), cardinality(string_to_array(original, separator)))
  THEN carried END;
END $$;

-- Compares the runs of ASCII letters and of digits, in any order. Most texts differ only in their commas.
CREATE OR REPLACE FUNCTION twoshape.have_same_words(first_text text, second_text text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  IF replace(first_text, ',', '') = second_text THEN
    RETURN true;
  END IF;
  RETURN ARRAY(SELECT word[1] FROM regexp_matches(first_text, '[A-Za-z]+|[0-9]+', 'g') AS word ORDER BY 1)
       = ARRAY(SELECT word[1] FROM regexp_matches(second_text, '[A-Za-z]+|[0-9]+', 'g') AS word ORDER BY 1);
END $$;

-- Fails on a physical replica unless the snapshot sees the present schema of that name. to_regnamespace ignores the snapshot.
CREATE OR REPLACE FUNCTION twoshape.require_later_snapshot(schema_name text) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF pg_is_in_recovery() THEN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_namespace WHERE oid = to_regnamespace(schema_name)) THEN
      RAISE 'the snapshot of this transaction is older than the new shape; retry' USING ERRCODE = 'serialization_failure';
    END IF;
  END IF;
  RETURN true;
END $$;
