-- What would stop a new copy or its stream.
, part_types AS (
  -- The types by which the standby finds a row of a table without a key.
  WITH RECURSIVE parts (name, attname, type_id, collation_id) AS (
    SELECT table_name, attname, atttypid, attcollation FROM (${row-identities}) AS identities JOIN pg_attribute ON attrelid = table_id
    WHERE attnum > 0 AND NOT attisdropped AND index_id IS NULL
    UNION
    SELECT name, parts.attname, coalesce(atttypid, nullif(typbasetype, 0), typelem), coalesce(attcollation, 0)
    FROM parts JOIN pg_type ON oid = type_id LEFT JOIN pg_attribute ON attrelid = typrelid AND attnum > 0 AND NOT attisdropped
    WHERE typtype IN ('c', 'd') OR typcategory = 'A')
  TABLE parts),
function_users AS (
  SELECT tableoid, oid FROM pg_constraint UNION ALL SELECT tableoid, oid FROM pg_class WHERE relkind IN ('i', 'p')
  UNION ALL SELECT pg_attrdef.tableoid, oid FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE attgenerated <> ''),
${row-functions},
-- Each site computes a stored generated column.
generating_functions AS (
  SELECT attrelid, attname, attinhcount, pg_proc.oid::regprocedure AS function_id, proconfig, CASE WHEN prokind = 'f' THEN pg_get_functiondef(pg_proc.oid) END AS definition
  FROM pg_attribute JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
    JOIN pg_depend ON classid = pg_attrdef.tableoid AND objid = pg_attrdef.oid JOIN pg_proc ON refclassid = pg_proc.tableoid AND refobjid = pg_proc.oid
    JOIN pg_language ON pg_language.oid = prolang AND lanname NOT IN ('c', 'internal')
  WHERE attgenerated = 's'),
-- The types of a server's own counters, and those that contain one.
counter_types AS (
  WITH RECURSIVE types (id) AS (
    SELECT unnest('{xid, xid8, pg_snapshot, txid_snapshot, pg_lsn}'::regtype[])::oid
    UNION
    SELECT container FROM types JOIN (
      SELECT oid, coalesce(nullif(typbasetype, 0), typelem) FROM pg_type
      UNION ALL SELECT reltype, atttypid FROM pg_class JOIN pg_attribute ON attrelid = oid WHERE relkind = 'c'
    ) AS parts (container, part) ON part = id)
  TABLE types),
counter_call (pattern) AS (
  VALUES ('\m(txid_current(_snapshot)?|pg_current_(xact_id|snapshot|wal(_insert|_flush)?_lsn))(_if_assigned)?"?\s*\('))
SELECT DISTINCT 'inexact-equality', ARRAY[name, quote_ident(attname), type_id::regtype::text]::text[]
FROM part_types JOIN pg_type ON oid = type_id
WHERE typname = 'citext' OR collation_id IN (SELECT oid FROM pg_collation WHERE NOT collisdeterministic)
  OR typtype = 'b' AND typcategory <> 'A' AND NOT EXISTS (
    SELECT FROM pg_opclass JOIN pg_am ON pg_am.oid = opcmethod WHERE opcdefault AND amname IN ('btree', 'hash')
      AND (opcintype = type_id OR opcintype IN (SELECT casttarget FROM pg_cast WHERE castsource = type_id AND castmethod = 'b' AND castcontext = 'i')))
UNION ALL
SELECT 'server-counter', ARRAY[format('%s.%I', name, attname), 'column']
FROM user_relations JOIN pg_attribute ON attrelid = user_relations.oid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum, counter_call
WHERE relkind IN ('r', 'p') AND attnum > 0 AND attinhcount = 0
  AND (atttypid IN (TABLE counter_types) OR CASE attgenerated WHEN '' THEN pg_get_expr(adbin, 0) ~ pattern END)
UNION ALL
SELECT 'server-counter', ARRAY[oid::regtype::text, 'domain'] FROM pg_type, counter_call WHERE typdefault ~ pattern
UNION ALL
SELECT 'server-counter', ARRAY[oid::regprocedure::text, 'function'] FROM pg_proc, counter_call
WHERE CASE WHEN oid >= 16384 AND pronamespace::regnamespace::text !~ '^(pg_|twoshape)' THEN coalesce(pg_get_function_sqlbody(oid), prosrc) ~* pattern END
  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = pg_proc.tableoid AND objid = pg_proc.oid AND deptype = 'e')
UNION ALL
SELECT 'unvalidated-domain', ARRAY[quote_ident(conname), contypid::regtype::text]::text[]
FROM pg_constraint WHERE contypid <> 0 AND NOT convalidated AND oid NOT IN (${time-dependent-checks})
UNION ALL
-- Making a table logged rewrites it under a lock, at about 100 MB/s.
SELECT 'unlogged-table', ARRAY[name, pg_size_pretty(pg_total_relation_size(oid))]::text[] FROM user_relations
WHERE CASE WHEN relkind = 'r' AND relpersistence = 'u' THEN pg_total_relation_size(oid) > pg_size_bytes('32MB') END
UNION ALL
SELECT 'enum-hash-partition', ARRAY[partrelid::regclass]::text[]
FROM pg_partitioned_table WHERE partstrat = 'h' AND EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (partclass) AND opcintype = 'anyenum'::regtype)
UNION ALL
${search-path-blockers}
UNION ALL
-- IMMUTABLE is often declared for a cast that depends on the time zone.
SELECT DISTINCT 'generated-time-zone', ARRAY[function_id]::text[]
FROM generating_functions WHERE coalesce(proconfig::text, '') !~* 'timezone=' AND definition ~* 'timestamptz|with time zone|to_timestamp'
UNION ALL
SELECT DISTINCT 'generated-volatile',
       ARRAY[function_id::text, call[1], attrelid::regclass::text, quote_ident(attname)]::text[]
FROM generating_functions, regexp_replace(lower(definition), '(''[^'']*'')|' || ${comment-pattern}, '\1 ', 'g') AS code, regexp_match(
  -- A literal may be dynamic SQL, and a backslash may escape its quote.
  CASE WHEN code ~ '\m(execute\M|query_to_xml|ts_stat|dblink)|\\''' THEN code ELSE regexp_replace(code, '''[^'']*''', ' ', 'g') END,
  ${clock-pattern} || '|\m(?:(?:current_setting|random|gen_random_uuid|nextval)(?=\s*\()|(?:current|session)_user\M)') AS call
WHERE attinhcount = 0 AND call IS NOT NULL
