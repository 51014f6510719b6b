-- Reads the text of a client's statement, for the cases in which two statements give a trigger the same row.

CREATE OR REPLACE FUNCTION twoshape.format_name_pattern(name text) RETURNS text IMMUTABLE
RETURN regexp_replace(name, '\W', '.', 'g');

-- Returns whether the statement that fired a trigger has column_name = DEFAULT outside its literals. context is the
-- trigger's PG_CONTEXT. Its second line is a nested statement, such as a foreign key's action.
CREATE OR REPLACE FUNCTION twoshape.assigns_default(context text, column_name text) RETURNS boolean STABLE
RETURN EXISTS (
  SELECT FROM unnest(CASE WHEN pg_trigger_depth() > 1 THEN ARRAY[split_part(context, chr(10), 2)]
                          ELSE ARRAY[current_query(), context] END) AS statement
  WHERE regexp_replace(statement, '''[^'']*''', '', 'g')
    ~* ('[\s,"]' || twoshape.format_name_pattern(column_name) || '"?\s*=\s*DEFAULT\M'));

-- Returns whether the client's text inserts into the table by position, or lists a column of column_pattern. A long
-- text can have thousands of statements, so the result is false for all but the first that reaches the table.
CREATE OR REPLACE FUNCTION twoshape.may_insert_column(table_id oid, table_name text, column_pattern text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  setting_name constant text := 'twoshape.scanned_text_' || table_id;
  text_id constant text := extract(epoch FROM statement_timestamp());
BEGIN
  IF current_setting(setting_name, true) = text_id THEN
    RETURN false;
  ELSIF octet_length(current_query()) > 10000 THEN
    PERFORM set_config(setting_name, text_id, false);
  END IF;
  RETURN current_query() ~* (
    '\m(?:(?:INSERT\s+INTO|COPY)\s+(?:[^\s.(]+\.)?"?' || twoshape.format_name_pattern(table_name)
    || '"?(?:\s+AS\s+[\w"]+)?|THEN\s+INSERT)(?:\s*\((?:[^()]*\W)?(?:' || column_pattern
    || ')\W|\s+(?:VALUES|SELECT|TABLE|WITH|OVERRIDING|FROM)\M)');
END $$;

-- Returns whether a function of function_pattern is running. The text of a statement in the stack starts with a quote.
CREATE OR REPLACE FUNCTION twoshape.is_called_by(function_pattern text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  context text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  RETURN context ~ ('(?n)^[^"]*[ ."](?:' || function_pattern || ')"?[("]');
END $$;

-- See ReadGuards. The arguments are the view's name, and then the old names. The view can have such a name too.
-- The client's text can have thousands of statements, so only the first of them reads it.
CREATE OR REPLACE FUNCTION twoshape.refuse_old_default() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  setting_name constant text := 'twoshape.checked_text_' || TG_RELID;
  text_id constant text := extract(epoch FROM statement_timestamp());
  client_text text;
  context text;
BEGIN
  IF current_setting(setting_name, true) IS DISTINCT FROM text_id THEN
    client_text := current_query();
    PERFORM set_config(setting_name, text_id, true);
  END IF;
  GET DIAGNOSTICS context = PG_CONTEXT;
  IF strpos(context, '"') > 0 OR client_text COLLATE "C" ~* 'default|execute' THEN
    PERFORM twoshape.refuse_old_shape()
    FROM string_to_table(
        regexp_replace(twoshape.read_running_texts(client_text, context), '''[^'']*''|' || ${comment-pattern}, ' ', 'g'), ';') AS statement,
      unnest(TG_ARGV[1:]) AS name
    WHERE statement ~* ('[\s."]' || twoshape.format_name_pattern(TG_TABLE_NAME) || '[\s"(]')
      AND statement ~* ('[\s,("]' || twoshape.format_name_pattern(name)
                     || '"?(?:\s*=\s*|\s*(?:,[^()]*)?\)\s*=\s*(?:ROW\s*)?\((?:[^;]*,)?\s*)DEFAULT\M')
      AND NOT (EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass(TG_ARGV[0]) AND attname = name)
               AND twoshape.has_write_lock(TG_ARGV[0]));
  END IF;
  RETURN NULL;
END $$;
