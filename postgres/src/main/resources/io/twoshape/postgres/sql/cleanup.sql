-- Removes what contract has left. It needs no plan, because contract records its work in the table.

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
      -- Only a contracted table has these triggers.
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = conrelid AND tgname ^@ '!twoshape_retired_')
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
  function_schema text := substring(contract ->> 'function_schema' FROM '^twoshape_table_\d+_retired$');
  dropped_names name[];
  renames text;
BEGIN
  IF contract IS NOT NULL THEN
    -- Clients also lock the view before its table.
    EXECUTE 'LOCK ' || concat_ws(', ', to_regclass(view_name), table_id);
    PERFORM twoshape.run_script(format('ALTER TABLE %s ALTER %I SET DEFAULT %s', table_id, stored_name, expression))
    FROM twoshape.list_view_defaults(to_regclass(view_name))
      JOIN twoshape.list_view_columns(table_id) AS columns (number, stored_name, shown_name) ON shown_name = column_name;
    dropped_names := ARRAY(SELECT twoshape.list_dropped_columns(table_id));
    -- Two columns may swap names.
    SELECT string_agg(format('ALTER TABLE %s RENAME %I TO twoshape_renamed_%s;', table_id, current_name, index), '')
      || string_agg(format('ALTER TABLE %s RENAME twoshape_renamed_%s TO %I;', table_id, index, final_name), '')
    INTO renames
    FROM twoshape.list_recorded_columns(table_id) WITH ORDINALITY AS columns (recorded_name, current_name, is_dropped, final_name, index)
    WHERE current_name <> final_name;
    EXECUTE format('DROP VIEW IF EXISTS %s, %s.twoshape_rows', view_name, view_schema);
    EXECUTE format('DROP SCHEMA IF EXISTS %s', view_schema);
    PERFORM twoshape.run_script(format('DROP TRIGGER %I ON %s', tgname, table_id))
    FROM pg_trigger WHERE tgrelid = table_id AND tgname ~ '^[!~]twoshape_retired_';
    EXECUTE coalesce('DROP SCHEMA IF EXISTS ' || function_schema || ' CASCADE', '');
    PERFORM twoshape.run_script(format('ALTER TABLE %s DROP %I', table_id, name)) FROM unnest(dropped_names) AS name;
    EXECUTE coalesce(renames, '');
    PERFORM twoshape.drop_copied_checks(contract -> 'dropped_names');
  END IF;
  PERFORM twoshape.remove_table_rules(table_id);
END $$;
