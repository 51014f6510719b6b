-- The application's relations.
SELECT pg_class.oid, format('%I.%I', nspname, relname) AS name, nspname, relname, relkind, relpersistence, relowner
FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE nspname NOT LIKE 'pg\_%' AND nspname NOT IN ('information_schema', 'twoshape')
  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = pg_class.oid AND deptype = 'e')
