-- Why a virtual column that fails would also fail or change the new version's statements. The parameter is the table.
SELECT reason FROM pg_class AS stored, LATERAL (VALUES
  -- ATTACH PARTITION would refuse a table without such a column.
  ('it is partitioned', relkind = 'p' OR relispartition),
  ('a site move or another publication replicates it', EXISTS (
    SELECT FROM pg_publication, pg_get_publication_tables(pubname) WHERE relid = stored.oid)),
  -- Column number 0 is the whole row.
  ('a policy uses its whole row', EXISTS (
    SELECT FROM pg_policy WHERE polrelid = stored.oid AND concat(polqual, polwithcheck) ~ ':varattno 0 ')),
  ('a trigger may use its whole row', EXISTS (
    SELECT FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid JOIN pg_language ON pg_language.oid = prolang
    WHERE tgrelid = stored.oid AND NOT tgisinternal AND tgname !~ '^[!~]?twoshape_' AND (
      tgqual ~ ':varattno 0 ' OR coalesce(tgoldtable, tgnewtable) IS NOT NULL OR tgtype & 1 = 1 AND (
        lanname <> 'plpgsql'
        OR regexp_replace(prosrc, '\mRETURN\s+(?:NEW|OLD)\s*;', '', 'gi') ~* '\m(?:NEW|OLD)\M(?!\s*\.\s*[\w"])'))))
) AS reasons (reason, applies)
WHERE stored.oid = ?::regclass AND applies
