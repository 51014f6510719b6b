-- The driver's parallel copy of the rows that the slot's snapshot shows. See SiteCopier.

-- At the primary: what a copy reads, and how.

-- These built-in types have a binary form that depends on neither the server's version nor its object ids.
CREATE OR REPLACE FUNCTION twoshape.has_portable_binary_form(type_id oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  WITH RECURSIVE parts (id) AS (
    SELECT type_id
    UNION
    SELECT coalesce(nullif(typbasetype, 0), typelem) FROM parts JOIN pg_type ON oid = id
    WHERE typtype = 'd' OR typinput = 'array_in'::regproc)
  SELECT bool_and(typtype IN ('d', 'e') OR typinput = 'array_in'::regproc OR oid = ANY (
    '{bool, int2, int4, int8, float4, float8, numeric, text, varchar, bpchar, bytea, uuid, json, jsonb,
      date, time, timetz, timestamp, timestamptz, interval, inet, cidr, macaddr, bit, varbit}'::regtype[]))
  FROM parts JOIN pg_type ON oid = id
$$;

-- Compression shrinks a value by a factor of 255 at most, so only a large stored value has to be expanded.
CREATE OR REPLACE FUNCTION twoshape.format_value_size(column_name name, type_id regtype) RETURNS text IMMUTABLE
RETURN format(CASE WHEN type_id = ANY ('{text, varchar, bytea}'::regtype[]) THEN 'coalesce(octet_length(%I), 0)'
                   ELSE 'CASE WHEN pg_column_size(%I) > 32768 THEN octet_length(%1$I::text) ELSE 0 END' END,
              column_name);

-- Returns the rows of twoshape.copy_tables. The caller has the copy's snapshot.
CREATE OR REPLACE FUNCTION twoshape.describe_published_tables() RETURNS jsonb LANGUAGE sql AS $$
  SELECT jsonb_agg(jsonb_build_object(
    'source_id', prrelid, 'name', format('%I.%I', nspname, relname), 'filenode', relfilenode,
    'columns', coalesce(names, '{}'), 'column_types', coalesce(types, '{}'),
    -- The binary form of text is in the client's encoding, and a conversion need not be reversible.
    'is_binary', is_binary IS NOT false AND getdatabaseencoding() = 'UTF8',
    'row_size', CASE WHEN pg_relation_size(nullif(reltoastrelid, 0)) > 0 THEN concat('0::bigint', sizes) ELSE '0' END,
    'page_count', page_count, 'page_bytes', coalesce(pg_table_size(prrelid) / greatest(page_count, 1), 0),
    -- Another access method need not have pages.
    'is_delegated', amname <> 'heap'))
  FROM pg_publication JOIN pg_publication_rel ON prpubid = pg_publication.oid JOIN pg_class ON pg_class.oid = prrelid
    JOIN pg_namespace ON pg_namespace.oid = relnamespace JOIN pg_am ON pg_am.oid = relam,
    coalesce(pg_relation_size(prrelid) / current_setting('block_size')::int, 0) AS page_count,
    LATERAL (
      SELECT array_agg(quote_ident(attname) ORDER BY attnum),
        array_agg(format_type(atttypid, atttypmod) ORDER BY attnum),
        bool_and(twoshape.has_portable_binary_form(atttypid)),
        string_agg(' + ' || twoshape.format_value_size(attname, atttypid), '') FILTER (WHERE attlen = -1)
      FROM pg_attribute WHERE attrelid = prrelid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
    ) AS columns (names, types, is_binary, sizes)
  WHERE pubname = 'twoshape' AND prrelid <> 'twoshape.epochs'::regclass
$$;

CREATE OR REPLACE FUNCTION twoshape.is_slot_at(stream_name name, start_lsn pg_lsn) RETURNS boolean LANGUAGE sql AS $$
  SELECT EXISTS (
    SELECT FROM pg_replication_slots WHERE slot_name = stream_name AND confirmed_flush_lsn = start_lsn
      AND wal_status <> 'lost')
$$;

-- Keeps the caller's snapshot importable. The server goes on with this call when its client dies.
-- It returns once the slot is gone or in use, or the driver has been absent for too long.
CREATE OR REPLACE FUNCTION twoshape.hold_snapshot(stream_name name, start_lsn pg_lsn) RETURNS void LANGUAGE plpgsql
SET client_connection_check_interval = 0 AS $$
DECLARE
  driver_timeout constant interval := '10 min';
  last_driver_time timestamptz := clock_timestamp();
BEGIN
  WHILE twoshape.is_slot_at(stream_name, start_lsn) AND clock_timestamp() < last_driver_time + driver_timeout LOOP
    PERFORM pg_sleep(0.5), pg_stat_clear_snapshot();
    IF EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND usename = session_user
               AND application_name ~ '^twoshape .* term ') THEN
      last_driver_time := clock_timestamp();
    END IF;
  END LOOP;
END $$;

-- TRUNCATE and ALTER TABLE hide a table's rows from an older snapshot, and VACUUM FULL moves them to other pages.
CREATE OR REPLACE FUNCTION twoshape.lock_source_table(table_name text, expected_filenode oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('LOCK ONLY %s IN ACCESS SHARE MODE', table_name);
  IF pg_relation_filenode(table_name::regclass) <> expected_filenode THEN
    RAISE 'table % has been rewritten since the snapshot', table_name;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION twoshape.refuse_large_row() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'a row is too large for the memory of a worker' USING ERRCODE = 'program_limit_exceeded';
END $$;

-- Takes rows of twoshape.copy_tables, and returns those whose table or one of whose columns this database lacks.
CREATE OR REPLACE FUNCTION twoshape.select_missing_tables(tables jsonb) RETURNS jsonb LANGUAGE sql AS $$
  SELECT coalesce(jsonb_agg(planned), '[]') FROM jsonb_populate_recordset(NULL::twoshape.copy_tables, tables) AS planned
  WHERE NOT columns <@ ARRAY(SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = to_regclass(name))
$$;

-- Returns whether the slot has a change of one of these tables. The stream describes each table before its first.
CREATE OR REPLACE FUNCTION twoshape.has_pending_change(stream_name name, tables jsonb) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF tables = '[]' THEN
    RETURN false;
  END IF;
  RETURN EXISTS (
    SELECT FROM pg_logical_slot_peek_binary_changes(
      stream_name, NULL, NULL, 'proto_version', '1', 'publication_names', 'twoshape')
    WHERE substr(data, 1, 5) IN (
      SELECT 'R' || oidsend(source_id) FROM jsonb_populate_recordset(NULL::twoshape.copy_tables, tables)));
END $$;

-- At the standby: the progress.

-- Fails its transaction unless the copier's term and snapshot are current, and keeps them so until the commit.
CREATE OR REPLACE FUNCTION twoshape.check_copier(copier_term bigint, copier_snapshot text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM twoshape.control, twoshape.site_copy
  WHERE term = copier_term AND copy_id IS NOT NULL AND snapshot_name = copier_snapshot AND stage = 'loading' FOR SHARE;
  IF NOT FOUND THEN
    RAISE 'the copier of term % and snapshot % is not current', copier_term, copier_snapshot USING ERRCODE = 'TS001';
  END IF;
END $$;

-- A table accepts every change that it once did, as long as it has lost no allowance and gained no restriction.
CREATE OR REPLACE FUNCTION twoshape.describe_accepted_changes(
  table_id regclass, OUT allowances text[], OUT restrictions text[]) LANGUAGE sql AS $$
  WITH RECURSIVE columns AS (SELECT * FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped),
  types (id) AS (
    SELECT atttypid FROM columns
    UNION
    SELECT coalesce(atttypid, nullif(typbasetype, 0), typelem)
    FROM types JOIN pg_type ON oid = id LEFT JOIN pg_attribute ON attrelid = typrelid AND attnum > 0)
  SELECT
    ARRAY(
      SELECT format('column %I %s', attname, format_type(atttypid, atttypmod)) FROM columns
      UNION ALL SELECT format('label %s %L', oid, enumlabel) FROM pg_enum WHERE enumtypid IN (TABLE types)
      UNION ALL SELECT 'identity ' || indkey::text FROM pg_index
        WHERE indexrelid = pg_get_replica_identity_index(table_id)),
    ARRAY(
      SELECT format('not null %I', attname) FROM columns WHERE attnotnull
      UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint
        WHERE contype = 'c' AND conrelid = table_id OR contypid <> 0 AND contypid IN (TABLE types)
      UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index
        WHERE indrelid = table_id AND (indisunique OR indisexclusion))
$$;

-- Returns whether DDL may have made the table refuse a change that has waited in the slot since the snapshot.
CREATE OR REPLACE FUNCTION twoshape.has_stricter_definition(planned twoshape.copy_tables) RETURNS boolean
LANGUAGE sql AS $$
  SELECT NOT (allowances @> planned.allowances AND restrictions <@ planned.restrictions)
  FROM twoshape.describe_accepted_changes(planned.target_id)
$$;

-- Empties the standby, and prepares it for the rows of a new snapshot.
CREATE OR REPLACE FUNCTION twoshape.plan_copy(tables jsonb, snapshot_epochs jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM twoshape.empty_tables(ARRAY(SELECT target_id FROM twoshape.copy_tables));
  DELETE FROM twoshape.copy_tables;
  PERFORM twoshape.run_deferred_script(deferred) FROM (
    SELECT deferred FROM twoshape.deferred_scripts AS deferred ORDER BY stage, object_id) AS ordered;
  -- This runs the scripts of the epochs that are newer than the schema. An epoch's row says that the standby has every
  -- earlier write, so the rows stay only once the copy is complete.
  UPDATE twoshape.site_copy SET epochs = snapshot_epochs;
  PERFORM twoshape.insert_copied_epochs();
  DELETE FROM twoshape.epochs;
  INSERT INTO twoshape.copy_tables
  SELECT source_id, to_regclass(name), name, filenode, columns, column_types, is_binary, row_size, page_count,
    page_bytes, '{}', is_delegated, accepted.*
  FROM jsonb_populate_recordset(NULL::twoshape.copy_tables, tables),
    twoshape.describe_accepted_changes(to_regclass(name)) AS accepted;
  PERFORM twoshape.defer_objects();
END $$;

CREATE OR REPLACE FUNCTION twoshape.insert_copied_epochs() RETURNS void LANGUAGE sql AS $$
  INSERT INTO twoshape.epochs
  SELECT copied.* FROM twoshape.site_copy, jsonb_populate_recordset(NULL::twoshape.epochs, epochs) AS copied
$$;

-- DDL may have changed the table since the plan. Another type could misread a binary value, and a trigger would fire.
CREATE OR REPLACE FUNCTION twoshape.lock_target_table(table_id oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  planned twoshape.copy_tables := (SELECT copy_tables FROM twoshape.copy_tables WHERE source_id = table_id);
BEGIN
  EXECUTE format('LOCK ONLY %s IN ROW EXCLUSIVE MODE', planned.name);
  IF planned.name::regclass IS DISTINCT FROM planned.target_id
    OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = planned.target_id AND tgenabled IN ('O', 'A')
               AND tgfoid <> 'unique_key_recheck'::regproc)
    OR EXISTS (SELECT * FROM unnest(planned.columns, planned.column_types) EXCEPT
               SELECT quote_ident(attname), format_type(atttypid, atttypmod) FROM pg_attribute
               WHERE attrelid = planned.target_id) THEN
    RAISE 'table % has been altered since the snapshot', planned.name;
  END IF;
END $$;

-- Commits together with the rows, so that no page is copied twice, whichever copiers are running.
CREATE OR REPLACE FUNCTION twoshape.record_pages(table_id oid, pages int8range) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE twoshape.copy_tables SET copied_pages = copied_pages + multirange(pages)
  WHERE source_id = table_id AND NOT is_delegated AND NOT copied_pages && pages;
  IF NOT FOUND THEN
    RAISE 'the pages % of table % are not pending', pages, table_id USING ERRCODE = 'TS001';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION twoshape.list_pending_pages(planned twoshape.copy_tables) RETURNS SETOF int8range
LANGUAGE sql AS $$
  SELECT unnest(multirange(int8range(0, planned.page_count)) - planned.copied_pages) WHERE NOT planned.is_delegated
$$;

-- Leaves these tables to the subscription's own copy, which takes a new snapshot for each.
CREATE OR REPLACE FUNCTION twoshape.delegate_tables(source_ids oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM twoshape.empty_tables(ARRAY(SELECT target_id FROM twoshape.copy_tables WHERE source_id = ANY (source_ids)));
  UPDATE twoshape.copy_tables SET is_delegated = true, copied_pages = '{}' WHERE source_id = ANY (source_ids);
END $$;

CREATE OR REPLACE FUNCTION twoshape.empty_tables(table_ids oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  names text := (SELECT string_agg('ONLY ' || oid::regclass, ', ') FROM pg_class WHERE oid = ANY (table_ids));
BEGIN
  IF names IS NOT NULL THEN
    EXECUTE 'LOCK ' || names;
    PERFORM twoshape.defer_triggers(table_ids), twoshape.defer_foreign_keys(ARRAY(
      SELECT coalesce(relid, id::regclass)::oid
      FROM unnest(table_ids) AS id LEFT JOIN pg_partition_ancestors(id) ON true));
    EXECUTE 'TRUNCATE ' || names;
  END IF;
END $$;
