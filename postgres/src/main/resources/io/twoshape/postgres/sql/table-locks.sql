-- Takes the exclusive locks of the tables that one transaction changes.

CREATE OR REPLACE FUNCTION twoshape.raise_lock_timeout(table_id regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'lock timeout on table %, whose oldest holder is %; wait for it or, if transactions always overlap, raise '
    'twoshape.control.lock_timeout_ms', table_id, (
    SELECT holder FROM twoshape.list_lock_holders(coalesce(pg_partition_root(table_id), table_id))
    ORDER BY start_time LIMIT 1)
  USING ERRCODE = 'lock_not_available';
END $$;

-- Returns whether a holder of the table's lock waits for this session, so that a request for it would be a deadlock.
CREATE OR REPLACE FUNCTION twoshape.has_blocked_holder(table_id regclass) RETURNS boolean LANGUAGE sql AS $$
  WITH locks AS MATERIALIZED (SELECT * FROM pg_locks),
  waiters AS MATERIALIZED (SELECT pid FROM locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid)))
  SELECT EXISTS (
    SELECT FROM waiters JOIN locks USING (pid) WHERE coalesce(pg_partition_root(relation), relation) = table_id)
$$;

-- LOCK refuses a sequence, and a change to its own owner only locks it.
CREATE OR REPLACE FUNCTION twoshape.format_exclusive_lock(relation_id regclass, view_name text, should_wait boolean)
RETURNS text LANGUAGE sql AS $$
  SELECT CASE relkind
    WHEN 'S' THEN format('ALTER SEQUENCE %s OWNER TO %s', relation_id, relowner::regrole)
    ELSE format('LOCK %s %s', concat_ws(', ', to_regclass(view_name), relation_id),
                CASE WHEN NOT should_wait THEN 'NOWAIT' END) END
  FROM pg_class WHERE oid = relation_id
$$;

-- All tables share one lock timeout. No order of the locks suits every application, so a round that cannot get one
-- releases the others, and the next round starts with that table. Clients also lock a view before its table.
CREATE OR REPLACE FUNCTION twoshape.lock_tables(table_ids regclass[], view_names text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  -- A client looks for a deadlock once it has waited for deadlock_timeout, and would be its victim.
  round_length_max constant interval := 0.9 * current_setting('deadlock_timeout')::interval;
  indexes int[] := ARRAY(SELECT index FROM generate_subscripts(table_ids, 1) AS index ORDER BY random());
  index int;
  timeout_ms int;
  deadline timestamptz;
  round_end timestamptz;
  wait_time interval;
BEGIN
  -- These locks block no client, and cancel autovacuum after deadlock_timeout.
  SET LOCAL lock_timeout = '2s';
  FOREACH index IN ARRAY indexes LOOP
    CONTINUE WHEN (SELECT relkind = 'S' FROM pg_class WHERE oid = table_ids[index]);
    EXECUTE format('LOCK %s IN SHARE UPDATE EXCLUSIVE MODE', table_ids[index]);
  END LOOP;
  timeout_ms := twoshape.choose_lock_timeout(VARIADIC table_ids);
  deadline := clock_timestamp() + timeout_ms * interval '1 ms';
  LOOP
    BEGIN
      round_end := clock_timestamp() + round_length_max;
      FOREACH index IN ARRAY indexes LOOP
        wait_time := deadline - clock_timestamp();
        IF index <> indexes[1] THEN
          -- A holder may still request an earlier table, so half of the time is left for another order.
          wait_time := CASE WHEN twoshape.has_blocked_holder(table_ids[index]) THEN '0'
                            ELSE least(wait_time / 2, round_end - clock_timestamp()) END;
        END IF;
        PERFORM set_config('lock_timeout', greatest(1, ceil(1000 * extract(epoch FROM wait_time)))::text, true);
        EXECUTE twoshape.format_exclusive_lock(table_ids[index], view_names[index], wait_time > '0');
      END LOOP;
      EXIT;
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
      IF index = indexes[1] OR clock_timestamp() >= deadline THEN
        RAISE;
      END IF;
      indexes := index || array_remove(indexes, index);
    END;
  END LOOP;
  -- A later statement may need another table, such as one that a foreign key references.
  PERFORM set_config('lock_timeout', timeout_ms::text, true);
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  PERFORM twoshape.raise_lock_timeout(table_ids[index]);
END $$;
