-- The roles that use this database, and their settings. A schema dump contains neither.
WITH database AS (SELECT oid FROM pg_database WHERE datname = current_database()),
roles AS (
  SELECT oid FROM pg_roles WHERE NOT rolsuper AND rolname <> current_user AND EXISTS (
    SELECT FROM (SELECT DISTINCT refobjid FROM pg_shdepend WHERE dbid = (TABLE database) AND refclassid = 'pg_authid'::regclass) AS used
    WHERE pg_has_role(pg_roles.oid, refobjid, 'MEMBER')))
SELECT format('CREATE ROLE %I%s', rolname, CASE WHEN rolcanlogin THEN ' LOGIN' END), oid IN (TABLE roles) FROM pg_roles
UNION ALL
SELECT DISTINCT format('GRANT %s TO %s', roleid::regrole, member::regrole), member IN (TABLE roles) AND roleid IN (TABLE roles) FROM pg_auth_members
UNION ALL
SELECT format('the setting %s of %s', setting, CASE setrole WHEN 0 THEN 'the database' ELSE 'role ' || setrole::regrole END), setrole = 0 OR setrole IN (TABLE roles)
FROM pg_db_role_setting, unnest(setconfig) AS setting
-- A custom setting may hold a secret.
WHERE setdatabase IN (0, (TABLE database)) AND split_part(setting, '=', 1) NOT LIKE '%.%'
UNION ALL
SELECT format('encoding %s with collation %s', pg_encoding_to_char(encoding), concat_ws(' ', datlocprovider, datcollate, datctype, datlocale)), true
FROM pg_database WHERE datname = current_database()
