-- What keeps widen_integer from replacing a column. Parameters: the table and the column.
WITH plan (table_id, column_name) AS (SELECT ?::regclass, ?::name),
columns AS (
  SELECT pg_attribute.* FROM plan JOIN pg_attribute ON attname = column_name
  WHERE attrelid = table_id OR attrelid IN (SELECT relid FROM pg_partition_tree(table_id))),
constraints AS (SELECT pg_constraint.* FROM columns JOIN pg_constraint ON conrelid = attrelid AND attnum = ANY (conkey)),
sequences (id) AS (SELECT seqrelid FROM plan, LATERAL (${changed-sequences}) AS changed),
reasons (reason) AS (
  SELECT 'its type is ' || format_type(atttypid, atttypmod) FROM columns
  WHERE atttypid <> ALL ('{smallint, integer, bigint}'::regtype[])
  UNION
  SELECT 'it is part of a partition key' FROM columns
    JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = attrelid AND objsubid = attnum AND deptype = 'i'
  UNION
  SELECT 'it is part of the primary key of a partitioned table' FROM plan JOIN pg_class ON oid = table_id, constraints
  WHERE relkind = 'p' AND contype = 'p'
  UNION
  SELECT 'its primary key is deferrable' FROM constraints WHERE contype = 'p' AND condeferrable
  UNION
  SELECT format('its foreign key %I has the action SET DEFAULT', conname) FROM constraints
  WHERE 'd' IN (confupdtype, confdeltype)
  UNION
  SELECT format('role %I does not own its sequence %s', current_user, id) FROM sequences JOIN pg_class ON oid = id
  WHERE NOT pg_has_role(relowner, 'USAGE')
  UNION
  SELECT format('%s uses the sequence of its identity', pg_describe_object(classid, objid, 0))
  FROM columns, sequences JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = id WHERE attidentity <> '')
SELECT 'widen-column', ARRAY[column_name::text, reason] FROM plan, reasons
UNION
SELECT 'column-order', ARRAY[column_name::text] FROM plan JOIN columns ON attrelid = table_id
WHERE EXISTS (
  SELECT FROM pg_attribute AS later
  WHERE later.attrelid = table_id AND later.attnum > columns.attnum AND NOT later.attisdropped
    AND NOT later.attname ^@ 'twoshape_')
UNION
SELECT 'key-dependent', ARRAY[pg_describe_object(classid, objid, 0), conrelid::regclass::text]
FROM constraints JOIN pg_depend ON refclassid = 'pg_constraint'::regclass AND refobjid = oid AND deptype = 'n'
WHERE contype = 'p'
ORDER BY 1, 2
