-- The state of each role that may use this database. Other databases' roles can change at any time, as rotating
-- credentials do. The result does not depend on CONNECT, which a seal revokes.
WITH RECURSIVE memberships AS (${memberships}),
database AS (SELECT oid FROM pg_database WHERE datname = current_database()),
members (id) AS (
  SELECT refobjid FROM pg_shdepend WHERE dbid = (TABLE database)
  UNION SELECT datdba FROM pg_database WHERE oid = (TABLE database)
  UNION SELECT oid FROM pg_roles
  WHERE rolname IN (current_user, 'pg_read_all_data', 'pg_write_all_data') OR rolcanlogin AND ${has-public-grant}
  UNION SELECT member FROM members JOIN memberships ON roleid = id),
related (id) AS (TABLE members UNION SELECT roleid FROM related JOIN memberships ON member = id)
SELECT pg_roles::text FROM pg_roles WHERE oid IN (TABLE related)
UNION ALL SELECT version::text FROM memberships WHERE member IN (TABLE related)
UNION ALL SELECT xmin::text FROM pg_db_role_setting
WHERE setdatabase IN (0, (TABLE database)) AND (setrole = 0 OR setrole IN (TABLE related))
