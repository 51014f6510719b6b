-- The functions by which the read hook and the statement trigger find the shape that a session has selected.

-- current_schemas creates a leading pg_temp, which fails on a physical replica.
CREATE OR REPLACE FUNCTION twoshape.is_in_search_path(schema_name name) RETURNS boolean LANGUAGE sql STABLE
RETURN CASE WHEN pg_is_in_recovery() AND current_setting('search_path') ~* 'pg_temp'
            THEN current_setting('search_path') ~* ('\m' || regexp_replace(schema_name, '\W', '.', 'g') || '\M')
            ELSE schema_name = ANY (current_schemas(false)) END;

-- Returns whether the unqualified name leads to the view. to_regclass fails without USAGE on view_schema.
CREATE OR REPLACE FUNCTION twoshape.is_view_visible(view_schema name, view_name text) RETURNS boolean LANGUAGE sql STABLE
RETURN CASE WHEN has_schema_privilege(to_regnamespace(quote_ident(view_schema)), 'USAGE') THEN coalesce(pg_table_is_visible(to_regclass(view_name)), false) ELSE false END;
