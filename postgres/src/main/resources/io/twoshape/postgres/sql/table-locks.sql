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

-- This lock blocks no client. Its request cancels autovacuum, but only after deadlock_timeout.
CREATE OR REPLACE FUNCTION twoshape.exclude_vacuum(table_id regclass, includes_partitions boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('lock_timeout', (greatest(setting::bigint, 1000) + 1000)::text, true)
  FROM pg_settings WHERE name = 'deadlock_timeout';
  EXECUTE format('LOCK %s %s IN SHARE UPDATE EXCLUSIVE MODE', CASE WHEN NOT includes_partitions THEN 'ONLY' END, table_id);
END $$;

CREATE OR REPLACE FUNCTION twoshape.run_before(deadline timestamptz, statement text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('lock_timeout', greatest(1, ceil(1000 * extract(epoch FROM deadline - clock_timestamp())))::text, true);
  EXECUTE statement;
END $$;

-- One LOCK would wait for lock_timeout at each partition, and that of a view includes its table's partitions. A change
-- to its own owner locks only the view.
CREATE OR REPLACE FUNCTION twoshape.lock_partitions(table_id regclass, view_id regclass, deadline timestamptz)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT CASE relkind WHEN 'v' THEN format('ALTER VIEW %s OWNER TO %s', relid, relowner::regrole) ELSE 'LOCK ONLY ' || relid END
    FROM (SELECT view_id, -1 UNION ALL SELECT relid, level FROM pg_partition_tree(table_id)) AS relations (relid, level)
      JOIN pg_class ON oid = relid
    WHERE relkind IN ('v', 'p', 'r') AND pg_has_role(relowner, 'USAGE') AND (SELECT relkind = 'p' FROM pg_class WHERE oid = table_id)
    ORDER BY level, oid
  LOOP
    PERFORM twoshape.run_before(deadline, statement);
  END LOOP;
END $$;

-- Returns the entries that were committed after the snapshot, and fails for over count_max of them. STABLE gives it the
-- caller's snapshot. An entry's id starts with the id of its transaction.
CREATE OR REPLACE FUNCTION twoshape.list_later_entries(snapshot pg_snapshot, count_max int) RETURNS SETOF twoshape.queue
LANGUAGE plpgsql STABLE ROWS 10 SET enable_seqscan = off SET jit = off AS $$
DECLARE
  entry_count bigint;
BEGIN
  RETURN QUERY
  SELECT entries.* FROM (
    SELECT id::text::bigint, id::text::bigint + 1 FROM pg_snapshot_xip(snapshot) AS id
    UNION ALL SELECT pg_snapshot_xmax(snapshot)::text::bigint, pg_snapshot_xmax(pg_current_snapshot())::text::bigint
  ) AS ranges (first_id, end_id), LATERAL (
    SELECT * FROM twoshape.queue
    WHERE id >= twoshape.get_first_entry_id(first_id) AND id < twoshape.get_first_entry_id(end_id) ORDER BY id
    LIMIT count_max + 1) AS entries
  LIMIT count_max + 1;
  GET DIAGNOSTICS entry_count = ROW_COUNT;
  IF entry_count > count_max THEN
    RAISE 'over % rows were queued while the step waited for its lock, so it starts again', count_max
    USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
END $$;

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
  wait_end timestamptz;
BEGIN
  FOREACH index IN ARRAY indexes LOOP
    PERFORM twoshape.exclude_vacuum(oid, true) FROM pg_class WHERE oid = table_ids[index] AND relkind <> 'S';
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
        wait_end := clock_timestamp() + wait_time;
        PERFORM twoshape.lock_partitions(table_ids[index], to_regclass(view_names[index]), wait_end) WHERE wait_time > '0';
        PERFORM twoshape.run_before(wait_end, twoshape.format_exclusive_lock(table_ids[index], view_names[index], wait_time > '0'));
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
