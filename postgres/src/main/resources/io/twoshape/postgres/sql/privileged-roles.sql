-- The roles whose sessions a seal cannot refuse or end. No application can log in as a provider's superuser.
SELECT oid FROM pg_roles WHERE CASE
  WHEN rolsuper THEN rolname NOT IN ('rdsadmin', 'cloudsqladmin', 'azuresu')
  ELSE rolname = current_user OR NOT (pg_has_role('pg_signal_backend', 'USAGE') OR pg_has_role(oid, 'USAGE')) END
