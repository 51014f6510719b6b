-- Whether any role that can connect reaches the data. The driver's views give no access.
EXISTS (
  SELECT FROM (
    SELECT tableoid, oid, relnamespace, relacl FROM pg_class
    WHERE oid >= 16384 AND relnatts > 0 AND array_position(reloptions, 'security_invoker=true') IS NULL
    UNION ALL
    SELECT tableoid, oid, pronamespace, coalesce(proacl, acldefault('f', proowner)) FROM pg_proc
    WHERE oid >= 16384 AND prosecdef AND prorettype <> 'trigger'::regtype
  ) AS objects (catalog, id, schema, acl), aclexplode(nullif(acl, '{}'))
  WHERE grantee = 0 AND schema::regnamespace::text !~ '^(pg_|twoshape)'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog AND objid = id AND deptype = 'e'))
