-- What Pacer measures.

-- Samples the durations of the applications' statements for window_ms, in any database of this server. A session shows
-- only its last statement. One that waits for WAL counts in each sample, in place of the requests that queue behind it
-- in a pooler. Each duration includes the wait of a waking process for a core, which the sleep before it measures.
CREATE OR REPLACE FUNCTION twoshape.sample_latency(
  window_ms float8, OUT latencies_ms float8[], OUT lag_ms float8, OUT pool_wait_ms float8
) LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  sleep_time_min CONSTANT interval := '8 ms';
  -- A sample's cost grows with the server's sessions. This limits it to 4% of a core.
  sleep_factor CONSTANT int := 25;
  sample_time timestamptz := clock_timestamp();
  end_time CONSTANT timestamptz := sample_time + window_ms * interval '1 ms';
  sleep_time interval := sleep_time_min;
  cost_min interval;
  sleep_start timestamptz;
  last_sample_time timestamptz;
BEGIN
  latencies_ms := '{}';
  WHILE sample_time < end_time LOOP
    sleep_start := clock_timestamp();
    PERFORM pg_sleep_for(sleep_time);
    last_sample_time := sample_time;
    sample_time := clock_timestamp();
    PERFORM pg_stat_clear_snapshot();
    latencies_ms := latencies_ms || ARRAY(
      SELECT 1000 * date_part('epoch', CASE state WHEN 'active' THEN clock_timestamp() ELSE state_change END
        - query_start + (sample_time - sleep_start - sleep_time))
      FROM pg_stat_get_activity(NULL)
      WHERE backend_type = 'client backend' AND NOT application_name ^@ 'twoshape ' AND query_start IS NOT NULL
        AND (state_change > last_sample_time OR wait_event ILIKE 'wal%' AND query_start > end_time - interval '1 s'));
    cost_min := least(cost_min, clock_timestamp() - sample_time);
    -- pg_sleep rounds up to whole milliseconds.
    sleep_time := greatest(sleep_time_min, date_trunc('milliseconds', sleep_factor * cost_min));
  END LOOP;
  lag_ms := (SELECT 1000 * date_part('epoch', max(replay_lag)) FROM pg_stat_get_wal_senders()
             WHERE state = 'streaming');
  -- A router reports once a second.
  pool_wait_ms := (SELECT max(wait_ms) FROM twoshape.poolers WHERE report_time > end_time - interval '3 s');
END $$;

-- Returns how many more connections the driver can open, and still leave a quarter of each limit to applications.
CREATE OR REPLACE FUNCTION twoshape.count_spare_connections() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN (
    SELECT min(maximum * 3 / 4 - used_count)
    FROM pg_roles, pg_database, LATERAL (
      SELECT count(*), count(*) FILTER (WHERE usesysid = pg_roles.oid), count(*) FILTER (WHERE datid = pg_database.oid)
      FROM pg_stat_get_activity(NULL) WHERE datid IS NOT NULL AND usesysid IS NOT NULL
    ) AS counts (server_count, role_count, database_count), LATERAL (
      VALUES (current_setting('max_connections')::int, server_count), (rolconnlimit, role_count),
        (datconnlimit, database_count)
    ) AS limits (maximum, used_count)
    WHERE rolname = session_user AND datname = current_database() AND maximum >= 0);
END $$;
