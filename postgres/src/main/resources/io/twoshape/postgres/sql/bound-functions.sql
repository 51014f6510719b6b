-- The functions that seem to fail after contract. Parameters: the table; the view's schema; the names that only the old
-- shape has, and those that mean another column in the new one; and whether contract refuses inserts that bypass the view.
WITH plan (table_id, view_schema, removed, reused, refuses_inserts) AS (
  SELECT ?::regclass, ?::text, ?::text[], ?::text[], ?::boolean),
patterns AS (
  SELECT regexp_replace(relnamespace::regnamespace::text, '\W', '.?', 'g') || '"?\."?' AS qualifier,
    regexp_replace(relname, '\W', '.', 'g') || '\M' AS name
  FROM plan JOIN pg_class ON oid = table_id),
-- table_pattern matches each name in the function's text that leads to the table for any caller.
functions AS (
  SELECT pg_proc.oid::regprocedure AS signature, prosrc, '(?<!\w)(' || qualifier || ')'
    || CASE WHEN proconfig::text ~ 'search_path' AND strpos(proconfig::text, view_schema) = 0 THEN '?' ELSE '' END
    || name AS table_pattern
  FROM plan, patterns, pg_proc JOIN pg_namespace ON pg_namespace.oid = pronamespace
  WHERE pg_proc.oid >= 16384 AND nspname !~ '^(pg_|information_schema$|twoshape)' AND prosrc ~* ('\m' || name))
SELECT format('function %s mentions the table and column %I, which contract removes; change or drop it', signature, name)
FROM plan, functions, unnest(removed) AS name
WHERE prosrc ~* ('\m' || regexp_replace(name, '\W', '.', 'g') || '\M')
UNION
SELECT format('function %s seems to use column %I in the old shape; change it, and put %I first in its search_path',
              signature, name, view_schema)
FROM plan, functions, unnest(reused) AS name
WHERE prosrc ~* table_pattern AND prosrc ~* ('\m' || regexp_replace(name, '\W', '.', 'g') || '\M')
UNION
SELECT format('function %s seems to insert in the old shape; leave the table''s name unqualified, '
              'and put %I first in its search_path', signature, view_schema)
FROM plan, functions WHERE refuses_inserts AND prosrc ~* ('\m(into|copy)\s+"?' || table_pattern)
  AND prosrc ~* '\m(insert|merge|copy)\M'
ORDER BY 1
