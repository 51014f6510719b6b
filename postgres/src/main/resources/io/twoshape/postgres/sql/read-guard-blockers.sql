-- Why a virtual column that fails would also fail or change the new version's statements. Parameters: the table, its
-- view's schema, and the stored names of its old columns.
SELECT reason FROM (SELECT ?::regclass, ?::name, ?::name[]) AS plan (table_id, view_schema, old_names)
  JOIN pg_class AS stored ON stored.oid = table_id JOIN pg_namespace AS schema ON schema.oid = relnamespace, LATERAL (VALUES
  -- ATTACH PARTITION would refuse a table without such a column.
  ('it is partitioned', relkind = 'p' OR relispartition),
  ('a site move or another publication replicates it', EXISTS (
    SELECT FROM pg_publication, pg_get_publication_tables(pubname) WHERE relid = stored.oid)),
  -- A statement that is prepared meanwhile keeps its types, and a virtual column can have only a built-in one.
  ('an old column has a user-defined type', EXISTS (
    SELECT FROM pg_attribute WHERE attrelid = stored.oid AND attname = ANY (old_names) AND atttypid >= 12000)),
  -- Column number 0 is the whole row.
  ('a view, a rule or a policy may use its whole row', EXISTS (
    SELECT FROM pg_depend JOIN (
      SELECT tableoid, oid, ev_class, ev_action::text FROM pg_rewrite
      UNION ALL SELECT tableoid, oid, polrelid, concat(polqual, polwithcheck) FROM pg_policy
    ) AS objects (class_id, object_id, relation_id, expression) ON classid = class_id AND objid = object_id
      JOIN pg_class ON pg_class.oid = relation_id
    WHERE refclassid = 'pg_class'::regclass AND refobjid = stored.oid AND expression ~ ':varattno 0 '
      AND relnamespace IS DISTINCT FROM to_regnamespace(quote_ident(view_schema)))),
  -- Any other function reaches the view under the new version's search_path.
  ('a function may use its whole row', EXISTS (
    SELECT FROM pg_proc JOIN pg_namespace ON pg_namespace.oid = pronamespace
    WHERE pg_proc.oid >= 16384 AND nspname !~ '^twoshape(?:_table_|$)' AND (
      prosqlbody::text ~ (':relid ' || stored.oid || ' ') AND prosqlbody::text ~ ':varattno 0 '
      OR prosrc ~* (CASE WHEN proconfig::text ~ 'search_path=' THEN '\m' ELSE '\m' || twoshape.format_name_pattern(schema.nspname) || '"?\s*\.\s*"?' END
                    || twoshape.format_name_pattern(stored.relname) || '\M')))),
  ('a trigger may use its whole row', EXISTS (
    SELECT FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid JOIN pg_language ON pg_language.oid = prolang
    WHERE tgrelid = stored.oid AND NOT tgisinternal AND tgname !~ '^[!~]?twoshape_' AND (
      tgqual ~ ':varattno 0 ' OR coalesce(tgoldtable, tgnewtable) IS NOT NULL OR tgtype & 1 = 1 AND (
        lanname <> 'plpgsql'
        OR regexp_replace(prosrc, '\mRETURN\s+(?:NEW|OLD)\s*;', '', 'gi') ~* '\m(?:NEW|OLD)\M(?!\s*\.\s*[\w"])'))))
) AS reasons (reason, applies)
WHERE applies
