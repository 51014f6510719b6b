-- A cutover waits for the connected physical replicas. A failover to any other would undo it.
SELECT 'replica-not-streaming', ARRAY[quote_ident(slot_name)]::text[]
FROM pg_replication_slots LEFT JOIN pg_stat_replication ON pid = active_pid
WHERE slot_type = 'physical' AND restart_lsn IS NOT NULL AND NOT temporary AND state IS DISTINCT FROM 'streaming'
UNION ALL
SELECT 'replica-lag', ARRAY[name]::text[] FROM twoshape.list_lagging_replicas() AS name
