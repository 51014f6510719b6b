-- Reads the text of a client's statement, for the cases in which two statements give a trigger the same row.

CREATE OR REPLACE FUNCTION twoshape.format_name_pattern(name text) RETURNS text IMMUTABLE
RETURN regexp_replace(name, '\W', '.', 'g');

-- Returns whether the statement that fired a trigger has column_name = DEFAULT. context is the trigger's PG_CONTEXT.
-- Its second line is a nested statement, such as a foreign key's action. The later lines belong to other statements.
CREATE OR REPLACE FUNCTION twoshape.assigns_default(context text, column_name text) RETURNS boolean STABLE
RETURN CASE WHEN pg_trigger_depth() > 1 THEN split_part(context, chr(10), 2) ELSE concat(current_query(), ' ', context) END
  ~* ('[\s,"]' || twoshape.format_name_pattern(column_name) || '"?\s*=\s*DEFAULT\M');

-- Returns whether the client's statement inserts into the table by position, or lists a column of column_pattern.
CREATE OR REPLACE FUNCTION twoshape.may_insert_column(table_name text, column_pattern text) RETURNS boolean STABLE
RETURN current_query() ~* (
  '\m(?:(?:INSERT\s+INTO|COPY)\s+(?:[^\s.(]+\.)?"?' || twoshape.format_name_pattern(table_name)
  || '"?(?:\s+AS\s+[\w"]+)?|THEN\s+INSERT)(?:\s*\((?:[^()]*\W)?(?:' || column_pattern
  || ')\W|\s+(?:VALUES|SELECT|TABLE|WITH|OVERRIDING|FROM)\M)');

-- Returns whether a function of function_pattern is running. The text of a statement in the stack starts with a quote.
CREATE OR REPLACE FUNCTION twoshape.is_called_by(function_pattern text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  context text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  RETURN context ~ ('(?n)^[^"]*[ ."](?:' || function_pattern || ')"?[("]');
END $$;
