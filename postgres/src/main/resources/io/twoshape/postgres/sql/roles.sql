-- What a schema dump lacks. The columns are those of RoleComparison.PropertyRow.
WITH RECURSIVE database AS (SELECT * FROM pg_database WHERE datname = current_database()),
provided AS (${provider-roles}),
memberships AS (${memberships}),
named AS (
  SELECT refobjid AS id FROM pg_shdepend AS reference, database
  WHERE refclassid = 'pg_authid'::regclass
    AND (dbid = database.oid OR classid = 'pg_database'::regclass AND objid = database.oid)
    -- A provider grants built-in objects and those of extensions to its own roles.
    AND NOT (refobjid IN (TABLE provided) AND dbid <> 0 AND classid <> 'pg_namespace'::regclass AND (
      objid < 16384 OR classid = 'pg_extension'::regclass OR EXISTS (
        SELECT FROM pg_depend WHERE classid = reference.classid AND objid = reference.objid AND deptype = 'e')))
  INTERSECT SELECT oid FROM pg_roles WHERE rolname <> current_user),
candidates AS (SELECT * FROM pg_roles WHERE NOT rolsuper AND rolname <> current_user AND oid NOT IN (TABLE provided)),
-- A grant to PUBLIC or to a predefined role leaves no dependency. The parameter, unless NULL, limits such roles.
unnamed AS (
  SELECT oid FROM candidates
  WHERE rolcanlogin AND coalesce(oid::regrole::text = ANY (?::text[]), true)
    AND has_database_privilege(oid, current_database(), 'CONNECT') AND (
      pg_has_role(oid, 'pg_read_all_data', 'USAGE, SET') OR pg_has_role(oid, 'pg_write_all_data', 'USAGE, SET')
      OR ${has-public-grant})),
used AS (
  -- Each server has its own administrators and monitoring roles.
  SELECT oid FROM candidates
  WHERE oid IN (TABLE named) OR NOT rolcreaterole AND oid IN (TABLE unnamed)
    OR oid NOT IN (${driver-creators})
      AND EXISTS (SELECT FROM named WHERE pg_has_role(candidates.oid, id, 'USAGE, SET'))
  UNION SELECT roleid FROM memberships JOIN used ON member = used.oid WHERE roleid NOT IN (TABLE provided)),
administrators AS (
  SELECT member.oid FROM pg_roles AS member JOIN pg_roles AS parent ON pg_has_role(member.oid, parent.oid, 'USAGE, SET')
  WHERE NOT member.rolsuper AND parent.rolname IN ('rds_superuser', 'cloudsqlsuperuser', 'azure_pg_admin')),
properties (id, property, value) AS (
  SELECT oid, '', '' FROM pg_roles
  UNION ALL
  SELECT oid, 'the attribute ' || attribute, '' FROM pg_roles, LATERAL (VALUES
    (rolcanlogin, 'LOGIN'), (rolsuper, 'SUPERUSER'), (rolbypassrls, 'BYPASSRLS'), (rolcreaterole, 'CREATEROLE'), (rolcreatedb, 'CREATEDB'),
    (rolreplication, 'REPLICATION'), (rolconnlimit >= 0, 'CONNECTION LIMIT ' || rolconnlimit), (rolvaliduntil < now(), 'VALID UNTIL a past time')
  ) AS attributes (applies, attribute) WHERE applies
  UNION ALL
  SELECT member, 'the membership in ' || roleid::regrole, ROW(bool_or(admin_option), bool_or(inherit_option), bool_or(set_option))::text
  FROM memberships WHERE member >= 16384 GROUP BY member, roleid
  UNION ALL
  SELECT oid, 'the privileges of ' || name, ''
  FROM pg_roles, unnest('{pg_read_all_data, pg_write_all_data}'::name[]) AS name
  WHERE pg_has_role(oid, name, 'USAGE')
  UNION ALL
  (SELECT DISTINCT ON (1, 2) setrole, 'the setting ' || split_part(setting, '=', 1), setting
   FROM pg_db_role_setting, unnest(setconfig) AS setting WHERE setdatabase IN (0, (SELECT oid FROM database)) ORDER BY 1, 2, setdatabase DESC)
  UNION ALL
  SELECT 0, property, '' FROM database, unnest(ARRAY[
    format('encoding %s with collation %s', pg_encoding_to_char(encoding), regexp_replace(
      -- Version 17 has renamed daticulocale, and each provider spells a locale's encoding in its own way.
      concat_ws(' ', datlocprovider, datcollate, datctype, to_jsonb(database) ->> 'datlocale',
                to_jsonb(database) ->> 'daticulocale', daticurules), 'utf-?8', 'UTF-8', 'gi')),
    'the owner ' || datdba::regrole]) AS property)
SELECT CASE id WHEN 0 THEN '' ELSE id::regrole::text END, property, value,
  id = 0 OR id IN (TABLE used) OR id IN (TABLE named INTERSECT TABLE provided),
  id IN (TABLE unnamed), id IN (TABLE provided), id IN (TABLE administrators)
FROM properties ORDER BY 1, 2
