-- Proves from both sites' WAL that the standby has applied every commit between two heartbeats. See StreamAuditor.

-- An apply worker has one connection, so nothing else can consume the slot between two heartbeats that it applies.
-- Any other pair of heartbeats needs an audit. The seal's heartbeat follows every commit, so no gap passes a cutover.
CREATE OR REPLACE FUNCTION twoshape.stamp_heartbeat() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  update_count bigint;
BEGIN
  NEW.local_xid := pg_current_xact_id()::xid;
  NEW.local_lsn := pg_current_wal_insert_lsn();
  IF NOT twoshape.is_apply_worker() THEN
    NEW.source_xid := NEW.local_xid;
    NEW.source_lsn := NEW.local_lsn;
    RETURN NEW;
  END IF;
  -- ALTER SUBSCRIPTION SKIP does not restart the worker, but the worker then updates pg_subscription.
  update_count := pg_stat_get_tuples_updated('pg_subscription'::regclass)
    + pg_stat_get_xact_tuples_updated('pg_subscription'::regclass);
  IF NEW.primary_since > OLD.primary_since THEN
    -- The sender was the standby until this heartbeat, so it had no commit to send.
    DELETE FROM twoshape.pending_audits;
  -- Each comparison waits for a heartbeat, so none is older than a copy's first heartbeat.
  ELSIF OLD.source_xid IS NOT NULL
    AND current_setting('twoshape.applied_heartbeat', true) IS DISTINCT FROM concat_ws(' ', OLD.source_lsn, update_count)
  THEN
    INSERT INTO twoshape.pending_audits VALUES (
      pg_current_xact_id()::text::bigint, OLD.source_lsn, OLD.local_lsn,
      OLD.source_xid, NEW.source_xid, OLD.local_xid, NEW.local_xid);
  END IF;
  PERFORM set_config('twoshape.applied_heartbeat', concat_ws(' ', NEW.source_lsn, update_count), false);
  RETURN NEW;
END $$;
CREATE OR REPLACE TRIGGER stamp_heartbeat BEFORE UPDATE ON twoshape.heartbeats
FOR EACH ROW WHEN (NEW.number <> OLD.number) EXECUTE FUNCTION twoshape.stamp_heartbeat();
ALTER TABLE twoshape.heartbeats ENABLE ALWAYS TRIGGER stamp_heartbeat;

CREATE OR REPLACE FUNCTION twoshape.has_pending_audit() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM twoshape.pending_audits);
END $$;

CREATE OR REPLACE FUNCTION twoshape.format_audit_slot_name(stream_name text) RETURNS name
IMMUTABLE RETURN stream_name || '_audit';

-- A copy of the stream's slot starts at once, whereas a new slot waits for every open transaction of the server.
-- Without this slot each audit fails, which is safe. So it takes no slot that another shard or a table's copy needs.
CREATE OR REPLACE FUNCTION twoshape.create_audit_slot(stream_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  audit_name constant name := twoshape.format_audit_slot_name(stream_name);
  shard_count bigint;
  other_count bigint;
BEGIN
  PERFORM twoshape.drop_slot(slot_name) FROM pg_replication_slots
  WHERE slot_name = audit_name AND wal_status = 'lost';
  SELECT greatest(count(*) FILTER (WHERE slot_name ~ '^twoshape_.*_[ab]$'),
                  (SELECT count(subname) FROM pg_subscription WHERE subname = 'twoshape')),
    count(*) FILTER (WHERE slot_name !~ '^(twoshape_(?!mirror_)|pg_\d+_sync_)')
  INTO shard_count, other_count FROM pg_replication_slots;
  PERFORM pg_copy_logical_replication_slot(slot_name, audit_name) FROM pg_replication_slots
  WHERE slot_name = stream_name AND wal_status IS DISTINCT FROM 'lost'
    AND 2 * shard_count + other_count < current_setting('max_replication_slots')::int
    AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = audit_name);
END $$;

-- Decoding reads only flushed WAL, and a subscription commits asynchronously. The caller's commit flushes it.
CREATE OR REPLACE FUNCTION twoshape.flush_wal() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL synchronous_commit = local;
  PERFORM pg_logical_emit_message(true, 'twoshape', '');
END $$;

CREATE OR REPLACE FUNCTION twoshape.advance_audit_slot(stream_name text, horizon pg_lsn) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_replication_slot_advance(slot_name, least(horizon, pg_current_wal_flush_lsn())) FROM pg_replication_slots
  WHERE slot_name = twoshape.format_audit_slot_name(stream_name) AND wal_status IS DISTINCT FROM 'lost'
    AND confirmed_flush_lsn < least(horizon, pg_current_wal_flush_lsn());
END $$;

-- At the standby, lists the tables whose changes after the primary's start_lsn the apply worker must have applied.
CREATE OR REPLACE FUNCTION twoshape.list_audited_tables(start_lsn pg_lsn) RETURNS text[] LANGUAGE sql AS $$
  SELECT ARRAY(
    SELECT srrelid::regclass::text FROM pg_subscription_rel
    WHERE srsubstate = 'r' AND coalesce(srsublsn <= start_lsn, true))
$$;

-- Returns the count and the hash of the commits that changed one of table_names, from first_xid to last_xid inclusive.
-- Returns NULL if the slot lacks either of those. A commit is identified by its end LSN and its time at the primary,
-- which the standby's commit record stores as its origin.
-- The pgoutput messages are: 'C', flags (1), LSN (8), end LSN (8), time (8); 'O', LSN (8); 'I', 'U' or 'D', table (4).
CREATE OR REPLACE FUNCTION twoshape.digest_commits(
  stream_name text, first_xid xid, last_xid xid, table_names text[], is_standby boolean
) RETURNS text LANGUAGE plpgsql SET work_mem = '64MB' AS $$
DECLARE
  table_ids constant bytea[] := ARRAY(SELECT oidsend(to_regclass(unnest(table_names))));
BEGIN
  RETURN (
    WITH commits AS MATERIALIZED (
      SELECT xid, max(lsn) FILTER (WHERE kind = 'C') AS lsn,
        CASE WHEN is_standby THEN string_agg(substr(data, 2, 8), '') FILTER (WHERE kind = 'O')
             ELSE string_agg(substr(data, 11, 8), '') FILTER (WHERE kind = 'C') END
          || string_agg(substr(data, 19, 8), '') FILTER (WHERE kind = 'C') AS id
      FROM (
        SELECT lsn, xid, data, chr(get_byte(data, 0)) AS kind FROM pg_logical_slot_peek_binary_changes(
          twoshape.format_audit_slot_name(stream_name), NULL, NULL, 'proto_version', '1', 'binary', 'true',
          'publication_names', 'twoshape', 'origin', CASE WHEN is_standby THEN 'any' ELSE 'none' END)) AS messages
      GROUP BY xid HAVING bool_or(kind = 'T' OR kind IN ('I', 'U', 'D') AND substr(data, 2, 4) = ANY (table_ids)))
    SELECT count(id) || ' ' || sum(hashtextextended(encode(id, 'hex'), 0)) FROM commits
    WHERE lsn BETWEEN (SELECT lsn FROM commits WHERE xid = first_xid) AND (SELECT lsn FROM commits WHERE xid = last_xid));
END $$;

-- Ends the audits up to last_id, and invalidates the verification of each table but proven_tables.
CREATE OR REPLACE FUNCTION twoshape.finish_audits(last_id bigint, proven_tables text[]) RETURNS void
LANGUAGE sql AS $$
  DELETE FROM twoshape.pending_audits WHERE id <= last_id;
  SELECT twoshape.invalidate_verification(oid) FROM twoshape.user_relations
  WHERE relkind = 'r' AND name <> ALL (proven_tables);
$$;
