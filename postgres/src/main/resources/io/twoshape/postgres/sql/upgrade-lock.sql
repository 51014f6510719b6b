-- Locks the tables of schema twoshape for its upgrade. It runs in every earlier format, and so calls no routine.
-- Applications' triggers use these tables and queue behind a request, so none is made beside a lasting holder.
DO $$
DECLARE
  -- In the order in which a writer locks them. Writers only read the timeline, which no upgrade alters.
  table_ids constant regclass[] := ARRAY(
    SELECT oid FROM pg_class
    WHERE relnamespace = 'twoshape'::regnamespace AND relkind = 'r' AND relnatts > 0 AND relname <> 'timeline'
    ORDER BY array_position('{commit_markers, control, queue}'::name[], relname), relname);
  -- 50 was the default. A client that waited for deadlock_timeout could be the victim of a deadlock.
  timeout constant interval := least(0.9 * current_setting('deadlock_timeout')::interval, interval '1 ms' * coalesce(
    (SELECT nullif(max((to_jsonb(control) ->> 'lock_timeout_ms')::int), 50) FROM twoshape.control), 250));
  holders_query constant text := $query$
    SELECT array_agg(virtualtransaction), (array_agg(
      coalesce('process ' || pid || coalesce(' (' || nullif(application_name, '') || ')', ''), 'a prepared transaction')
      ORDER BY xact_start NULLS FIRST))[1]
    FROM pg_locks LEFT JOIN pg_stat_activity USING (pid)
    WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND relation = ANY ($1)
      AND granted AND mode <> 'SIReadLock' AND pid IS DISTINCT FROM pg_backend_pid()
      AND ($2 IS NULL OR virtualtransaction = ANY ($2))
    $query$;
  transaction_ids text[];
  holder text;
  deadline timestamptz;
  table_id regclass;
BEGIN
  -- These locks block no client, and cancel autovacuum after deadlock_timeout.
  PERFORM set_config('lock_timeout', (greatest(setting::bigint, 1000) + 1000)::text, true)
  FROM pg_settings WHERE name = 'deadlock_timeout';
  EXECUTE format('LOCK %s IN SHARE UPDATE EXCLUSIVE MODE', array_to_string(table_ids, ', '));
  deadline := clock_timestamp() + timeout;
  LOOP
    EXECUTE holders_query INTO transaction_ids, holder USING table_ids, transaction_ids;
    EXIT WHEN transaction_ids IS NULL;
    IF clock_timestamp() > deadline THEN
      RAISE lock_not_available;
    END IF;
    PERFORM pg_sleep(0.01);
  END LOOP;
  deadline := clock_timestamp() + timeout;
  FOREACH table_id IN ARRAY table_ids LOOP
    PERFORM set_config('lock_timeout', greatest(1, ceil(1000 * extract(epoch FROM deadline - clock_timestamp())))::text, true);
    EXECUTE format('LOCK %s', table_id);
  END LOOP;
  PERFORM set_config('lock_timeout', ceil(1000 * extract(epoch FROM timeout))::text, true);
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  PERFORM pg_stat_clear_snapshot();
  EXECUTE holders_query INTO transaction_ids, holder USING table_ids, NULL::text[];
  RAISE 'the upgrade of schema twoshape waits for a lock on its tables, whose oldest holder is %; wait for it or, if '
    'transactions always overlap, raise twoshape.control.lock_timeout_ms', coalesce(holder, 'gone')
  USING ERRCODE = 'lock_not_available';
END $$;
