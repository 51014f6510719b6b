-- The indexes and constraints that use a replaced column, and that contract can drop. A partition's copy of one is left out.
-- Parameters: the table; those columns; the widened ones among them; and the table and the name of each column that the
-- whole plan replaces.
WITH plan (table_id, replaced, widened) AS (SELECT ?::regclass, ?::name[], ?::name[]),
-- pg_partition_tree would keep the partitions' locks while a definition waits for the table's, and deadlock with TRUNCATE.
tables AS (
  WITH RECURSIVE tree (oid) AS (
    SELECT table_id::oid FROM plan
    UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid JOIN pg_class ON pg_class.oid = inhrelid AND relispartition)
  TABLE tree),
objects (catalog, id, relation_id, name, kind, index_id, definition) AS MATERIALIZED (
  SELECT coalesce(key.tableoid, pg_class.tableoid), coalesce(key.oid, indexrelid), indrelid, relname,
    CASE WHEN indisunique THEN 'UNIQUE_INDEX' ELSE 'INDEX' END,
    indexrelid, substr(definition, strpos(definition, target) + length(target))
  FROM tables JOIN pg_index ON indrelid = tables.oid JOIN pg_class ON pg_class.oid = indexrelid
    LEFT JOIN pg_constraint AS key ON conindid = indexrelid AND contype = 'p',
    pg_get_indexdef(indexrelid) AS definition,
    format(' ON %s%s ', CASE relkind WHEN 'I' THEN 'ONLY ' END, indrelid::regclass) AS target
  WHERE NOT relispartition AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid AND contype IN ('u', 'x'))
  UNION ALL
  SELECT pg_constraint.tableoid, pg_constraint.oid, conrelid, conname, 'CONSTRAINT',
    CASE WHEN contype <> 'f' THEN conindid END, pg_get_constraintdef(pg_constraint.oid)
  FROM tables JOIN pg_constraint ON conrelid = tables.oid
  WHERE contype IN ('c', 'f', 'u', 'x') AND conparentid = 0 AND coninhcount = 0
    AND NOT conname ^@ 'twoshape_foreign_key_needs_triggers_')
SELECT relation_id::regclass, relation_id = table_id, name, kind, definition, column_names,
  CASE WHEN catalog = 'pg_class'::regclass THEN id::regclass END,
  -- No expression or predicate uses a replaced column, so the definition has no constant of the old meaning.
  indisexclusion IS FALSE AND NOT EXISTS (
    SELECT FROM pg_attribute WHERE attrelid = relation_id AND attname = ANY (replaced)
      AND concat(indexprs, indpred) ~ (':varattno ' || attnum || ' ')),
  coalesce(indisvalid AND NOT indisexclusion, true),
  (SELECT spcname FROM pg_class JOIN pg_tablespace ON pg_tablespace.oid = reltablespace WHERE pg_class.oid = index_id),
  (SELECT description FROM pg_description WHERE classoid = catalog AND objoid = id),
  CASE WHEN indisprimary THEN format(concat(
    'ALTER TABLE %1$s ADD CONSTRAINT %2$I PRIMARY KEY USING INDEX %2$I; ',
    'COMMENT ON CONSTRAINT %2$I ON %1$s IS %3$L; COMMENT ON INDEX %4$s IS %5$L; ',
    CASE WHEN indisclustered THEN 'ALTER TABLE %1$s CLUSTER ON %2$I; ' END,
    CASE WHEN indisreplident THEN 'ALTER TABLE %1$s REPLICA IDENTITY USING INDEX %2$I; ' END),
    relation_id::regclass, name, obj_description(id, 'pg_constraint'), index_id::regclass,
    obj_description(index_id, 'pg_class')) END
FROM plan, objects LEFT JOIN pg_index ON indexrelid = index_id, LATERAL (
  SELECT array_agg(DISTINCT attname)
  FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
  WHERE (classid = catalog AND objid = id OR classid = 'pg_class'::regclass AND objid = index_id)
    AND refclassid = 'pg_class'::regclass AND refobjid = relation_id AND deptype = 'a') AS used (column_names)
-- An object that has been dropped since the snapshot has no definition.
WHERE definition IS NOT NULL AND (column_names && CASE WHEN indisprimary THEN widened ELSE replaced END OR EXISTS (
  SELECT FROM unnest(?::regclass[], ?::name[]) AS planned (parent_id, parent_column)
    JOIN pg_attribute ON attrelid = parent_id AND attname = parent_column
    JOIN pg_constraint ON confrelid = parent_id AND attnum = ANY (confkey)
  WHERE catalog = pg_constraint.tableoid AND id = pg_constraint.oid))
ORDER BY name, 1
