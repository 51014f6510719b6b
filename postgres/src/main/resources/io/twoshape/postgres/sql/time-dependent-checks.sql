-- The tables' and domains' check constraints that read the clock, directly or through functions. A row that passed one may violate it later.
-- Printing a constraint would wait for its table's lock, so this searches the parse tree.
SELECT oid FROM pg_constraint
WHERE contype = 'c' AND coninhcount = 0 AND NOT to_jsonb(pg_constraint) @> '{"conenforced": false}' AND (strpos(conbin::text, 'SQLVALUEFUNCTION') > 0 OR EXISTS (
  WITH RECURSIVE called (function_id) AS (
    SELECT call[1]::oid FROM regexp_matches(conbin::text, ':funcid (\d+)', 'g') AS call
    UNION
    SELECT unnest(ARRAY(SELECT oid FROM pg_proc WHERE proname = ANY (ARRAY[call[1], lower(call[1])]::name[]) AND oid >= 16384 AND prokind = 'f'))
    FROM called, regexp_matches(pg_get_functiondef(function_id), '(\w+)"?\s*\(', 'g') AS call WHERE function_id >= 16384)
  SELECT FROM called
  WHERE pg_get_functiondef(function_id) ~* (${clock-pattern} || '|\mage\s*\(')))
