-- Functions that end the old shape of a table.

-- Occupies a name with a view that always fails. A free name would lead to a later schema of the search_path, or be created again.
CREATE OR REPLACE FUNCTION twoshape.retire_name(schema_id regnamespace, table_name name, owner_id regrole, shape text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  can_create boolean := has_schema_privilege(owner_id, schema_id, 'CREATE');
BEGIN
  IF NOT can_create THEN
    EXECUTE format('GRANT CREATE ON SCHEMA %s TO %s', schema_id, owner_id);
  END IF;
  EXECUTE format('CREATE VIEW %1$s.%2$I AS SELECT WHERE twoshape.refuse_retired_shape(%3$L); ALTER VIEW %1$s.%2$I OWNER TO %4$s;
                  GRANT SELECT ON %1$s.%2$I TO PUBLIC', schema_id, table_name, shape, owner_id);
  IF NOT can_create THEN
    EXECUTE format('REVOKE CREATE ON SCHEMA %s FROM %s', schema_id, owner_id);
  END IF;
END $$;

-- It is STABLE, so that the planner does not call it for a row that needs no refusal.
CREATE OR REPLACE FUNCTION twoshape.refuse_old_shape() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RAISE 'the old shape of this table is closed; write the new columns, through the view if the plan has one'
    USING ERRCODE = 'object_not_in_prerequisite_state';
END $$;

CREATE OR REPLACE FUNCTION twoshape.refuse_old_shape_write() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM twoshape.refuse_old_shape();
END $$;

CREATE OR REPLACE FUNCTION twoshape.refuse_untranslated_write() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RAISE 'the old shape of this table is closed, and until cleanup a write of its new columns needs the table''s triggers'
    USING ERRCODE = 'object_not_in_prerequisite_state';
END $$;

-- The checks of the migration end at contract, although the stamp stays.
CREATE OR REPLACE FUNCTION twoshape.drop_stamp_checks(table_id regclass) RETURNS void LANGUAGE sql AS $$
  SELECT twoshape.run_script(string_agg(format('ALTER TABLE %s DROP CONSTRAINT %I', relation, conname), ';'))
  FROM twoshape.list_partition_tree(table_id) AS relation JOIN pg_constraint ON conrelid = relation
    JOIN pg_attribute ON attrelid = relation AND attnum = ANY (conkey)
  WHERE contype = 'c' AND coninhcount = 0 AND attname = 'twoshape_stamp' HAVING count(*) > 0
$$;

-- Sets the columns that the trigger's arguments name to null. A table that release 0.4.0 has contracted calls it.
CREATE OR REPLACE FUNCTION twoshape.clear_columns() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RETURN pg_catalog.jsonb_populate_record(
    NEW, pg_catalog.jsonb_object(TG_ARGV, pg_catalog.array_fill(NULL::text, ARRAY[TG_NARGS])));
END $$;

-- Returns false if the column's type is a domain that rejects null.
CREATE OR REPLACE FUNCTION twoshape.accepts_null(table_id regclass, column_name name) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE (SELECT 'SELECT NULL::' || atttypid::regtype FROM pg_attribute
           WHERE attrelid = table_id AND attname = column_name);
  RETURN true;
EXCEPTION WHEN integrity_constraint_violation OR raise_exception THEN
  RETURN false;
END $$;

-- A partition can have a NOT NULL constraint that its parent lacks. DROP DEFAULT would leave a domain's default.
CREATE OR REPLACE FUNCTION twoshape.make_omissible(table_id regclass, column_name name) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  relation_id regclass;
BEGIN
  PERFORM twoshape.run_script(format('ALTER TABLE %s ALTER %I DROP %s', table_id, column_name,
                                     CASE attidentity WHEN '' THEN 'EXPRESSION' ELSE 'IDENTITY' END))
  FROM pg_attribute WHERE attrelid = table_id AND attname = column_name AND (attgenerated <> '' OR attidentity <> '');
  FOR relation_id IN
    SELECT table_id UNION ALL (SELECT relid FROM pg_partition_tree(table_id) WHERE level > 0 ORDER BY level)
  LOOP
    EXECUTE format('ALTER TABLE %s ALTER %I DROP NOT NULL', relation_id, column_name);
  END LOOP;
  IF twoshape.accepts_null(table_id, column_name) THEN
    EXECUTE format('ALTER TABLE %s ALTER %I SET DEFAULT NULL', table_id, column_name);
  END IF;
END $$;

-- Makes the built index index_name the primary key. Its columns are NOT NULL, so nothing is scanned.
CREATE OR REPLACE FUNCTION twoshape.replace_primary_key(table_id regclass, index_name name, key_name name)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  old_key pg_constraint := (SELECT pg_constraint FROM pg_constraint WHERE conrelid = table_id AND contype = 'p');
BEGIN
  EXECUTE format('ALTER TABLE %1$s DROP CONSTRAINT %2$I; '
                 'ALTER TABLE %1$s ADD CONSTRAINT %3$I PRIMARY KEY USING INDEX %4$I',
                 table_id, old_key.conname, coalesce(key_name, old_key.conname), index_name);
  -- Without the index that is its replica identity, a published table refuses updates.
  IF (SELECT relreplident = 'i' FROM pg_class WHERE oid = table_id)
    AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = table_id AND indisreplident)
  THEN
    EXECUTE format('ALTER TABLE %s REPLICA IDENTITY DEFAULT', table_id);
  END IF;
END $$;

-- Like get_default, it runs once per plan. It returns false if the column has been renamed.
CREATE OR REPLACE FUNCTION twoshape.lacks_default(table_id regclass, column_name name) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  PERFORM FROM pg_catalog.pg_attribute
  WHERE attrelid = table_id AND attname = column_name AND NOT atthasdef
    AND (xmax = 0 OR NOT twoshape.has_outdated_columns(table_id))
    AND (SELECT typdefaultbin IS NULL FROM pg_catalog.pg_type WHERE oid = atttypid);
  RETURN FOUND;
END $$;

-- An update takes a default only from the view, and after contract a new default does not make the driver copy it.
CREATE OR REPLACE FUNCTION twoshape.follow_later_default(
  view_id regclass, view_column_name name, table_id regclass, column_name name
) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  WITH columns AS (
    SELECT *, row_number() OVER (ORDER BY attnum) - 1 AS column_index
    FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped)
  SELECT twoshape.run_script(format(
    'ALTER VIEW %s ALTER %I SET DEFAULT '
    'CASE WHEN NOT twoshape.lacks_default(%3$L, %4$L) THEN twoshape.evaluate_default(%3$L, %5$s, NULL::%6$s) END',
    view_id, view_column_name, table_id, column_name, column_index, twoshape.format_base_type(atttypid)))
  FROM columns WHERE attname = column_name AND NOT atthasdef AND attidentity = ''
    AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = view_id AND attname = view_column_name AND atthasdef)
$$;

${contract-record}

${contracted-view}

${cleanup}

${moved-tables}
