-- What the imitations of all managed services share. A superuser runs it in template1.
SET allow_system_table_mods = on;

-- Replaces a built-in function. As a member of an extension, the replacement is in no dump.
CREATE PROCEDURE pg_temp.replace_function(function_id regprocedure, body text) LANGUAGE plpgsql AS $$
DECLARE
  signature constant text := 'pg_catalog.' || function_id;
BEGIN
  EXECUTE format('ALTER FUNCTION %s RENAME TO %I', signature,
                 'stock_' || (SELECT proname FROM pg_proc WHERE oid = function_id));
  EXECUTE format('CREATE FUNCTION %s RETURNS %s LANGUAGE plpgsql AS %L',
                 signature, pg_get_function_result(function_id), 'BEGIN ' || body || '; END');
  EXECUTE 'ALTER EXTENSION plpgsql ADD FUNCTION ' || signature;
END $$;

-- The providers allow their administrators to change some settings, without a grant that this function would show.
CALL pg_temp.replace_function('has_parameter_privilege(text, text)', 'RETURN false');
