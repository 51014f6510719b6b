-- Removes what contract has left. It needs no plan, because contract records its work in the table.

-- Returns the comment that ContractScript gives the column twoshape_uses_new_shape, or null.
CREATE OR REPLACE FUNCTION twoshape.read_contract_record(table_id regclass) RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT col_description(attrelid, attnum)::jsonb FROM pg_attribute
  WHERE attrelid = table_id AND attname = 'twoshape_uses_new_shape'
$$;

-- Returns the table that is contracted behind that view, or null. The owner may have renamed it or dropped the view.
CREATE OR REPLACE FUNCTION twoshape.find_contracted_table(view_schema name, view_name name) RETURNS regclass
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH namesakes AS MATERIALIZED (SELECT oid FROM pg_class WHERE relname = view_name AND pg_has_role(relowner, 'USAGE'))
  SELECT coalesce(
    (SELECT refobjid FROM pg_rewrite JOIN pg_depend ON classid = pg_rewrite.tableoid AND objid = pg_rewrite.oid
     WHERE ev_class = to_regclass(format('%I.twoshape_rows', view_schema))
       AND refclassid = 'pg_class'::regclass AND refobjid <> ev_class AND refobjsubid > 0 LIMIT 1),
    (SELECT oid FROM namesakes
     WHERE twoshape.read_contract_record(oid) @> jsonb_build_object('table', oid::regclass, 'view_schema', view_schema)
     LIMIT 1))::regclass
$$;

-- Returns the table that was contracted with 'access: table', or null. A copy by LIKE has the comment, but no trigger.
CREATE OR REPLACE FUNCTION twoshape.find_viewless_table(function_schema name) RETURNS regclass LANGUAGE sql STABLE AS $$
  WITH tables AS MATERIALIZED (SELECT tgrelid FROM pg_trigger WHERE tgname = '!twoshape_retired_update' AND tgparentid = 0)
  SELECT tgrelid::regclass FROM tables WHERE twoshape.read_contract_record(tgrelid) ->> 'view_schema' = function_schema
$$;

-- Returns the name that PostgreSQL gives a column's constraint. It shortens the longer part first.
DROP FUNCTION IF EXISTS twoshape.format_not_null_name;
CREATE OR REPLACE FUNCTION twoshape.format_constraint_name(table_name text, column_name text, suffix text) RETURNS text
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  name_length_max constant int := 63;
BEGIN
  WHILE octet_length(table_name || '_' || column_name || suffix) > name_length_max LOOP
    IF octet_length(table_name) > octet_length(column_name) THEN
      table_name := left(table_name, -1);
    ELSE
      column_name := left(column_name, -1);
    END IF;
  END LOOP;
  RETURN table_name || '_' || column_name || suffix;
END $$;

-- Drops the triggers of a split. Its check, whose first column is the unparsed one, is part of the new shape.
-- That check and each NOT NULL constraint get the name of their column's final name.
CREATE OR REPLACE FUNCTION twoshape.remove_table_rules(table_id regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text;
BEGIN
  PERFORM twoshape.run_script(format('DROP TRIGGER %I ON %s', tgname, table_id))
  FROM pg_trigger WHERE tgrelid = table_id AND starts_with(tgname, 'twoshape_required_');
  FOR statement IN
    SELECT format('ALTER TABLE %s RENAME CONSTRAINT %I TO %I', table_id, conname,
                  twoshape.format_constraint_name(relname, attname, CASE contype WHEN 'n' THEN '_not_null' ELSE '_check' END))
    FROM pg_constraint JOIN pg_class ON pg_class.oid = conrelid
      JOIN pg_attribute ON attrelid = conrelid AND attnum = conkey[1]
    WHERE conrelid = table_id
      AND (contype = 'n' AND conname ~ '_twoshape_(\d+|retired)_' OR contype = 'c' AND conname ~ '^twoshape_\d+_')
  LOOP
    BEGIN
      EXECUTE statement;
    EXCEPTION WHEN duplicate_object OR undefined_object THEN
      -- The name is taken, or an attached partition has its own. The constraint works under any name.
    END;
  END LOOP;
END $$;

-- A partition that was detached since contract, or a copy by LIKE, has the check that refuses inserts into the table.
-- Its retired columns stay, because it may be an archive of their values.
CREATE OR REPLACE FUNCTION twoshape.drop_copied_checks(retired_names jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  copy_id regclass;
BEGIN
  FOR copy_id IN
    SELECT conrelid FROM pg_constraint JOIN pg_class ON pg_class.oid = conrelid
    WHERE conname = 'retired_by_twoshape' AND coninhcount = 0 AND relpersistence <> 't'
      AND pg_has_role(relowner, 'USAGE')
      AND retired_names <@ (SELECT jsonb_agg(attname) FROM pg_attribute WHERE attrelid = conrelid)
      -- Only a contracted table has this trigger.
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = conrelid AND tgname = '!twoshape_retired_update')
  LOOP
    EXECUTE format('ALTER TABLE %s DROP CONSTRAINT retired_by_twoshape', copy_id);
  END LOOP;
END $$;

-- Dropping a contracted table leaves its view's schema empty.
CREATE OR REPLACE FUNCTION twoshape.drop_empty_schema(schema_name name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('DROP SCHEMA IF EXISTS %I', schema_name);
EXCEPTION WHEN dependent_objects_still_exist OR insufficient_privilege THEN
  -- The schema now belongs to the application.
END $$;

-- Ends a contract in place. The new version's search_path then leads to the table, which has the view's columns.
CREATE OR REPLACE FUNCTION twoshape.clean_up_table(table_id regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  contract jsonb := twoshape.read_contract_record(table_id);
  view_schema text := quote_ident(contract ->> 'view_schema');
  view_name text := view_schema || '.' || quote_ident(contract ->> 'view_name');
BEGIN
  IF contract IS NOT NULL THEN
    -- Clients also lock the view before its table.
    EXECUTE 'LOCK ' || concat_ws(', ', to_regclass(view_name), table_id);
    PERFORM twoshape.run_script(format('ALTER TABLE %s ALTER %I SET DEFAULT %s', table_id,
                                       coalesce(contract -> 'stored_names' ->> column_name, column_name), expression))
    FROM twoshape.list_view_defaults(to_regclass(view_name));
    EXECUTE format('DROP VIEW IF EXISTS %s, %s.twoshape_rows', view_name, view_schema);
    EXECUTE format('DROP SCHEMA IF EXISTS %s', view_schema);
    PERFORM twoshape.run_script(format('DROP TRIGGER %I ON %s', tgname, table_id))
    FROM pg_trigger WHERE tgrelid = table_id AND tgname ~ '^[!~]twoshape_retired_';
    PERFORM twoshape.run_script(format('ALTER TABLE %s DROP IF EXISTS %I', table_id, name))
    FROM jsonb_array_elements_text(contract -> 'dropped_names') AS name;
    PERFORM twoshape.run_script(format('ALTER TABLE %s RENAME %I TO %I', table_id, stored_name, final_name))
    FROM jsonb_each_text(contract -> 'stored_names') AS names (final_name, stored_name)
    WHERE EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_id AND attname = stored_name);
    PERFORM twoshape.drop_copied_checks(contract -> 'dropped_names');
  END IF;
  PERFORM twoshape.remove_table_rules(table_id);
END $$;
