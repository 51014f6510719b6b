CREATE ROLE rdsadmin SUPERUSER LOGIN PASSWORD $PASSWORD;
CREATE ROLE rds_superuser; CREATE ROLE rds_replication; CREATE ROLE rds_password; CREATE ROLE rds_iam;
GRANT pg_checkpoint, pg_create_subscription, pg_monitor, pg_read_all_data, pg_signal_backend, pg_write_all_data,
  rds_password, rds_replication TO rds_superuser WITH ADMIN OPTION;
GRANT SET ON PARAMETER session_replication_role TO rds_superuser;
CREATE ROLE $ADMINISTRATOR LOGIN CREATEDB CREATEROLE PASSWORD $PASSWORD VALID UNTIL 'infinity';
GRANT rds_superuser TO $ADMINISTRATOR WITH ADMIN OPTION;

-- A member of rds_replication can replicate without the attribute. A stock server needs it, so this hides it.
DO $$
BEGIN
  EXECUTE 'CREATE OR REPLACE VIEW pg_catalog.pg_roles AS '
    || replace(pg_get_viewdef('pg_roles'), 'pg_authid.rolreplication', 'pg_authid.rolsuper AS rolreplication');
END $$;
