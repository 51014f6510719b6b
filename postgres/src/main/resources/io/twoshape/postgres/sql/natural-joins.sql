-- Two tables that a client may combine with NATURAL JOIN. Parameters: a table, and the others.
WITH pairs AS (SELECT ?::regclass AS first_id, unnest(?::regclass[]) AS second_id),
shared AS (
  SELECT first_id, second_id, array_agg(first.attnum) AS first_numbers, array_agg(second.attnum) AS second_numbers
  FROM pairs JOIN pg_attribute AS first ON first.attrelid = first_id
    JOIN pg_attribute AS second ON second.attrelid = second_id AND second.attname = first.attname
  WHERE first.attnum > 0 AND NOT first.attisdropped AND NOT first.attname ^@ 'twoshape_' GROUP BY 1, 2)
SELECT 'natural-join', ARRAY[first_id::text, second_id::text]
FROM shared, LATERAL (
  SELECT count(*) AS key_count, count(*) FILTER (WHERE indisprimary) AS primary_key_count FROM pg_index
  WHERE indisunique AND indrelid IN (first_id, second_id)
    AND (indkey::int2[])[0:indnkeyatts - 1] <@ CASE indrelid WHEN first_id THEN first_numbers ELSE second_numbers END
) AS keys
-- If each table has its own key of one name, such as id, the join would pair unrelated rows.
WHERE key_count > 0 AND (primary_key_count < 2 OR EXISTS (
  SELECT FROM pg_constraint JOIN pg_index ON indrelid = conrelid AND indisprimary AND conkey <@ indkey::int2[]
  WHERE (conrelid, confrelid) IN ((first_id, second_id), (second_id, first_id))))
ORDER BY 2
