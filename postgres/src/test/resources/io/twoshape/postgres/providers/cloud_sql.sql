CREATE ROLE cloudsqladmin SUPERUSER LOGIN PASSWORD $PASSWORD;
CREATE ROLE cloudsqlsuperuser LOGIN CREATEDB CREATEROLE;
CREATE ROLE cloudsqlagent LOGIN CREATEDB CREATEROLE IN ROLE cloudsqlsuperuser;
CREATE ROLE cloudsqlimportexport LOGIN CREATEDB CREATEROLE IN ROLE cloudsqlsuperuser;
CREATE ROLE cloudsqlreplica LOGIN REPLICATION IN ROLE pg_monitor;
GRANT pg_monitor, pg_signal_backend TO cloudsqlsuperuser;
GRANT SET ON PARAMETER session_replication_role TO cloudsqlsuperuser;
GRANT ALL ON SCHEMA public TO cloudsqlsuperuser;
GRANT ALL ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_session_setup
TO cloudsqlsuperuser;
CREATE ROLE $ADMINISTRATOR LOGIN CREATEDB CREATEROLE PASSWORD $PASSWORD;
GRANT cloudsqlsuperuser TO $ADMINISTRATOR WITH ADMIN OPTION;

-- That group may create subscriptions, but is not known to be a member of pg_create_subscription.
GRANT pg_create_subscription TO cloudsqlsuperuser;
UPDATE pg_authid SET rolname = 'cloudsqllogical' WHERE rolname = 'pg_create_subscription';
CREATE ROLE placeholder;
UPDATE pg_authid SET rolname = 'pg_create_subscription' WHERE rolname = 'placeholder';
