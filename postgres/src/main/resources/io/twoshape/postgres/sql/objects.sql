-- Everything that must be equal at both sites: a name, a definition, and a script that prints the object's expressions.
-- A restored expression can print differently, so unequal scripts are compared by their results.
, time_dependent_checks AS (${time-dependent-checks}),
extension_families AS (SELECT objid FROM pg_depend WHERE classid = 'pg_opfamily'::regclass AND deptype = 'e'),
candidates (catalog, id, owner, acl, acl_kind, fields) AS (
  SELECT tableoid, oid, relowner, relacl, CASE relkind WHEN 'S' THEN 's' ELSE 'r' END, NULL::jsonb FROM pg_class WHERE relkind NOT IN ('i', 'I', 't', 'c')
  UNION ALL SELECT tableoid, oid, nspowner, nspacl, 'n', NULL FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$|twoshape)'
  UNION ALL SELECT tableoid, oid, proowner, proacl, 'f', NULL FROM pg_proc
  UNION ALL SELECT tableoid, oid, typowner, typacl, 'T', NULL FROM pg_type
  UNION ALL SELECT tableoid, oid, lanowner, lanacl, 'l', to_jsonb(t) FROM pg_language AS t
  UNION ALL SELECT tableoid, oid, fdwowner, fdwacl, 'F', to_jsonb(t) FROM pg_foreign_data_wrapper AS t
  UNION ALL SELECT tableoid, oid, srvowner, srvacl, 'S', to_jsonb(t) FROM pg_foreign_server AS t
  UNION ALL SELECT tableoid, oid, collowner, NULL, NULL, to_jsonb(t) - 'collversion' FROM pg_collation AS t
  UNION ALL SELECT tableoid, oid, conowner, NULL, NULL, to_jsonb(t) FROM pg_conversion AS t
  UNION ALL SELECT tableoid, oid, oprowner, NULL, NULL, to_jsonb(t) FROM pg_operator AS t WHERE oprcode <> 0
  UNION ALL SELECT tableoid, oid, opcowner, NULL, NULL, to_jsonb(t) FROM pg_opclass AS t
  UNION ALL SELECT tableoid, oid, opfowner, NULL, NULL, to_jsonb(t) FROM pg_opfamily AS t
  UNION ALL SELECT tableoid, oid, stxowner, NULL, NULL, to_jsonb(t) - 'stxkeys' FROM pg_statistic_ext AS t
  UNION ALL SELECT tableoid, oid, cfgowner, NULL, NULL, to_jsonb(t) FROM pg_ts_config AS t
  UNION ALL SELECT tableoid, oid, dictowner, NULL, NULL, to_jsonb(t) FROM pg_ts_dict AS t
  UNION ALL SELECT tableoid, oid, NULL, NULL, NULL, to_jsonb(t) FROM pg_ts_parser AS t
  UNION ALL SELECT tableoid, oid, NULL, NULL, NULL, to_jsonb(t) FROM pg_ts_template AS t
  UNION ALL SELECT tableoid, oid, NULL, NULL, NULL, to_jsonb(t) FROM pg_am AS t
  UNION ALL SELECT tableoid, oid, NULL, NULL, NULL, to_jsonb(t) FROM pg_amop AS t WHERE amopfamily NOT IN (TABLE extension_families)
  UNION ALL SELECT tableoid, oid, NULL, NULL, NULL, to_jsonb(t) FROM pg_amproc AS t WHERE amprocfamily NOT IN (TABLE extension_families)
  UNION ALL SELECT tableoid, oid, NULL, NULL, NULL, to_jsonb(t) FROM pg_cast AS t
  UNION ALL SELECT tableoid, oid, NULL, NULL, NULL, to_jsonb(t) FROM pg_transform AS t),
-- An id below 16384 is built in, as is 2200, that of schema public.
objects AS (
  SELECT candidates.*, type || ' ' || identity AS name
  FROM (SELECT * FROM candidates WHERE (id >= 16384 OR id = 2200 AND acl_kind = 'n') AND NOT EXISTS (
          SELECT FROM pg_depend WHERE classid = catalog AND objid = id AND (deptype = 'e' OR deptype = 'i' AND classid <> 'pg_class'::regclass)) OFFSET 0) AS candidates,
    pg_identify_object(catalog, id, 0)
  WHERE identity IS NOT NULL AND coalesce(schema, '') !~ '^"?(pg_t|information_schema$|twoshape)'),
relations AS (SELECT name, pg_class.* FROM user_relations JOIN pg_class USING (oid)),
columns AS (
  SELECT name AS relation, format('column %s.%I', name, attname) AS name, relowner, relispartition, pg_attribute.*
  FROM relations JOIN pg_attribute ON attrelid = oid WHERE relkind NOT IN ('i', 'I') AND attnum > 0 AND NOT attisdropped),
definitions (name, definition, query) AS (
  SELECT name, jsonb_build_array(
    -- Version 17 has renamed a column of pg_collation, and stores a default statistics target as NULL instead of -1.
    (SELECT jsonb_object_agg(replace(key, 'colliculocale', 'colllocale'), CASE
       WHEN key = 'stxstattarget' AND value = '-1' THEN 'null'
       WHEN atttypid = 'text[]'::regtype AND value <> 'null' THEN (SELECT jsonb_agg(item ORDER BY item) FROM jsonb_array_elements(value) AS item) ELSE value END)
     FROM jsonb_each(fields) JOIN pg_attribute ON attrelid = catalog AND attname = key WHERE atttypid <> ALL ('{oid, aclitem[], pg_node_tree}'::regtype[])),
    ARRAY(SELECT DISTINCT (pg_identify_object(refclassid, refobjid, refobjsubid)).identity FROM pg_depend WHERE classid = catalog AND objid = id ORDER BY 1))::text, NULL
  FROM objects WHERE fields IS NOT NULL
  UNION ALL
  SELECT objects.name, ROW(relkind, relpersistence, relrowsecurity, relforcerowsecurity, relreplident, reloftype::regtype, pg_get_expr(relpartbound, oid),
    ARRAY(SELECT unnest(reloptions || ftoptions) ORDER BY 1), (SELECT srvname FROM pg_foreign_server WHERE oid = ftserver),
    ARRAY(SELECT ROW(inhparent::regclass, inhdetachpending) FROM pg_inherits WHERE inhrelid = id ORDER BY inhseqno),
    CASE WHEN partexprs IS NULL THEN pg_get_partkeydef(oid) ELSE partstrat::text END,
    seqtypid::regtype, seqstart, seqincrement, seqmax, seqmin, seqcache, seqcycle,
    ARRAY(SELECT (pg_identify_object(refclassid, refobjid, refobjsubid)).identity FROM pg_depend WHERE relkind = 'S' AND classid = catalog AND objid = id AND deptype = 'a'))::text,
    CASE WHEN relkind IN ('v', 'm') THEN pg_get_viewdef(oid) ELSE 'SELECT ROW(' || pg_get_expr(partexprs, oid) || ') IS NULL FROM ' || relations.name END
  FROM objects JOIN relations ON catalog = 'pg_class'::regclass AND oid = id
    LEFT JOIN pg_foreign_table ON ftrelid = id LEFT JOIN pg_partitioned_table ON partrelid = id LEFT JOIN pg_sequence ON seqrelid = id
  UNION ALL
  -- From version 17, a partition's column has its parent's identity. A sequence shows a partition's own.
  SELECT name, ROW(format_type(atttypid, atttypmod), attnotnull, CASE WHEN NOT relispartition THEN attidentity END,
      attgenerated, attcollation::regcollation, ARRAY(SELECT unnest(attfdwoptions) ORDER BY 1))::text,
    'SELECT ' || pg_get_expr(adbin, adrelid) || ' AS value FROM ' || relation
  FROM columns LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
    -- pg_dump writes DEFAULT NULL for a partition that lacks its parent's default.
    AND (pg_get_expr(adbin, adrelid) !~ '^NULL::' OR atttypid IN (SELECT oid FROM pg_type WHERE typdefaultbin IS NOT NULL))
  UNION ALL
  SELECT 'the column order of ' || relation, array_agg(attname ORDER BY attnum)::text, NULL FROM columns GROUP BY relation
  UNION ALL
  SELECT 'index ' || name, ROW(indrelid::regclass, (SELECT amname FROM pg_am WHERE oid = relam), indisunique, indnullsnotdistinct, indisreplident, indnkeyatts, indoption, ARRAY(SELECT unnest(reloptions) ORDER BY 1),
    ARRAY(SELECT ROW(attname, opcname, collation_id::regcollation)
          FROM unnest(indkey::int2[], indclass::oid[], indcollation::oid[]) WITH ORDINALITY AS part (number, class_id, collation_id, index)
            LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = number LEFT JOIN pg_opclass ON pg_opclass.oid = class_id ORDER BY index))::text,
    format('SELECT ROW(%s) IS NULL FROM %s WHERE %s', pg_get_expr(indexprs, indrelid), indrelid::regclass, coalesce(pg_get_expr(indpred, indrelid), 'true'))
  FROM relations JOIN pg_index ON indexrelid = oid WHERE indisvalid
  UNION ALL
  -- A partition's copy of a constraint has a generated name, and so has a NOT NULL constraint. A purge validates the driver's own at the primary only.
  -- The standby cannot validate a time-dependent check that older rows violate.
  SELECT format('constraint %I on %s', conname, name),
    CASE WHEN contype IN ('c', 'x') THEN ROW(contype, convalidated OR conname ^@ 'twoshape_' OR pg_constraint.oid IN (TABLE time_dependent_checks), connoinherit, condeferrable, condeferred, conexclop::regoperator[], to_jsonb(pg_constraint) @> '{"conenforced": false}')::text
      ELSE pg_get_constraintdef(pg_constraint.oid) END,
    'SELECT ' || ${original-check} || ' AS value FROM ' || name
  FROM relations JOIN pg_constraint ON conrelid = relations.oid WHERE contype <> 'n' AND conparentid = 0 AND coninhcount = 0
    -- Each site adds this check to the partitions that it has at the time. See ForeignKeyGuard.
    AND NOT conname ^@ 'twoshape_foreign_key_needs_triggers_'
  UNION ALL
  SELECT format('constraint %I on %s', conname, name), (convalidated OR pg_constraint.oid IN (TABLE time_dependent_checks))::text,
    format('SELECT %s FROM CAST(NULL AS %s) AS value', ${original-check}, format_type(typbasetype, typtypmod))
  FROM objects JOIN pg_type ON catalog = pg_type.tableoid AND oid = id JOIN pg_constraint ON contypid = id WHERE contype = 'c'
  UNION ALL
  SELECT format('trigger %I on %s', tgname, name), tgenabled::text || regexp_replace(text, ' WHEN \(.*\) EXECUTE FUNCTION', ''),
    'SELECT ' || substring(text FROM ' WHEN (\(.*\)) EXECUTE FUNCTION') || format(' AS value FROM %s AS old, %1$s AS new', name)
  FROM relations JOIN pg_trigger ON tgrelid = relations.oid, pg_get_triggerdef(pg_trigger.oid) AS text WHERE NOT tgisinternal
  UNION ALL
  SELECT 'the number of disabled constraint triggers on ' || name, count(*)::text, NULL
  FROM relations JOIN pg_trigger ON tgrelid = relations.oid WHERE tgisinternal AND tgenabled <> 'O' GROUP BY name
  UNION ALL
  SELECT format('policy %I on %s', polname, name), ROW(polcmd, polpermissive, ARRAY(SELECT unnest(polroles)::regrole::text ORDER BY 1))::text,
    format('SELECT ROW(%s) IS NULL AS visible, ROW(%s) IS NULL AS writable FROM %s', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid), name)
  FROM relations JOIN pg_policy ON polrelid = relations.oid
  UNION ALL
  SELECT name, ROW(typtype, typnotnull, format_type(typbasetype, typtypmod), typcollation::regcollation, typinput, typoutput,
    ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = id ORDER BY enumsortorder),
    rngsubtype::regtype, rngmultitypid::regtype, rngcollation::regcollation, rngcanonical, rngsubdiff)::text, 'SELECT ' || pg_get_expr(typdefaultbin, 0)
  FROM objects JOIN pg_type ON catalog = pg_type.tableoid AND oid = id LEFT JOIN pg_range ON rngtypid = id
  UNION ALL
  SELECT name, ROW(to_jsonb(pg_aggregate) - '{aggsortop, aggtranstype, aggmtranstype}'::text[], aggsortop::regoperator, aggtranstype::regtype, aggmtranstype::regtype)::text, NULL
  FROM objects JOIN pg_aggregate ON catalog = 'pg_proc'::regclass AND aggfnoid = id
  UNION ALL
  SELECT 'the mapping of ' || name, array_agg(ROW(maptokentype, mapdict::regdictionary) ORDER BY maptokentype, mapseqno)::text, NULL
  FROM objects JOIN pg_ts_config_map ON catalog = 'pg_ts_config'::regclass AND mapcfg = id GROUP BY name
  UNION ALL
  SELECT format('the user mapping for %I on server %I', usename, srvname), ARRAY(SELECT unnest(umoptions) ORDER BY 1)::text, NULL FROM pg_user_mappings
  UNION ALL
  SELECT format('extension %I', extname), extnamespace::regnamespace::text, NULL FROM pg_extension
  UNION ALL
  SELECT 'the owner of ' || name, owner::regrole::text, NULL FROM objects WHERE owner IS NOT NULL
  UNION ALL
  SELECT format('the grant of %s on %s to %s', privilege_type, name, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END), bool_or(is_grantable)::text, NULL
  FROM (SELECT name, coalesce(acl, acldefault(acl_kind::"char", owner)) FROM objects
        UNION ALL SELECT name, attacl FROM columns
        UNION ALL SELECT 'future objects ' || (pg_identify_object(tableoid, oid, 0)).identity, defaclacl FROM pg_default_acl
       ) AS acls (name, acl), aclexplode(nullif(acl, '{}')) GROUP BY 1
  UNION ALL
  SELECT format('the grant of %s on the database to %s', privilege_type, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END), bool_or(is_grantable)::text, NULL
  FROM pg_database, aclexplode(nullif(coalesce(datacl, acldefault('d', datdba)), '{}')) WHERE datname = current_database() AND privilege_type <> 'CONNECT' GROUP BY 1
  UNION ALL
  -- Of built-in objects and an extension's, only a change to who can use them counts.
  SELECT 'the access to ' || (pg_identify_object(catalog, id, 0)).identity, access[1], NULL
  FROM candidates LEFT JOIN pg_depend ON classid = catalog AND objid = id AND deptype = 'e'
    LEFT JOIN pg_init_privs ON classoid = catalog AND objoid = id AND pg_init_privs.objsubid = 0, LATERAL (
    SELECT array_agg(ARRAY(
      SELECT ROW(privilege_type, CASE WHEN min(grantee) <> 0 THEN array_agg(DISTINCT grantee::regrole::text) END)
      FROM aclexplode(nullif(version, '{}')) WHERE grantee <> owner AND grantee NOT IN (${provider-roles})
      GROUP BY privilege_type ORDER BY privilege_type)::text ORDER BY index)
    FROM (VALUES (1, acl), (2, coalesce(initprivs, acldefault(acl_kind::"char", owner)))) AS versions (index, version)) AS compared (access)
  WHERE acl IS NOT NULL AND (deptype = 'e' OR id < 16384 AND (pg_identify_object(catalog, id, 0)).schema = 'pg_catalog') AND access[1] <> access[2]
  UNION ALL
  SELECT format('the %s of %s %s', kind, type, identity), text, NULL
  FROM (SELECT classoid, objoid, objsubid, 'comment', description FROM pg_description
        UNION ALL SELECT classoid, objoid, objsubid, provider || ' label', label FROM pg_seclabel) AS notes (catalog, id, number, kind, text),
    pg_identify_object(catalog, id, number)
  WHERE id >= 16384 AND catalog <> 'pg_namespace'::regclass AND (catalog, id) IN (SELECT catalog, id FROM objects))
SELECT name, coalesce(definition, ''), coalesce('CREATE VIEW twoshape_probe.probe AS ' || query || '; SELECT pg_get_viewdef(''twoshape_probe.probe''::regclass)', '') FROM definitions
UNION ALL
-- Servers offer different versions, so one counts only if the target can update to it.
SELECT format('the version of extension %I', extname), '',
  format('SELECT coalesce((SELECT target FROM pg_extension_update_paths(extname) WHERE source = extversion AND target = %L AND path IS NOT NULL), extversion) FROM pg_extension WHERE extname = %L', extversion, extname)
FROM pg_extension
UNION ALL
SELECT name, '', regexp_replace(pg_get_functiondef(id), '^(CREATE OR REPLACE \w+ )(("[^"]*")+|[^".]+)', '\1twoshape_probe')
  || '; SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = ''twoshape_probe''::regnamespace'
FROM objects JOIN pg_proc ON catalog = pg_proc.tableoid AND oid = id WHERE prokind <> 'a'
UNION ALL
SELECT format('rule %I on %s', rulename, name), ev_enabled::text,
  format('CREATE TABLE twoshape_probe.probe (LIKE %s); %s SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class = ''twoshape_probe.probe''::regclass',
         name, overlay(text PLACING ' TO twoshape_probe.probe' FROM strpos(text, ' TO ' || name) FOR length(' TO ' || name)))
FROM relations JOIN pg_rewrite ON ev_class = relations.oid AND rulename <> '_RETURN', pg_get_ruledef(pg_rewrite.oid) AS text
