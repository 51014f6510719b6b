-- The roles that RDS, Aurora, Cloud SQL and Azure create on each of their servers.
SELECT oid FROM pg_roles
WHERE rolname ~ '^rds(_(superuser|replication|password|iam|ad|extension|reserved)|(repl|proxy)?admin|topmgr)$'
  OR rolname ~ '^cloudsql((connpool)?admin|superuser|agent|replica|importexport|logical|observability|iam[a-z]+)$'
  OR rolname IN ('azure_pg_admin', 'azuresu') OR rolname = 'replication' AND to_regrole('azuresu') IS NOT NULL
