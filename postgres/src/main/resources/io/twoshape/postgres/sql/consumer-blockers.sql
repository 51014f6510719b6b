-- What would make a consumer of this database miss a change, or stop, at the other site.
, user_slots AS (${user-slots})
SELECT 'two-phase-slot', ARRAY[slot_name]::text[] FROM user_slots WHERE two_phase
UNION ALL
SELECT 'origin-filter', ARRAY[slot_name]::text[] FROM user_slots WHERE filters_origin
UNION ALL
SELECT 'all-tables-publication', ARRAY[quote_ident(pubname), coalesce((
  SELECT string_agg(DISTINCT quote_ident(nspname), ', ') FROM user_relations
  WHERE relkind IN ('r', 'p') AND nspname !~ '^twoshape_'), 'public')]::text[]
FROM pg_publication WHERE puballtables
UNION ALL
SELECT 'published-unlogged-table', ARRAY[name, quote_ident(pubname)]::text[] FROM user_relations, pg_publication
WHERE relkind = 'r' AND relpersistence = 'u' AND (puballtables OR (pg_publication.oid, nspname) IN (
  SELECT pnpubid, nspname FROM pg_publication_namespace JOIN pg_namespace ON pg_namespace.oid = pnnspid))
