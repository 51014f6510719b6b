-- The constraints whose replacements would act at another moment. Parameters: each one's relation, and its name.
WITH replaced AS (
  SELECT pg_constraint.* FROM unnest(?::regclass[], ?::name[]) AS dependents (relation_id, name)
    JOIN pg_constraint ON conrelid = relation_id AND conname = name)
-- A foreign key's replacement is deferrable from the start, so only SET CONSTRAINTS misses it.
SELECT 'deferrable-constraint', ARRAY[conname::text, conrelid::regclass::text]
FROM replaced WHERE condeferrable AND (contype = 'u' OR NOT condeferred)
UNION
-- The triggers of a table's foreign keys fire in the order of their names, which contain their ids.
SELECT 'foreign-key-order', ARRAY[replaced.conname::text, other.conname::text, other.conrelid::regclass::text]
FROM replaced JOIN pg_constraint AS other USING (conrelid, confrelid)
WHERE replaced.confdeltype = 'c' AND (other.confdeltype = 'r' OR other.confdeltype = 'a' AND NOT other.condeferred)
  AND (SELECT min(tgname) FROM pg_trigger WHERE tgconstraint = replaced.oid AND tgrelid = confrelid)
    < (SELECT min(tgname) FROM pg_trigger WHERE tgconstraint = other.oid AND tgrelid = confrelid)
ORDER BY 1, 2
