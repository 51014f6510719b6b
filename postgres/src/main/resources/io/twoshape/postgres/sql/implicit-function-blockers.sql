-- The functions that a write runs without naming them, and that would fail in a session of the new version.
-- Parameters: the table, and the names of the columns that only the old shape has.
WITH RECURSIVE plan (table_id, removed) AS (SELECT ?::regclass, ?::name[]),
-- A function with a search_path of its own also fixes the shape for those that it calls.
unpinned AS MATERIALIZED (
  SELECT pg_proc.oid, proname, prosrc FROM pg_proc JOIN pg_namespace ON pg_namespace.oid = pronamespace
  WHERE pg_proc.oid >= 16384 AND nspname !~ '^(pg_|information_schema$|twoshape)'
    AND coalesce(proconfig::text, '') !~ 'search_path'),
reached (function_id, cause) AS (
  SELECT unpinned.oid, pg_describe_object(classid, objid, 0)
  FROM unpinned JOIN pg_depend ON refclassid = 'pg_proc'::regclass AND refobjid = unpinned.oid
  WHERE classid = ANY ('{pg_trigger, pg_attrdef, pg_constraint, pg_policy}'::regclass[])
  UNION
  SELECT callee.oid, cause
  FROM reached JOIN unpinned AS caller ON caller.oid = function_id,
    regexp_matches(caller.prosrc, '(\w+)"?\s*\(', 'g') AS call
    JOIN unpinned AS callee ON lower(callee.proname) = lower(call[1]))
SELECT 'implicit-function-uses-column',
  ARRAY[function_id::regprocedure::text, min(cause), quote_ident(min(name)), table_id::text, quote_ident(nspname)]
FROM plan JOIN pg_class ON pg_class.oid = table_id JOIN pg_namespace ON pg_namespace.oid = relnamespace,
  unnest(removed) AS name, reached JOIN unpinned ON unpinned.oid = function_id
WHERE prosrc ~* ('(?<![.]"?)\m' || regexp_replace(relname, '\W', '.', 'g') || '\M')
  AND prosrc ~* ('\m' || regexp_replace(name, '\W', '.', 'g') || '\M')
  -- The check trigger-mentions-column covers the table's own triggers.
  AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = table_id AND tgfoid = function_id)
GROUP BY function_id, table_id, nspname
ORDER BY 2
