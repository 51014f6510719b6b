-- The steps of widen_integer that give a column's default, sequence and identity to its bigint copy.

-- Lists the sequences that the column owns, and the narrow ones that its default uses.
CREATE OR REPLACE FUNCTION twoshape.list_changed_sequences(table_id regclass, column_name name)
RETURNS SETOF regclass LANGUAGE sql STABLE AS $$
  ${changed-sequences}
$$;

-- Gives a sequence the privileges of another one, which are null for the default ones.
CREATE OR REPLACE FUNCTION twoshape.restore_sequence_privileges(sequence_id regclass, privileges aclitem[])
RETURNS void LANGUAGE sql AS $$
  SELECT twoshape.run_script(string_agg(format(template, privilege_type, sequence_id,
    CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
    CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END), ';' ORDER BY step, entry.ordinality))
  FROM pg_class, LATERAL (VALUES (1, 'REVOKE %s ON SEQUENCE %s FROM %s', relacl),
                                 (2, 'GRANT %s ON SEQUENCE %s TO %s %s', privileges)) AS steps (step, template, acl),
    aclexplode(coalesce(acl, acldefault('s', relowner))) WITH ORDINALITY AS entry
  WHERE oid = sequence_id AND relacl IS DISTINCT FROM privileges HAVING count(*) > 0
$$;

-- An identity's sequence cannot change its column, so an equal one takes its name and its position.
CREATE OR REPLACE FUNCTION twoshape.move_identity(source pg_attribute, target_name name, sequence_id regclass)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  sequence_name text := sequence_id;
  options pg_sequence := (SELECT pg_sequence FROM pg_sequence WHERE seqrelid = sequence_id);
  privileges aclitem[] := (SELECT relacl FROM pg_class WHERE oid = sequence_id);
  note text := obj_description(sequence_id, 'pg_class');
  is_logged boolean := (SELECT relpersistence = 'p' FROM pg_class WHERE oid = sequence_id);
  state record;
BEGIN
  EXECUTE 'SELECT last_value, is_called FROM ' || sequence_name INTO state;
  EXECUTE format('ALTER TABLE %s ALTER %I DROP IDENTITY', source.attrelid::regclass, source.attname);
  EXECUTE format(
    'ALTER TABLE %s ALTER %I ADD GENERATED %s AS IDENTITY '
    '(SEQUENCE NAME %s START %s INCREMENT %s MINVALUE %s MAXVALUE %s CACHE %s %s CYCLE)',
    source.attrelid::regclass, target_name, CASE source.attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END,
    sequence_name, options.seqstart, options.seqincrement, options.seqmin, options.seqmax, options.seqcache,
    CASE WHEN NOT options.seqcycle THEN 'NO' END);
  EXECUTE format('ALTER SEQUENCE %s SET %s', sequence_name, CASE WHEN is_logged THEN 'LOGGED' ELSE 'UNLOGGED' END);
  PERFORM setval(sequence_name::regclass, state.last_value, state.is_called);
  PERFORM twoshape.restore_sequence_privileges(sequence_name::regclass, privileges);
  EXECUTE format('COMMENT ON SEQUENCE %s IS %L', sequence_name, note);
END $$;

-- Each site reads its own catalog and its own sequences. The settings keep the text of a default exact.
CREATE OR REPLACE FUNCTION twoshape.move_column_generator(table_id regclass, source_name name, target_name name)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on
SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3 AS $$
DECLARE
  source pg_attribute := (SELECT pg_attribute FROM pg_attribute WHERE attrelid = table_id AND attname = source_name);
  sequence_id regclass;
BEGIN
  FOREACH sequence_id IN ARRAY ARRAY(SELECT twoshape.list_changed_sequences(table_id, source_name)) LOOP
    EXECUTE format('ALTER SEQUENCE %s AS bigint', sequence_id);
    CASE (SELECT deptype FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = sequence_id
            AND refobjid = table_id AND refobjsubid = source.attnum)
      WHEN 'a' THEN EXECUTE format('ALTER SEQUENCE %s OWNED BY %s.%I', sequence_id, table_id, target_name);
      WHEN 'i' THEN PERFORM twoshape.move_identity(source, target_name, sequence_id);
      ELSE NULL;
    END CASE;
  END LOOP;
  PERFORM twoshape.run_script(format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s',
                                     relation, target_name, pg_get_expr(adbin, adrelid)))
  FROM twoshape.list_partition_tree(table_id) AS relation JOIN pg_attribute ON attrelid = relation
    JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
  WHERE attname = source_name;
END $$;
