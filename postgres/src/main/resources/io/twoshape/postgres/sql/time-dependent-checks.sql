-- The check constraints that read the clock, directly or in a function. A row that passed one may violate it later.
-- Printing a constraint would wait for its table's lock, so this searches the parse tree.
SELECT oid FROM pg_constraint
WHERE contype = 'c' AND conrelid <> 0 AND coninhcount = 0 AND (strpos(conbin::text, 'SQLVALUEFUNCTION') > 0 OR EXISTS (
  SELECT FROM regexp_matches(conbin::text, ':funcid (\d+)', 'g') AS call
  WHERE pg_get_functiondef(call[1]::oid) ~* '\m((now|age|(clock|statement|transaction)_timestamp)\s*\(|current_(date|time)|localtime)'))
