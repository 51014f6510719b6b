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
  has_default boolean;
  may_be_outdated boolean;
BEGIN
  SELECT bool_or(atthasdef OR typdefaultbin IS NOT NULL), bool_or(pg_attribute.xmax::text <> '0')
  INTO has_default, may_be_outdated
  FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
  WHERE attname = column_name
    AND attrelid = ANY (partition_id || ARRAY(SELECT relid FROM pg_partition_ancestors(partition_id)));
  -- The insert has used the current catalog, and this query the transaction's snapshot.
  IF NOT has_default AND may_be_outdated AND current_setting('transaction_isolation') <> 'read committed' THEN
    RAISE 'the definition of column % may have changed since this transaction began; retry', column_name
      USING ERRCODE = 'serialization_failure';
  END IF;
  RETURN has_default;
END $$;
