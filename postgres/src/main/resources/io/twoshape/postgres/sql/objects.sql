-- The name and definition of everything that must be equal at both sites.
SELECT format('column %s.%I', name, attname), concat_ws(' ', format_type(atttypid, atttypmod), attnotnull, pg_get_expr(adbin, adrelid))
FROM user_relations JOIN pg_attribute ON attrelid = user_relations.oid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
WHERE relkind NOT IN ('i', 'I') AND attnum > 0 AND NOT attisdropped
UNION ALL
SELECT 'index ' || name, pg_get_indexdef(oid) FROM user_relations JOIN pg_index ON indexrelid = oid WHERE indisvalid AND indexprs IS NULL AND indpred IS NULL
UNION ALL
-- A restored expression can print differently, so these are compared by name only.
SELECT 'index ' || name, '' FROM user_relations JOIN pg_index ON indexrelid = oid WHERE indisvalid AND NOT (indexprs IS NULL AND indpred IS NULL)
UNION ALL
SELECT format('constraint %I on %s', conname, name), contype::text FROM user_relations JOIN pg_constraint ON conrelid = user_relations.oid
WHERE contype <> 'n' AND conparentid = 0
UNION ALL
SELECT format('trigger %I on %s', tgname, name), tgenabled::text FROM user_relations JOIN pg_trigger ON tgrelid = user_relations.oid WHERE NOT tgisinternal
UNION ALL
SELECT format('policy %I on %s', polname, name), polcmd::text FROM user_relations JOIN pg_policy ON polrelid = user_relations.oid
UNION ALL
SELECT DISTINCT format('the grant of %s on %s to %s', privilege_type, name, grantee::regrole), ''
FROM user_relations JOIN pg_class USING (oid), aclexplode(relacl) WHERE grantee <> pg_class.relowner
UNION ALL
SELECT 'function ' || oid::regprocedure, hashtextextended(prosrc, 0)::text FROM pg_proc
WHERE pronamespace::regnamespace::text !~ '^(pg_|information_schema$|twoshape)'
  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = pg_proc.oid AND deptype = 'e')
UNION ALL
SELECT format('value %L of type %s', enumlabel, enumtypid::regtype), '' FROM pg_enum
