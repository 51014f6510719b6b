-- The body of a DO block that drops every object of a database. See StandbyReset.
-- It keeps schema public and each extension that the driver's role could not create again, with its schema.
-- It also keeps each publication that this role cannot drop.
DECLARE
  target record;
BEGIN
  FOR target IN
    SELECT extname FROM pg_extension JOIN pg_available_extension_versions ON (name, version) = (extname, extversion)
    WHERE oid >= 16384 AND pg_has_role(extowner, 'USAGE')
      AND (trusted OR NOT superuser OR current_setting('is_superuser')::boolean)
  LOOP
    EXECUTE format('DROP EXTENSION IF EXISTS %I CASCADE', target.extname);
  END LOOP;

  FOR target IN
    SELECT nspname FROM pg_namespace
    WHERE nspname !~ '^(pg_|information_schema$)' AND oid >= 16384
      AND oid NOT IN (SELECT extnamespace FROM pg_extension)
      AND oid NOT IN (SELECT objid FROM pg_depend WHERE classid = 'pg_namespace'::regclass AND deptype = 'e')
  LOOP
    EXECUTE format('DROP SCHEMA %I CASCADE', target.nspname);
  END LOOP;

  FOR target IN
    SELECT * FROM (
      SELECT classid, objid FROM pg_depend JOIN pg_namespace ON refclassid = pg_namespace.tableoid AND refobjid = oid
      WHERE deptype = 'n' AND nspname !~ '^(pg_|information_schema$)' AND classid <> 'pg_extension'::regclass
      UNION SELECT tableoid, oid FROM pg_cast UNION SELECT tableoid, oid FROM pg_foreign_server
      UNION SELECT tableoid, oid FROM pg_foreign_data_wrapper
      UNION SELECT tableoid, oid FROM pg_publication WHERE pg_has_role(pubowner, 'USAGE')
    ) AS objects (catalog_id, object_id)
    WHERE object_id >= 16384 AND NOT EXISTS (
      SELECT FROM pg_depend WHERE (classid, objid, objsubid) = (catalog_id, object_id, 0)
        AND (deptype = 'e' OR deptype = 'i' AND refobjid <> objid))
    ORDER BY object_id
  LOOP
    -- An object has no identity once an earlier drop has cascaded to it.
    EXECUTE coalesce((
      SELECT format('DROP %s %s CASCADE', CASE type WHEN 'statistics object' THEN 'statistics'
        WHEN 'foreign-data wrapper' THEN 'foreign data wrapper' WHEN 'composite type' THEN 'type' ELSE type END,
        identity)
      FROM pg_identify_object(target.catalog_id, target.object_id, 0) WHERE identity IS NOT NULL), '');
  END LOOP;

  -- Default privileges would change the grants of the next copy's objects.
  FOR target IN
    SELECT format('ALTER DEFAULT PRIVILEGES FOR ROLE %s %s %s %s ON %s %s %s', defaclrole::regrole,
      'IN SCHEMA ' || nullif(defaclnamespace, 0)::regnamespace, action, privilege_type, objects, preposition,
      coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')) AS statement
    FROM pg_default_acl JOIN (VALUES
        ('r', 'r', 'TABLES'), ('S', 's', 'SEQUENCES'), ('f', 'f', 'FUNCTIONS'), ('T', 'T', 'TYPES'),
        ('n', 'n', 'SCHEMAS'), ('L', 'L', 'LARGE OBJECTS')
      ) AS kinds (code, acl_kind, objects) ON code = defaclobjtype::text,
      LATERAL (VALUES
        (1, 'REVOKE', 'FROM', defaclacl),
        (2, 'GRANT', 'TO', CASE defaclnamespace WHEN 0 THEN acldefault(acl_kind::"char", defaclrole) END)
      ) AS steps (index, action, preposition, acl), aclexplode(acl)
    WHERE pg_has_role(defaclrole, 'USAGE') ORDER BY index
  LOOP
    EXECUTE target.statement;
  END LOOP;
END
