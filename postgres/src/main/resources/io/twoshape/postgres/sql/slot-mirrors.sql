-- A user's logical slot exists at one site. The other site has a mirror: a slot that retains the same changes.
-- See SlotMirror and SlotMover.

CREATE OR REPLACE FUNCTION twoshape.format_mirror_name(user_slot text) RETURNS name LANGUAGE sql STABLE AS $$
  SELECT format('twoshape_mirror_%s_%s', oid, to_hex(hashtextextended(user_slot COLLATE "C", 0)))::name
  FROM pg_database WHERE datname = current_database()
$$;

-- Changes with each event after which the standby's WAL has other changes than the primary's for some time.
-- A new table arrives as a copy of its rows, and a publication or a partition's parent follows with a delay.
CREATE OR REPLACE FUNCTION twoshape.hash_mirror_inputs() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN concat_ws(' ', twoshape.hash_sources(), (SELECT sum(hashtext(xmin::text)) FROM pg_subscription_rel));
END $$;

-- Changes with this database's publications, its set of tables, and each attach or detach.
CREATE OR REPLACE FUNCTION twoshape.hash_sources() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN concat(twoshape.hash_publications(), '/', (
    SELECT sum(hashtext(concat_ws(' ', oid, pg_inherits.xmin)))
    FROM twoshape.user_relations LEFT JOIN pg_inherits ON inhrelid = oid
    WHERE relkind = 'r' OR relkind = 'p' AND inhrelid IS NOT NULL));
END $$;

-- For a step of the apply worker that writes rows which the primary's slots do not have. The driver replaces these
-- mirrors. If the primary is lost first, one can serve only a consumer that has passed the step.
CREATE OR REPLACE FUNCTION twoshape.invalidate_mirrors() RETURNS void LANGUAGE sql AS $$
  UPDATE twoshape.slot_mirrors SET input_hash = '', required_lsn = greatest(
    required_lsn, (SELECT received_lsn FROM pg_stat_subscription WHERE pid = pg_backend_pid()))
  WHERE end_lsn IS NULL
$$;

-- At the primary, refuses such a step while a user's slot is still at the standby, where it would decode those rows.
CREATE OR REPLACE FUNCTION twoshape.require_moved_slots(table_id regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  user_slot constant name := (
    SELECT name FROM twoshape.slot_mirrors JOIN pg_replication_slots ON slot_name = twoshape.format_mirror_name(name)
    WHERE end_lsn IS NULL ORDER BY name LIMIT 1);
BEGIN
  IF user_slot IS NOT NULL THEN
    RAISE 'the standby may have to write the rows of table % again, and slot % would get those writes there; %',
      table_id, user_slot, format('first run ''migrate move-slot %s'' or, if it is unused, drop it and the primary''s slot %s',
                                  user_slot, twoshape.format_mirror_name(user_slot));
  END IF;
END $$;

CREATE OR REPLACE FUNCTION twoshape.hash_publications() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  ids constant oid[] := ARRAY(SELECT oid FROM pg_publication WHERE pubname NOT IN ('twoshape', 'twoshape_heartbeats'));
BEGIN
  IF ids = '{}' THEN
    RETURN '';
  END IF;
  RETURN (
    SELECT sum(hashtextextended(id::text, 0)) FROM (
      SELECT xmin FROM pg_publication WHERE oid = ANY (ids)
      UNION ALL SELECT xmin FROM pg_publication_rel WHERE prpubid = ANY (ids)
      UNION ALL SELECT xmin FROM pg_publication_namespace WHERE pnpubid = ANY (ids)) AS versions (id));
END $$;

-- If not, the other site follows that change late, so its slot may lack changes that this site's mirror has.
CREATE OR REPLACE FUNCTION twoshape.has_same_sources(input_hash text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN split_part(input_hash, ' ', 1) = twoshape.hash_sources();
END $$;

-- A part of hash_catalog(), so that no slot or publication that the gate has not seen passes a seal.
CREATE OR REPLACE FUNCTION twoshape.describe_consumers() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN concat_ws(' ', twoshape.hash_publications(), (
    SELECT string_agg(concat_ws(' ', slot_name, plugin, wal_status = 'lost'), ' ' ORDER BY slot_name)
    FROM pg_replication_slots
    WHERE database = current_database() AND slot_name !~ '^(twoshape_(?!mirror_)|pg_\d+_sync_)' AND NOT temporary));
END $$;

-- The other site's heartbeat shows that it has every commit of this site up to own_lsn. It then read other_lsn.
-- So a consumer that has confirmed other_lsn there needs nothing before own_lsn here.
CREATE OR REPLACE FUNCTION twoshape.advance_mirror(
  user_slot name, consumer_lsn pg_lsn, has_origin_filter boolean, own_lsn pg_lsn, other_lsn pg_lsn
) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  mirror twoshape.slot_mirrors;
BEGIN
  -- A server's crash moves a slot back to its last saved position.
  UPDATE twoshape.slot_mirrors
  SET confirmed_lsn = greatest(confirmed_lsn, consumer_lsn),
    filters_origin = coalesce(has_origin_filter, filters_origin)
  WHERE name = user_slot AND end_lsn IS NULL RETURNING * INTO mirror;
  IF NOT FOUND OR consumer_lsn < mirror.next_required_lsn OR NOT twoshape.has_same_sources(mirror.input_hash) THEN
    RETURN;
  END IF;
  UPDATE twoshape.slot_mirrors
  SET required_lsn = greatest(required_lsn, next_required_lsn), next_lsn = own_lsn, next_required_lsn = other_lsn
  WHERE name = user_slot;
  PERFORM pg_replication_slot_advance(slot_name, mirror.next_lsn) FROM pg_replication_slots
  WHERE slot_name = twoshape.format_mirror_name(user_slot) AND confirmed_flush_lsn < mirror.next_lsn;
END $$;

-- The stream truncates only partitions, which publish_via_partition_root does not send. So the standby also truncates
-- their partitioned table. It first checks that this deletes no row, and that no copy can be ahead of the stream.
CREATE OR REPLACE FUNCTION twoshape.publish_truncation(table_id regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_publication WHERE pubviaroot AND pubtruncate) AND (
    WITH RECURSIVE edges (source_id, dependent_id) AS (
      SELECT inhparent, inhrelid FROM pg_inherits
      UNION ALL SELECT confrelid, conrelid FROM pg_constraint WHERE contype = 'f'),
    truncated (id) AS (SELECT table_id::oid UNION SELECT dependent_id FROM truncated JOIN edges ON source_id = id)
    SELECT bool_and(pg_relation_size(id) = 0 AND srsubstate IS NOT DISTINCT FROM 'r')
    FROM truncated JOIN pg_class ON oid = id AND relkind <> 'p' LEFT JOIN pg_subscription_rel ON srrelid = id)
  THEN
    EXECUTE format('TRUNCATE %s CASCADE', table_id);
  END IF;
END $$;

-- Drops each mirror but those of kept_slots, also one whose creation was interrupted before its record.
CREATE OR REPLACE FUNCTION twoshape.drop_mirrors(kept_slots text[]) RETURNS void LANGUAGE sql AS $$
  DELETE FROM twoshape.slot_mirrors WHERE name <> ALL (kept_slots);
  SELECT twoshape.drop_slot(slot_name) FROM pg_replication_slots
  WHERE database = current_database() AND slot_name ^@ 'twoshape_mirror_'
    AND slot_name NOT IN (SELECT twoshape.format_mirror_name(name) FROM twoshape.slot_mirrors);
$$;

-- Makes the mirrors outlast the stream, because their consumers can still move to this database.
CREATE OR REPLACE FUNCTION twoshape.retain_mirrors() RETURNS void LANGUAGE sql AS $$
  UPDATE twoshape.slot_mirrors SET end_lsn = pg_current_wal_insert_lsn() WHERE end_lsn IS NULL
$$;

-- Returns the name of a temporary copy of a slot, which read_commits() can consume.
CREATE OR REPLACE FUNCTION twoshape.start_scan(source_slot name) RETURNS name LANGUAGE sql AS $$
  SELECT slot_name FROM pg_copy_logical_replication_slot(
    source_slot, ('twoshape_scan_' || pg_backend_pid())::name, true, 'pgoutput')
$$;

-- Returns the next commits of the stream's tables, or none at last_lsn. A commit from the other site has its end
-- there as origin_lsn. See digest_commits() for the format of the messages.
CREATE OR REPLACE FUNCTION twoshape.read_commits(scan_slot name, last_lsn pg_lsn)
RETURNS TABLE (end_lsn pg_lsn, origin_lsn pg_lsn, is_heartbeat boolean) LANGUAGE sql AS $$
  SELECT max(lsn) FILTER (WHERE kind = 'C'),
    max(regexp_replace(encode(substr(data, 2, 8), 'hex'), '^(.{8})', '\1/')::pg_lsn) FILTER (WHERE kind = 'O'),
    bool_and(substr(data, 2, 4) = oidsend('twoshape.heartbeats'::regclass)) FILTER (WHERE kind IN ('I', 'U', 'D', 'T'))
  FROM pg_logical_slot_get_binary_changes(
      scan_slot, last_lsn, 200000, 'proto_version', '1', 'publication_names', 'twoshape'),
    chr(get_byte(data, 0)) AS kind
  GROUP BY xid ORDER BY 1
$$;

-- Returns the other site's LSN up to which its own commits precede consumer_lsn here, or NULL if that is unknown.
CREATE OR REPLACE FUNCTION twoshape.find_received_lsn(user_slot name, consumer_lsn pg_lsn, OUT received_lsn pg_lsn)
LANGUAGE plpgsql AS $$
DECLARE
  scan_slot constant name := twoshape.start_scan(user_slot);
  last_lsn constant pg_lsn := pg_current_wal_flush_lsn();
  commit_count bigint;
BEGIN
  PERFORM pg_replication_slot_advance(scan_slot, consumer_lsn);
  LOOP
    SELECT count(*), min(origin_lsn) FILTER (WHERE origin_lsn > '0/0') - 1 INTO commit_count, received_lsn
    FROM twoshape.read_commits(scan_slot, last_lsn);
    EXIT WHEN commit_count = 0 OR received_lsn IS NOT NULL;
  END LOOP;
  PERFORM pg_drop_replication_slot(scan_slot);
END $$;

-- Returns the end of the last commit here that a consumer has, together with all earlier ones. The consumer has read
-- the other site up to consumer_lsn. Only the heartbeats have another order at each site.
CREATE OR REPLACE FUNCTION twoshape.translate_lsn(
  user_slot name, consumer_lsn pg_lsn, received_lsn pg_lsn, OUT local_lsn pg_lsn
) LANGUAGE plpgsql AS $$
DECLARE
  scan_slot constant name := twoshape.start_scan(twoshape.format_mirror_name(user_slot));
  last_lsn constant pg_lsn := least(
    pg_current_wal_flush_lsn(), (SELECT end_lsn FROM twoshape.slot_mirrors WHERE name = user_slot));
  entry record;
BEGIN
  SELECT confirmed_flush_lsn INTO local_lsn FROM pg_replication_slots WHERE slot_name = scan_slot;
  <<scan>>
  LOOP
    FOR entry IN SELECT * FROM twoshape.read_commits(scan_slot, last_lsn) LOOP
      CONTINUE WHEN entry.is_heartbeat;
      EXIT scan WHEN NOT coalesce(entry.origin_lsn <= consumer_lsn, entry.end_lsn <= received_lsn, false);
      local_lsn := entry.end_lsn;
    END LOOP;
    EXIT WHEN NOT FOUND;
  END LOOP;
  PERFORM pg_drop_replication_slot(scan_slot);
END $$;
