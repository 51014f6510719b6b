-- The functions that the row trigger needs for the stamp.

-- With these settings, every session prints a value alike.
CREATE OR REPLACE FUNCTION twoshape.hash_row(value record) RETURNS bigint LANGUAGE plpgsql STABLE PARALLEL SAFE
SET TimeZone = 'UTC' SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 1
SET bytea_output = hex SET lc_monetary = 'C' SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN hashtextextended(value::text COLLATE "C", 0);
END $$;

-- Returns whether an insert into the table or partition gives the column a value without naming it.
CREATE OR REPLACE FUNCTION twoshape.has_default(partition_id regclass, column_name name) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  relation_ids regclass[] := partition_id || ARRAY(SELECT relid FROM pg_partition_ancestors(partition_id));
BEGIN
  IF EXISTS (SELECT FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
             WHERE attname = column_name AND attrelid = ANY (relation_ids) AND (atthasdef OR typdefaultbin IS NOT NULL))
  THEN
    RETURN true;
  END IF;
  PERFORM twoshape.require_current_columns(relation_id) FROM unnest(relation_ids) AS relation_id;
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION twoshape.refuse_outdated_stamp() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'the row has changed since its twoshape_stamp was read; load it again' USING ERRCODE = 'serialization_failure';
END $$;

-- A trigger sees the same row if the insert omits one shape's columns, and if it clears them.
CREATE OR REPLACE FUNCTION twoshape.refuse_partial_copy() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'the insert has the twoshape_stamp of a row, but the values of only one shape; leave out twoshape_stamp'
    USING ERRCODE = 'check_violation';
END $$;

CREATE OR REPLACE FUNCTION twoshape.refuse_new_shape() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'the new shape of this table is read-only below dual-shape' USING ERRCODE = 'object_not_in_prerequisite_state';
END $$;

-- The writable view's check option. It is STABLE so that a read has no condition to test for each row.
CREATE OR REPLACE FUNCTION twoshape.confirm_view_write() RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN pg_catalog.set_config('twoshape.has_unconfirmed_write', 'off', true) = 'off';
END $$;

CREATE OR REPLACE FUNCTION twoshape.has_foreign_key_action(partition_id regclass, column_names name[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
    WHERE conrelid = partition_id AND attname = ANY (column_names)
      AND (confupdtype IN ('c', 'n', 'd') OR confdeltype IN ('n', 'd')));
END $$;

CREATE OR REPLACE FUNCTION twoshape.is_referenced(partition_id regclass, column_names name[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_constraint JOIN pg_attribute ON attrelid = confrelid AND attnum = ANY (confkey)
    WHERE confrelid = partition_id AND attname = ANY (column_names));
END $$;

-- See ForeignKeyGuard. A partitioned table gets no check, because ATTACH PARTITION would then require it.
CREATE OR REPLACE FUNCTION twoshape.guard_foreign_keys(
  table_id regclass, check_name name, column_names name[], condition text, replaces_existing boolean
) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM twoshape.run_script(format('ALTER TABLE %s DROP CONSTRAINT %I', relation, check_name))
  FROM twoshape.list_partition_tree(table_id) AS relation JOIN pg_constraint ON conrelid = relation
  WHERE conname = check_name AND replaces_existing;
  PERFORM twoshape.run_script(
    format('ALTER TABLE %s ADD CONSTRAINT %I CHECK (%s) NOT VALID', relation, check_name, condition))
  FROM twoshape.list_partition_tree(table_id) AS relation JOIN pg_class ON oid = relation
  WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = relation AND conname = check_name)
  AND relkind = 'r' AND EXISTS (
    SELECT FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
    WHERE conrelid = relation AND attname = ANY (column_names) AND ARRAY[confupdtype, confdeltype] && '{c, n, d}');
END $$;

-- Refuses an update of stored columns that has not passed the view.
CREATE OR REPLACE FUNCTION twoshape.refuse_stored_write(partition_id regclass, column_names name[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE 'the update of table % assigns the new shape''s columns %; write them through the view', partition_id,
    array_to_string(column_names, ', ')
    USING ERRCODE = 'check_violation',
      HINT = 'Restart an application that read the table''s columns before the table had twoshape_stamp.';
END $$;

-- A row that changes its partition fires only INSERT triggers afterwards. So a BEFORE UPDATE trigger announces it, with
-- the id of its statement.
CREATE OR REPLACE FUNCTION twoshape.format_statement_id(trigger_depth int) RETURNS text STABLE
RETURN extract(epoch FROM statement_timestamp())::text || ':' || trigger_depth::text;

-- Returns whether the row that was just stored is announced, and removes the announcement.
CREATE OR REPLACE FUNCTION twoshape.take_key_change() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('twoshape.announced_key_change', true) = twoshape.format_statement_id(pg_trigger_depth()) THEN
    RETURN set_config('twoshape.announced_key_change', '', true) = '';
  END IF;
  RETURN false;
END $$;

-- Returns whether a trigger of the function is or was disabled, and if so records that for the table.
CREATE OR REPLACE FUNCTION twoshape.record_bypass(bypassed_table_number int, function_id regproc) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO twoshape.bypassed_tables AS bypassed SELECT bypassed_table_number
  WHERE twoshape.has_altered_trigger(function_id)
    OR EXISTS (SELECT FROM pg_trigger WHERE tgfoid = function_id AND tgenabled <> 'A')
  ON CONFLICT (table_number) DO UPDATE SET bypass_count = bypassed.bypass_count + 1;
  RETURN FOUND;
END $$;
