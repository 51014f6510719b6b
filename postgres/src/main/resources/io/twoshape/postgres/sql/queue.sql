-- Reads twoshape.queue in the order of its key, so that no poll visits the dead entries that a long snapshot keeps.

-- An entry's id starts with the id of its transaction. Entries of format 2 have a random one.
CREATE OR REPLACE FUNCTION twoshape.get_first_entry_id(transaction_id bigint) RETURNS uuid IMMUTABLE
RETURN rpad(lpad(to_hex(transaction_id), 16, '0'), 32, '0')::uuid;

ALTER TABLE twoshape.queue ALTER id SET DEFAULT
  encode(overlay(uuid_send(gen_random_uuid()) PLACING int8send(pg_current_xact_id()::text::bigint) FROM 1), 'hex')::uuid;

-- Returns some pending entries, and moves the cursor. Each pending entry that is committed now or later has an id from
-- start_id on, or belongs to one of open_ids. STABLE gives all statements one snapshot.
CREATE OR REPLACE FUNCTION twoshape.read_queue(
  entry_attempt bigint, entry_table int, key_names text[], entry_count_max int,
  INOUT start_id uuid, INOUT open_ids bigint[], OUT entry_ids uuid[]
) LANGUAGE plpgsql STABLE SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off
SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  snapshot pg_snapshot := pg_current_snapshot();
  late_ids uuid[];
  next_ids uuid[];
BEGIN
  -- A scan would visit every entry of a running transaction, and see none.
  late_ids := ARRAY(
    SELECT id FROM unnest(open_ids) AS open_id, LATERAL (
      SELECT id FROM twoshape.queue
      WHERE id >= twoshape.get_first_entry_id(open_id) AND id < least(start_id, twoshape.get_first_entry_id(open_id + 1))
        AND attempt = entry_attempt AND failure IS NULL AND jsonb_exists_all(key, key_names)
        AND coalesce(table_number, entry_table) = entry_table
      ORDER BY id LIMIT entry_count_max) AS entries
    WHERE pg_visible_in_snapshot(open_id::text::xid8, snapshot) ORDER BY id LIMIT entry_count_max);
  next_ids := ARRAY(
    SELECT id FROM twoshape.queue
    WHERE id >= start_id AND attempt = entry_attempt AND failure IS NULL AND jsonb_exists_all(key, key_names)
      AND coalesce(table_number, entry_table) = entry_table
    ORDER BY id LIMIT entry_count_max);
  entry_ids := late_ids || next_ids;
  -- The cursor passes an entry only once it is gone, so a batch that fails is read again.
  start_id := least(next_ids[1], twoshape.get_first_entry_id(pg_snapshot_xmax(snapshot)::text::bigint));
  -- The cursor returns to a large transaction. Otherwise each of its batches would visit the earlier ones.
  IF cardinality(late_ids) = entry_count_max THEN
    start_id := late_ids[1];
    late_ids := '{}';
  END IF;
  open_ids := ARRAY(
    SELECT pg_snapshot_xip(snapshot)::text::bigint
    UNION SELECT open_id FROM unnest(open_ids) AS open_id
    WHERE EXISTS (SELECT FROM unnest(late_ids) AS id
                  WHERE id >= twoshape.get_first_entry_id(open_id) AND id < twoshape.get_first_entry_id(open_id + 1)));
END $$;

-- The driver's session cannot receive a key without a UTF-8 form, so it gets a JSON string of the key's escaped bytes.
CREATE OR REPLACE FUNCTION twoshape.escape_key(key jsonb) RETURNS jsonb STABLE
RETURN CASE WHEN getdatabaseencoding() = 'UTF8' OR twoshape.is_fetchable(key::text, NULL) THEN key
            ELSE to_jsonb(encode(convert_to(key::text, getdatabaseencoding()), 'escape')) END;

CREATE OR REPLACE FUNCTION twoshape.unescape_key(key jsonb) RETURNS jsonb STABLE
RETURN CASE jsonb_typeof(key) WHEN 'string' THEN convert_from(decode(key #>> '{}', 'escape'), getdatabaseencoding())::jsonb
                              ELSE key END;
