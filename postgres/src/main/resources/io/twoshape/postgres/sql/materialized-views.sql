-- The stream carries no refresh, so each site repeats those of the other. See ViewRefresher.

-- A version changes with each refresh: a plain one replaces the file, and a concurrent one writes rows.
-- pg_dump creates a view after those that it reads, so the order of their ids saves repeated refreshes.
CREATE OR REPLACE FUNCTION twoshape.list_materialized_views()
RETURNS TABLE (view_name text, own_version text, followed_version text, primary_since bigint) LANGUAGE sql AS $$
  SELECT name, CASE WHEN NOT relispopulated THEN 'unpopulated' ELSE concat_ws(' ',
      relfilenode, pg_stat_get_tuples_inserted(oid), pg_stat_get_tuples_deleted(oid)) END,
    coalesce(followed_version, ''), coalesce(primary_since, -1)
  FROM twoshape.user_relations JOIN pg_class USING (oid, relkind) LEFT JOIN twoshape.refreshed_views ON view_id = oid
  WHERE relkind = 'm' ORDER BY oid
$$;

-- The view's query gets the server's defaults, as JSON, in place of the driver's settings.
CREATE OR REPLACE FUNCTION twoshape.refresh_view(view_id regclass, other_version text, defaults jsonb) RETURNS void
LANGUAGE plpgsql SET row_security = on SET TimeZone = 'UTC' SET DateStyle = ISO SET IntervalStyle = postgres
SET extra_float_digits = 1 SET bytea_output = hex SET lc_monetary = 'C' SET client_connection_check_interval = 20 AS $$
DECLARE
  -- Reading twoshape.fence would lock it, and so keep a handover from opening the database until the refresh ends.
  has_readers boolean := (SELECT is_serving FROM twoshape.control);
BEGIN
  PERFORM twoshape.disable_event_triggers();
  PERFORM set_config(key, value, true) FROM jsonb_each_text(defaults);
  PERFORM set_config('lock_timeout', lock_timeout_ms::text, true) FROM twoshape.control WHERE has_readers;
  EXECUTE format('REFRESH MATERIALIZED VIEW %s %s %s',
    CASE WHEN has_readers AND other_version <> 'unpopulated' AND EXISTS (
      SELECT FROM pg_index JOIN pg_class ON oid = indrelid
      WHERE oid = view_id AND relispopulated AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL)
    THEN 'CONCURRENTLY' END,
    view_id, CASE WHEN other_version = 'unpopulated' THEN 'WITH NO DATA' END);
  -- The server reports a concurrent refresh late, so a view that reads this one may have been refreshed too early.
  WITH RECURSIVE readers (id) AS (
    SELECT refresh_view.view_id::oid
    UNION
    SELECT ev_class FROM readers JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = id
      JOIN pg_rewrite ON classid = pg_rewrite.tableoid AND objid = pg_rewrite.oid AND ev_type = '1')
  UPDATE twoshape.refreshed_views SET followed_version = '', primary_since = 0 FROM readers
  WHERE refreshed_views.view_id = id AND id <> refresh_view.view_id AND other_version <> 'unpopulated';
END $$;

CREATE OR REPLACE FUNCTION twoshape.record_view_version(id regclass, other_version text, handover_epoch bigint)
RETURNS void LANGUAGE sql AS $$
  INSERT INTO twoshape.refreshed_views VALUES (id, other_version, handover_epoch)
  ON CONFLICT (view_id) DO UPDATE SET followed_version = other_version, primary_since = handover_epoch
$$;
