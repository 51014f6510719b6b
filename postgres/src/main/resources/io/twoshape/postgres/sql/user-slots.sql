-- This database's logical slots that belong to a user's consumer, and that one can still read.
SELECT slot_name, plugin, active_pid, two_phase, coalesce(confirmed_flush_lsn, '0/0') AS confirmed_lsn,
  to_jsonb(slots) @> '{"failover": true}' AS has_failover,
  -- The options of pgoutput, test_decoding and wal2json. Only a running command shows them, so this may be NULL.
  (SELECT query ~* '[(,]\s*"?(origin"?\s+''none|only-local"?(?!"|\s+''(0|f|off|n))|filter-origins)'
   FROM pg_stat_get_activity(active_pid) WHERE pid = active_pid AND query ~* '^\s*START_REPLICATION') AS filters_origin
FROM pg_replication_slots AS slots
WHERE database = current_database() AND slot_name !~ '^(twoshape_|pg_\d+_sync_)' AND NOT temporary
  AND wal_status IS DISTINCT FROM 'lost'
