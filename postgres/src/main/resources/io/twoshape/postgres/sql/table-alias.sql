-- The view that has the new name of a table until contract.

-- The comment tells the view from a relation of the application that has taken its name.
CREATE OR REPLACE FUNCTION twoshape.get_alias_comment() RETURNS text IMMUTABLE
RETURN 'twoshape gives this name to the table at contract';

CREATE OR REPLACE FUNCTION twoshape.find_alias(alias_name text) RETURNS regclass LANGUAGE sql AS $$
  SELECT alias_id FROM to_regclass(alias_name) AS alias_id
  WHERE obj_description(alias_id, 'pg_class') = twoshape.get_alias_comment()
$$;

CREATE OR REPLACE FUNCTION twoshape.drop_alias(alias_name text) RETURNS void LANGUAGE sql AS $$
  SELECT twoshape.run_script(coalesce('DROP VIEW ' || twoshape.find_alias(alias_name), ''))
$$;

-- The view checks its caller's privileges and policies on the table, so every role may use it.
CREATE OR REPLACE FUNCTION twoshape.create_alias(table_id regclass, alias_name text, column_names name[])
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  definition text := format('VIEW %s WITH (security_invoker) AS SELECT %s FROM %s', alias_name,
    (SELECT string_agg(quote_ident(name), ', ') FROM unnest(column_names) AS name), table_id);
BEGIN
  BEGIN
    EXECUTE CASE WHEN twoshape.find_alias(alias_name) IS NULL THEN 'CREATE ' ELSE 'CREATE OR REPLACE ' END
      || definition;
  EXCEPTION WHEN invalid_table_definition THEN
    -- A column has another name or position.
    EXECUTE format('DROP VIEW %s; CREATE %s', alias_name, definition);
  END;
  EXECUTE format('COMMENT ON VIEW %1$s IS %2$L; ALTER VIEW %1$s OWNER TO %3$s; '
                 'GRANT SELECT, INSERT, UPDATE, DELETE ON %1$s TO PUBLIC',
                 alias_name, twoshape.get_alias_comment(),
                 (SELECT relowner::regrole FROM pg_class WHERE oid = table_id));
END $$;
