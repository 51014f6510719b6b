-- What a schema dump lacks: a role (empty for the database), whether it uses this database, one of its properties, the value,
-- and whether it reaches the data without a grant that names it.
WITH RECURSIVE database AS (SELECT * FROM pg_database WHERE datname = current_database()),
named AS (
  SELECT refobjid AS id FROM pg_shdepend, database
  WHERE refclassid = 'pg_authid'::regclass AND (dbid = database.oid OR classid = 'pg_database'::regclass AND objid = database.oid)
  INTERSECT SELECT oid FROM pg_roles WHERE rolname <> current_user),
-- A grant to PUBLIC or to a predefined role leaves no dependency. The parameter, unless NULL, limits such roles.
unnamed AS (
  SELECT oid FROM pg_roles WHERE NOT rolsuper AND rolname <> current_user AND rolcanlogin AND coalesce(oid::regrole::text = ANY (?::text[]), true) AND has_database_privilege(oid, current_database(), 'CONNECT') AND (
    pg_has_role(oid, 'pg_read_all_data', 'USAGE, SET') OR pg_has_role(oid, 'pg_write_all_data', 'USAGE, SET')
    -- The driver's views give no access.
    OR EXISTS (SELECT FROM (SELECT tableoid, oid, relnamespace, relacl FROM pg_class WHERE relnatts > 0 AND array_position(reloptions, 'security_invoker=true') IS NULL
                            UNION ALL SELECT tableoid, oid, pronamespace, coalesce(proacl, acldefault('f', proowner)) FROM pg_proc WHERE prosecdef AND prorettype <> 'trigger'::regtype
                           ) AS objects (catalog, id, schema, acl), aclexplode(nullif(acl, '{}'))
               WHERE id >= 16384 AND grantee = 0 AND schema::regnamespace::text !~ '^(pg_|twoshape)'
                 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog AND objid = id AND deptype = 'e')))),
used AS (
  -- Each server has its own administrators and monitoring roles.
  SELECT oid FROM pg_roles WHERE NOT rolsuper AND rolname <> current_user AND (
    EXISTS (SELECT FROM named WHERE pg_has_role(pg_roles.oid, id, 'USAGE, SET')) OR NOT rolcreaterole AND oid IN (TABLE unnamed))
  UNION SELECT roleid FROM pg_auth_members JOIN used ON member = used.oid),
properties (id, property, value) AS (
  SELECT oid, '', '' FROM pg_roles
  UNION ALL
  SELECT oid, 'the attribute ' || attribute, '' FROM pg_roles, LATERAL (VALUES
    (rolcanlogin, 'LOGIN'), (rolsuper, 'SUPERUSER'), (rolbypassrls, 'BYPASSRLS'), (rolcreaterole, 'CREATEROLE'), (rolcreatedb, 'CREATEDB'),
    (rolreplication, 'REPLICATION'), (rolconnlimit >= 0, 'CONNECTION LIMIT ' || rolconnlimit), (rolvaliduntil < now(), 'VALID UNTIL a past time')
  ) AS attributes (applies, attribute) WHERE applies
  UNION ALL
  SELECT member, 'the membership in ' || roleid::regrole, ROW(bool_or(admin_option), bool_or(inherit_option), bool_or(set_option))::text
  FROM pg_auth_members WHERE member >= 16384 GROUP BY member, roleid
  UNION ALL
  (SELECT DISTINCT ON (1, 2) setrole, 'the setting ' || split_part(setting, '=', 1), setting
   FROM pg_db_role_setting, unnest(setconfig) AS setting WHERE setdatabase IN (0, (SELECT oid FROM database)) ORDER BY 1, 2, setdatabase DESC)
  UNION ALL
  SELECT 0, property, '' FROM database, unnest(ARRAY[
    format('encoding %s with collation %s', pg_encoding_to_char(encoding), concat_ws(' ', datlocprovider, datcollate, datctype, datlocale, daticurules)),
    'the owner ' || datdba::regrole]) AS property)
SELECT CASE id WHEN 0 THEN '' ELSE id::regrole::text END, id = 0 OR id IN (TABLE used), property, value, id IN (TABLE unnamed) FROM properties ORDER BY 1, 3
