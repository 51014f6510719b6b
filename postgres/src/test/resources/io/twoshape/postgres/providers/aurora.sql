-- Follows rds.sql. Aurora has no WAL files, and it has WAL positions only for logical replication.
CALL pg_temp.replace_function('pg_walfile_name(pg_lsn)', 'RAISE feature_not_supported');
CALL pg_temp.replace_function('pg_current_wal_lsn()', $$
  IF current_setting('wal_level') <> 'logical' THEN
    RAISE object_not_in_prerequisite_state;
  END IF;
  RETURN pg_catalog.stock_pg_current_wal_lsn()$$);
