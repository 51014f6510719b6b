-- The row_functions that depend on the search_path.
SELECT DISTINCT 'unqualified-name',
       ARRAY[row_functions.oid::regprocedure::text, quote_ident(objects.name), schema::regnamespace::text]::text[]
FROM row_functions, regexp_matches(regexp_replace(lower(prosrc), '(''[^'']*'')|' || ${comment-pattern}, '\1 ', 'g'), '(::|\m(?:from|join)\s+)?(?<![.\w"])(\w+)(\s*\()?', 'g') AS word,
  (SELECT proname, pronamespace, 'f' FROM pg_proc WHERE oid >= 16384 AND proname NOT IN (SELECT proname FROM pg_proc WHERE oid < 16384)
   UNION ALL SELECT typname, typnamespace, 't' FROM pg_type WHERE oid >= 16384 AND typname NOT IN (SELECT typname FROM pg_type WHERE oid < 16384)
  ) AS objects (name, schema, kind)
WHERE word[2] = objects.name AND word[CASE kind WHEN 'f' THEN 3 ELSE 1 END] IS NOT NULL AND schema::regnamespace::text !~ '^(pg_|twoshape)'
UNION ALL
-- Without its schema, an operator of such a type silently becomes that of a built-in type.
SELECT DISTINCT 'unqualified-operator',
       ARRAY[row_functions.oid::regprocedure::text, base.oid::regtype::text, base.typnamespace::regnamespace::text]::text[]
FROM row_functions JOIN pg_proc USING (oid, prosrc), pg_cast JOIN pg_type AS base ON base.oid = castsource JOIN pg_type AS used ON base.oid IN (used.oid, used.typbasetype, used.typelem)
WHERE castsource >= 16384 AND casttarget < 16384 AND castcontext = 'i' AND prosqlbody IS NULL
  AND (used.oid = ANY (proargtypes) OR strpos(replace(lower(prosrc), '"', ''), CASE WHEN used.typname = ANY (proargnames) THEN '.' ELSE '' END || used.typname) > 0)
