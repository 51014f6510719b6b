-- Only its owner can publish an extension's table, so the driver compares and copies it. See ExtensionTableCopier.

-- It is part of the catalog's hash, so a write that the standby lacks stops a seal.
CREATE OR REPLACE FUNCTION twoshape.list_extension_digests() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
  query text;
BEGIN
  FOR query IN SELECT digest_query FROM (${extension-tables}) AS tables WHERE is_readable LOOP
    RETURN QUERY EXECUTE query;
  END LOOP;
END $$;

-- Updates the rows that differ and have an equal primary key. A deletion would run the action of each foreign key, which
-- the standby's fence refuses.
CREATE OR REPLACE FUNCTION twoshape.update_extension_rows(table_id regclass, expected_rows text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  statement text := (
    SELECT format(
      'UPDATE ONLY %1$s AS t SET %2$s FROM unnest($1::%1$s[]) AS e
       WHERE ROW(%3$s)::text = ROW(%4$s)::text AND ROW(t.*)::text <> ROW(e.*)::text',
      table_id, string_agg(format('%1$I = e.%1$I', attname), ', ') FILTER (WHERE is_assigned),
      string_agg(format('t.%I', attname), ', ') FILTER (WHERE is_key),
      string_agg(format('e.%I', attname), ', ') FILTER (WHERE is_key))
    FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum > 0 AND NOT attisdropped,
      coalesce(attnum = ANY (indkey[0:indnkeyatts - 1])) AS is_key,
      coalesce(NOT is_key AND attgenerated = '' AND attidentity <> 'a') AS is_assigned
    WHERE indrelid = table_id AND indisprimary HAVING bool_or(is_assigned));
BEGIN
  IF statement IS NOT NULL THEN
    EXECUTE statement USING expected_rows;
  END IF;
EXCEPTION WHEN integrity_constraint_violation OR insufficient_privilege THEN
  -- The caller replaces the rows, which also works if they have exchanged a unique value.
END $$;

-- Takes the text of each row that the table must have. It writes only those that differ, in one statement, so a
-- foreign key accepts a row that is replaced.
CREATE OR REPLACE FUNCTION twoshape.replace_extension_rows(table_name text, expected_rows text[]) RETURNS void
LANGUAGE plpgsql SET array_nulls = on AS $$
DECLARE
  target record;
BEGIN
  SELECT * INTO STRICT target FROM (${extension-tables}) AS tables WHERE name = table_name;
  IF target.relkind = 'S' THEN
    PERFORM setval(table_name, state[1]::bigint, state[2]::boolean)
    FROM string_to_array(btrim(expected_rows[1], '()'), ',') AS state;
    RETURN;
  END IF;
  PERFORM twoshape.update_extension_rows(table_name::regclass, expected_rows);
  EXECUTE format(
    'WITH expected AS (SELECT text, row_number() OVER (PARTITION BY text) FROM unnest($1) AS text),
     actual AS (
       SELECT t::text AS text, row_number() OVER (PARTITION BY t::text), t.ctid AS row_id FROM ONLY %1$s AS t
       WHERE t.ctid IN (SELECT ctid FROM ONLY %1$s %2$s)),
     deleted AS (
       DELETE FROM ONLY %1$s WHERE ctid IN (SELECT row_id FROM actual WHERE (text, row_number) NOT IN (TABLE expected))
       RETURNING 1)
     INSERT INTO %1$s (%3$s) OVERRIDING SYSTEM VALUE SELECT %3$s FROM unnest(ARRAY(
       SELECT text::%1$s FROM (TABLE expected EXCEPT SELECT text, row_number FROM actual) AS missing))
     WHERE (SELECT count(*) FROM deleted) >= 0',
    table_name, target.condition, (
      SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute
      WHERE attrelid = table_name::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = ''))
  USING expected_rows;
END $$;

-- For the apply worker, whose failure would stop the stream. The catalog gate names a table that still differs.
CREATE OR REPLACE FUNCTION twoshape.try_replacing_rows(table_name text, expected_rows text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM twoshape.replace_extension_rows(table_name, expected_rows);
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'the copy of table % has failed with SQLSTATE %', table_name, SQLSTATE;
END $$;
