-- The call that cleans up each contracted table. It uses no function of schema twoshape, which may have any format.
-- A copy by LIKE has the record of its original. Release 0.3.0 left the call in the comment of a view.
SELECT format('CALL twoshape.move_table_back(%L)', attrelid::regclass)
FROM pg_attribute, col_description(attrelid, attnum) AS record
WHERE attname = 'twoshape_uses_new_shape'
  AND (strpos(record, '"table": ' || to_jsonb(attrelid::regclass::text)::text) > 0
       OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = attrelid AND tgparentid = 0 AND tgname ^@ '!twoshape_retired_'))
UNION
SELECT call FROM pg_description, substring(description FROM '^once no old version can return, run (CALL twoshape\.move_table_back\(.*\))') AS call
WHERE classoid = 'pg_class'::regclass AND call IS NOT NULL
ORDER BY 1
