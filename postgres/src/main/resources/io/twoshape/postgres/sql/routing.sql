-- The database's end of the protocol with `twoshape route`. See docs/guide/routing.md.

-- Any role can notify a channel whose name it knows, so routers trust only this one.
CREATE OR REPLACE FUNCTION twoshape.notify_routers(event text, event_epoch bigint) RETURNS void LANGUAGE sql AS $$
  SELECT pg_notify(router_channel, event || ' ' || event_epoch) FROM twoshape.control
$$;

-- The seconds between two polls of a seal. All shards of a server poll at once, and share its cores.
CREATE OR REPLACE FUNCTION twoshape.compute_poll_delay() RETURNS float8 LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT 0.001 * least(10, greatest(1, count(*))) FROM pg_subscription WHERE subname = 'twoshape');
END $$;

-- Raises unless a router of every PgBouncer with awaited_duty acknowledges seal_epoch within timeout_ms.
CREATE OR REPLACE PROCEDURE twoshape.await_routers(seal_epoch bigint, awaited_duty text, timeout_ms bigint)
LANGUAGE plpgsql AS $$
DECLARE
  deadline constant timestamptz := clock_timestamp() + timeout_ms * interval '1 ms';
  poll_delay constant float8 := twoshape.compute_poll_delay();
  late_names text[];
BEGIN
  LOOP
    late_names := ARRAY(
      SELECT name FROM twoshape.poolers WHERE duty = awaited_duty AND acknowledged_epoch < seal_epoch ORDER BY name);
    IF late_names = '{}' THEN
      RETURN;
    END IF;
    EXIT WHEN clock_timestamp() > deadline;
    PERFORM pg_sleep(poll_delay);
  END LOOP;
  UPDATE twoshape.poolers SET late_time = clock_timestamp() WHERE name = ANY (late_names);
  COMMIT;
  RAISE 'PgBouncer % has not acknowledged the seal of epoch % within % ms',
    array_to_string(late_names, ', '), seal_epoch, timeout_ms USING ERRCODE = 'TS002';
END $$;

-- Applications still write during this round trip to the other site.
CREATE OR REPLACE PROCEDURE twoshape.pause_target_poolers(seal_epoch bigint, timeout_ms bigint) LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM twoshape.poolers WHERE duty = 'target') THEN
    PERFORM twoshape.notify_routers('prepare', seal_epoch);
    COMMIT;
    CALL twoshape.await_routers(seal_epoch, 'target', timeout_ms);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION twoshape.format_outdated_router(address inet, pid int) RETURNS text LANGUAGE sql AS $$
  SELECT concat('outdated-router-', coalesce(host(address), 'local'), '-', pid)
$$;

-- A router before 0.5.0 cannot read this format, and so follows no cutover. Its entry holds the gate until it is replaced.
INSERT INTO twoshape.poolers (name, duty, report_time)
SELECT twoshape.format_outdated_router(client_addr, pid), 'front', 'epoch' FROM pg_stat_activity
WHERE datname = current_database() AND application_name = 'twoshape router' AND usename = session_user
ON CONFLICT DO NOTHING;
