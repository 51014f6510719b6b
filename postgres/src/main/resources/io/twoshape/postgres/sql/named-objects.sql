-- The objects that a name in replace_dependents means. The enclosing query has table_id, name, and the list's kind.
WITH schemas AS (
  SELECT pg_namespace.oid, substr(name, length(prefix) + 1) AS own_name
  FROM pg_namespace, LATERAL (VALUES (nspname || '.'), ('')) AS prefixes (prefix)
  WHERE starts_with(name, prefix)
    AND (prefix <> '' OR nspname = 'public' OR oid = (SELECT relnamespace FROM pg_class WHERE oid = table_id)))
SELECT pg_rewrite.tableoid AS catalog, pg_rewrite.oid AS object_id, ev_class::regclass::text AS short_name
FROM schemas JOIN pg_class ON relnamespace = schemas.oid AND relname = own_name
  JOIN pg_rewrite ON ev_class = pg_class.oid AND rulename = '_RETURN'
WHERE kind = 'views'
UNION ALL
SELECT pg_proc.tableoid, pg_proc.oid, pg_proc.oid::regprocedure::text
FROM schemas JOIN pg_proc ON pronamespace = schemas.oid AND proname = own_name WHERE kind = 'functions'
UNION ALL
SELECT tableoid, oid, quote_ident(tgname) FROM pg_trigger
WHERE kind = 'triggers' AND tgname = name AND table_id = coalesce(pg_partition_root(tgrelid), tgrelid)
  AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = table_id AND tgname = name)
UNION ALL
SELECT tableoid, oid, quote_ident(polname) FROM pg_policy
WHERE kind = 'policies' AND polname = name AND polrelid = table_id
