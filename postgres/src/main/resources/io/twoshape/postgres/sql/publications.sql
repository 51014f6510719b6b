-- The users' publications: the quoted name, the script that creates one, that script without its row filters,
-- a script that prints those (see objects.sql), the quoted owner, and whether that is an ordinary role.
SELECT quote_ident(pubname), concat(head, ' FOR ' || filtered_members, tail), concat(head, ' FOR ' || members, tail),
  coalesce('CREATE VIEW twoshape_probe.probe AS ' || filter_query
    || '; SELECT pg_get_viewdef(''twoshape_probe.probe''::regclass)', ''),
  quote_ident(rolname), NOT rolsuper AND rolname <> session_user AND pubowner NOT IN (${provider-roles})
FROM pg_publication JOIN pg_roles ON pg_roles.oid = pubowner, LATERAL (
  SELECT format('CREATE PUBLICATION %I%s', pubname, CASE WHEN puballtables THEN ' FOR ALL TABLES' END),
    concat(
      format(' WITH (publish = %L', concat_ws(', ',
        CASE WHEN pubinsert THEN 'insert' END, CASE WHEN pubupdate THEN 'update' END,
        CASE WHEN pubdelete THEN 'delete' END, CASE WHEN pubtruncate THEN 'truncate' END)),
      CASE WHEN pubviaroot THEN ', publish_via_partition_root = true' END,
      CASE WHEN to_jsonb(pg_publication) ->> 'pubgencols' = 's' THEN ', publish_generated_columns = stored' END, ')',
      format('; COMMENT ON PUBLICATION %I IS ', pubname)
        || quote_literal(obj_description(pg_publication.oid, 'pg_publication')))
) AS texts (head, tail), LATERAL (
  SELECT string_agg(member, ', ' ORDER BY member COLLATE "C"),
    string_agg(concat(member, ' WHERE (' || row_filter || ')'), ', ' ORDER BY member COLLATE "C"),
    string_agg('SELECT ' || row_filter || ' AS value FROM ' || table_name, ' UNION ALL ' ORDER BY member COLLATE "C")
  FROM (
    SELECT concat('TABLE ONLY ', prrelid::regclass, (
        SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')'
        FROM pg_attribute WHERE attrelid = prrelid AND attnum = ANY (prattrs))),
      prrelid::regclass::text, pg_get_expr(prqual, prrelid)
    FROM pg_publication_rel WHERE prpubid = pg_publication.oid
    UNION ALL
    SELECT 'TABLES IN SCHEMA ' || pnnspid::regnamespace, NULL, NULL
    FROM pg_publication_namespace WHERE pnpubid = pg_publication.oid
  ) AS entries (member, table_name, row_filter)
) AS lists (members, filtered_members, filter_query)
WHERE pubname NOT IN ('twoshape', 'twoshape_heartbeats')
