CREATE ROLE azuresu SUPERUSER LOGIN PASSWORD $PASSWORD;
CREATE ROLE azure_pg_admin; CREATE ROLE replication LOGIN REPLICATION;
-- The group lacks pg_signal_backend.
GRANT pg_checkpoint, pg_create_subscription, pg_monitor, pg_read_all_data TO azure_pg_admin WITH ADMIN OPTION;
GRANT SET ON PARAMETER session_replication_role TO azure_pg_admin;
ALTER SCHEMA public OWNER TO azure_pg_admin;
GRANT ALL ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_stat_reset TO azure_pg_admin;
GRANT SELECT (name, setting) ON pg_config TO azure_pg_admin;
CREATE ROLE $ADMINISTRATOR LOGIN CREATEDB CREATEROLE PASSWORD $PASSWORD;
GRANT azure_pg_admin, pg_read_all_settings, pg_read_all_stats TO $ADMINISTRATOR WITH ADMIN OPTION;
