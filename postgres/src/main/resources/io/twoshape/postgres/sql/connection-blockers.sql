-- The limits that leave the driver too few connections. Parameters: how many it needs for one shard, and the number of shards on this server.
WITH demand (shard_connection_count, shard_count) AS (SELECT ?::int, ?::int),
sessions AS (SELECT datname, usename FROM pg_stat_activity WHERE datid IS NOT NULL AND usesysid IS NOT NULL AND application_name !~ '^twoshape')
SELECT 'connection-limit', ARRAY[name, maximum::text, needed::text, shard_connection_count::text]::text[]
FROM demand, pg_roles, pg_database, LATERAL (VALUES
  ('max_connections', current_setting('max_connections')::int, shard_count * shard_connection_count + (SELECT count(*) FROM sessions)
     + current_setting('superuser_reserved_connections')::int + coalesce(current_setting('reserved_connections', true)::int, 0)),
  (format('the CONNECTION LIMIT of role %I', rolname), CASE WHEN NOT rolsuper THEN rolconnlimit END,
   shard_count * shard_connection_count + (SELECT count(*) FROM sessions WHERE usename = rolname)),
  (format('the CONNECTION LIMIT of database %I', datname), CASE WHEN NOT rolsuper THEN datconnlimit END,
   shard_connection_count + (SELECT count(*) FROM sessions WHERE sessions.datname = pg_database.datname))
) AS limits (name, maximum, needed)
WHERE rolname = session_user AND pg_database.datname = current_database() AND maximum BETWEEN 0 AND needed - 1
