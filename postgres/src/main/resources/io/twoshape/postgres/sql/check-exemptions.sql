-- The statements that exempt the apply worker from the checks whose ids are the second parameter, or with a false first one end that.
-- None scans a table. A domain stays NOT VALID, because its validation would block writes.
SELECT CASE WHEN conrelid = 0 THEN 'SET LOCAL lock_timeout = 50; ' || replacement ELSE format('SELECT twoshape.change_table(%s, %L, true);', conrelid, replacement) END
  || CASE WHEN should_exempt OR conrelid = 0 THEN '' ELSE format(
       'INSERT INTO twoshape.suspended_constraints VALUES (%s, %L)', pg_constraint.oid, format('ALTER TABLE %s VALIDATE CONSTRAINT %I', conrelid::regclass, conname)) END
FROM CAST(? AS boolean) AS should_exempt, pg_constraint LEFT JOIN pg_type ON pg_type.oid = contypid, format(
  'ALTER %1$s %2$s DROP CONSTRAINT %3$I; ALTER %1$s %2$s ADD CONSTRAINT %3$I CHECK (%4$s (%5$s)) %6$s NOT VALID; COMMENT ON CONSTRAINT %3$I ON %2$s IS %7$L',
  CASE WHEN conrelid <> 0 THEN 'TABLE' END, CASE WHEN conrelid = 0 THEN 'DOMAIN ' || contypid::regtype ELSE conrelid::regclass::text END, conname,
  CASE WHEN should_exempt THEN 'twoshape.is_apply_worker() OR' END, ${original-check},
  CASE WHEN connoinherit THEN 'NO INHERIT' END, obj_description(pg_constraint.oid, 'pg_constraint')) AS replacement
WHERE pg_constraint.oid = ANY (?::oid[]) AND pg_has_role(typowner, 'USAGE') IS NOT false
  AND NOT EXISTS (SELECT FROM pg_class WHERE coalesce(pg_partition_root(oid), oid) = conrelid AND NOT pg_has_role(relowner, 'USAGE'))
