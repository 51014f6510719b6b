-- The limits that are too low for the number of shards on this server. Each needs one of everything, and a copy needs one more.
-- Each also needs a second slot, for its audits. The second parameter is the number of slots for users' consumers.
SELECT 'replication-limit', ARRAY[name, current_setting(name), (used + needed)::text]::text[]
FROM (SELECT ?::int + 1, count(subname) FROM pg_subscription WHERE subenabled) AS counts (needed, subscription_count), LATERAL (VALUES
  ('max_logical_replication_workers', subscription_count),
  ('max_worker_processes', subscription_count + 1),
  ('max_wal_senders', (SELECT count(*) FROM pg_stat_replication)),
  ('max_replication_slots', (SELECT count(*) FROM pg_replication_slots) + needed - 1 + ?::int),
  ('max_active_replication_origins', subscription_count),
  ('max_sync_workers_per_subscription', 1 - needed)
) AS limits (name, used) WHERE current_setting(name, true)::int < used + needed
