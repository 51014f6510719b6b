-- A cutover waits for the connected physical replicas. A failover to any other would undo it.
SELECT format('the physical replica of slot %I is not streaming, and would miss the cutover; start it, or drop the slot and never promote it', slot_name)
FROM pg_replication_slots LEFT JOIN pg_stat_replication ON pid = active_pid
WHERE slot_type = 'physical' AND restart_lsn IS NOT NULL AND NOT temporary AND state IS DISTINCT FROM 'streaming'
UNION ALL
SELECT format('the physical replica %s lags by more than 300 ms; let it catch up, or stop it and never promote it', twoshape.list_lagging_replicas())
