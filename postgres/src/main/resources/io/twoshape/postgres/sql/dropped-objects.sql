-- Finds a trigger or an index that was created and dropped between two inspections. At the standby, it may have changed
-- or hidden a row. It leaves no trace but the server's count of deleted catalog rows, which a session has reported by
-- the time it ends. No seal starts while a session that could drop one is open.

-- The drop of an object with a table_id invalidates that table. The conditions are those of list_fingerprints.
CREATE OR REPLACE VIEW twoshape.current_objects (catalog_id, object_id, table_id) AS
SELECT tableoid, oid, CASE WHEN NOT tgisinternal AND tgname !~ 'twoshape_' THEN tgrelid END FROM pg_trigger
UNION ALL
SELECT tableoid, indexrelid, CASE WHEN indisprimary OR indisreplident OR NOT EXISTS (
  SELECT FROM pg_index AS key WHERE key.indrelid = pg_index.indrelid AND key.indisprimary) THEN indrelid END
FROM pg_index WHERE indexrelid >= 16384;

-- Applications create and drop temporary indexes, so those of a site that was the primary do not count.
CREATE OR REPLACE FUNCTION twoshape.has_unseen_drop() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN NOT (SELECT is_open FROM twoshape.fence) AND EXISTS (
    SELECT FROM twoshape.drop_counts AS counts, pg_stat_get_tuples_deleted(catalog_id) AS reported_count
    WHERE (was_standby OR catalog_id = 'pg_trigger'::regclass) AND CASE WHEN reported_count > drop_count
      THEN reported_count > drop_count + twoshape.count_seen_drops(catalog_id) END);
END $$;

CREATE OR REPLACE FUNCTION twoshape.count_seen_drops(selected_catalog_id oid) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT count(*) FROM (SELECT catalog_id, object_id FROM twoshape.seen_objects
                                EXCEPT SELECT catalog_id, object_id FROM twoshape.current_objects) AS dropped
          WHERE catalog_id = selected_catalog_id);
END $$;

-- Invalidates the tables that a dropped object may have changed, and records the objects that exist now.
CREATE OR REPLACE FUNCTION twoshape.check_dropped_objects() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  is_standby CONSTANT boolean := NOT (SELECT is_open FROM twoshape.fence);
  current_reset_time CONSTANT timestamptz := greatest(
    pg_stat_get_bgwriter_stat_reset_time(),
    (SELECT pg_stat_get_db_stat_reset_time(oid) FROM pg_database WHERE datname = current_database()));
  has_unseen_drop boolean;
  changed_table_ids oid[];
BEGIN
  LOCK twoshape.drop_counts IN SHARE ROW EXCLUSIVE MODE;
  -- One statement has one snapshot. The server's count lags behind it, so drop_count may be ahead.
  WITH dropped AS (
    DELETE FROM twoshape.seen_objects
    WHERE (catalog_id, object_id) NOT IN (SELECT catalog_id, object_id FROM twoshape.current_objects) RETURNING *),
  created AS (
    INSERT INTO twoshape.seen_objects SELECT * FROM twoshape.current_objects
    WHERE (catalog_id, object_id) NOT IN (SELECT catalog_id, object_id FROM twoshape.seen_objects)),
  counts AS MATERIALIZED (
    SELECT id, pg_stat_get_tuples_deleted(id) AS reported_count, was_standby OR id = 'pg_trigger'::regclass AS is_used,
      CASE WHEN reset_time = current_reset_time
           THEN drop_count + (SELECT count(*) FROM dropped WHERE catalog_id = id) END AS expected_count
    FROM unnest('{pg_trigger, pg_index}'::regclass[]) AS id LEFT JOIN twoshape.drop_counts ON catalog_id = id),
  recorded AS (
    INSERT INTO twoshape.drop_counts AS previous
    SELECT id, greatest(reported_count, expected_count), current_reset_time, is_standby FROM counts
    ON CONFLICT (catalog_id) DO UPDATE
    SET drop_count = excluded.drop_count, reset_time = excluded.reset_time, was_standby = excluded.was_standby
    WHERE previous.* <> excluded.*)
  SELECT bool_or(is_used AND coalesce(reported_count > expected_count, true)), ARRAY(SELECT table_id FROM dropped)
  INTO has_unseen_drop, changed_table_ids FROM counts;
  PERFORM twoshape.invalidate_verification(table_id) FROM twoshape.verified_tables
  WHERE is_standby AND (has_unseen_drop OR table_id = ANY (changed_table_ids));
END $$;
