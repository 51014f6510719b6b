-- The record that contract leaves in a table. Cleanup and the view's repair read it in place of the plan.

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

-- Returns the names of the columns in a record. The first one is twoshape_uses_new_shape.
CREATE OR REPLACE FUNCTION twoshape.list_recorded_names(contract jsonb) RETURNS TABLE (name text, trigger_name name)
LANGUAGE sql IMMUTABLE AS $$
  SELECT name, ('!twoshape_retired_column_' || index)::name
  FROM jsonb_array_elements_text(coalesce(contract -> 'required_names', contract -> 'dropped_names')
                                 || jsonb_path_query_array(contract, '$.stored_names.*'))
    WITH ORDINALITY AS names (name, index)
$$;

-- These triggers never fire. Unlike a name or a number, a trigger's column survives both a rename and a dump.
-- They also make PostgreSQL refuse to drop the column without CASCADE.
CREATE OR REPLACE FUNCTION twoshape.track_recorded_columns(table_id regclass) RETURNS void LANGUAGE sql AS $$
  SELECT twoshape.run_script(string_agg(format(
    'CREATE TRIGGER %I AFTER UPDATE OF %I ON %s WHEN (false) EXECUTE FUNCTION twoshape.refuse_old_shape_write()',
    trigger_name, name, table_id), ';'))
  FROM twoshape.list_recorded_names(twoshape.read_contract_record(table_id))
$$;

-- A copy by LIKE has the record, but no trigger. Neither has a table that release 0.4.0 has contracted.
CREATE OR REPLACE FUNCTION twoshape.find_tracked_table(function_schema name) RETURNS regclass LANGUAGE sql STABLE AS $$
  WITH tables AS MATERIALIZED (SELECT tgrelid FROM pg_trigger WHERE tgname = '!twoshape_retired_column_1')
  SELECT tgrelid::regclass FROM tables WHERE twoshape.read_contract_record(tgrelid) ->> 'function_schema' = function_schema
$$;

-- current_name is null if the owner has dropped the column. final_name is null unless cleanup renames it.
CREATE OR REPLACE FUNCTION twoshape.list_recorded_columns(table_id regclass)
RETURNS TABLE (recorded_name text, current_name name, is_dropped boolean, final_name text) LANGUAGE sql STABLE AS $$
  SELECT DISTINCT name, attname, contract -> 'dropped_names' @> to_jsonb(name),
    (SELECT key FROM jsonb_each_text(contract -> 'stored_names') WHERE value = name)
  FROM twoshape.read_contract_record(table_id) AS contract, twoshape.list_recorded_names(contract)
    LEFT JOIN pg_trigger ON tgrelid = table_id AND tgname = trigger_name
    LEFT JOIN LATERAL (
      SELECT attname FROM pg_attribute WHERE attrelid = table_id
        AND CASE WHEN contract -> 'function_schema' IS NULL THEN attname = name ELSE attnum = tgattr[0] END) AS columns ON true
$$;

-- A column that the owner has renamed stays. A generated one comes first, because it may use another.
CREATE OR REPLACE FUNCTION twoshape.list_dropped_columns(table_id regclass) RETURNS SETOF name LANGUAGE sql STABLE AS $$
  SELECT attname FROM twoshape.list_recorded_columns(table_id) JOIN pg_attribute ON attrelid = table_id AND attname = current_name
  WHERE is_dropped AND current_name = recorded_name ORDER BY attgenerated = ''
$$;
