-- A MERGE fires the UPDATE OF triggers of all its actions for each row, so only its text shows what one action assigns.

-- Returns the names before the = of each item of a SET list. The list has no literals and no comments.
CREATE OR REPLACE FUNCTION twoshape.list_assigned_names(assignments text) RETURNS text[] LANGUAGE sql IMMUTABLE
SET search_path = pg_catalog, pg_temp AS $$
  WITH tokens AS (
    SELECT token[1], index, sum(CASE WHEN token[1] IN ('(', '[') THEN 1 WHEN token[1] IN (')', ']') THEN -1 ELSE 0 END) OVER (ORDER BY index) AS depth
    FROM regexp_matches(assignments, '(?:"[^"]*")+|[](),=[]|[^]\s"(),=[]+', 'g') WITH ORDINALITY AS matches (token, index)),
  sides AS (
    SELECT token, coalesce(max(index) FILTER (WHERE token = ',' AND depth = 0) OVER earlier, 0)
      >= coalesce(max(index) FILTER (WHERE token = '=' AND depth = 0) OVER earlier, 0) AS is_target
    FROM tokens WHERE index < ALL (SELECT index FROM tokens WHERE depth = 0 AND lower(token COLLATE "C") = 'returning')
    WINDOW earlier AS (ORDER BY index))
  SELECT ARRAY(SELECT CASE WHEN token ^@ '"' THEN (parse_ident(token))[1] ELSE lower(token COLLATE "C") END
               FROM sides WHERE is_target AND token !~ '^(?:[](),[]|"")$')
$$;

-- Returns an array of the assigned column names of each UPDATE action, for the statements that have several.
CREATE OR REPLACE FUNCTION twoshape.parse_merge_actions(script text) RETURNS jsonb LANGUAGE sql IMMUTABLE
SET search_path = pg_catalog, pg_temp AS $$
  SELECT coalesce(jsonb_agg(twoshape.list_assigned_names(assignments)), '[]')
  FROM string_to_table(CASE WHEN script COLLATE "C" ~* '\mMERGE\M' THEN regexp_replace(script,
        '\m[eE]''(?:[^''\\]|\\.)*''|''[^'']*''|\$\w*\$(?:[^$]|\$(?!\w*\$))*\$\w*\$|' || ${comment-pattern}, ' ', 'g') END, ';') AS statement,
    regexp_split_to_array(statement, '\mTHEN\s+UPDATE\s+SET\M', 'i') AS parts, unnest(parts[2:]) AS assignments
  WHERE cardinality(parts) > 2
$$;

-- Returns the client's text and a call stack, with the texts of the SQL functions and prepared statements that they run.
CREATE OR REPLACE FUNCTION twoshape.read_running_texts(client_text text, context text) RETURNS text LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN concat_ws(E'\n;', client_text, context,
    (SELECT string_agg(coalesce(pg_get_function_sqlbody(oid), prosrc), E'\n;') FROM pg_proc
     WHERE proname = ANY (ARRAY(SELECT name[1]::name FROM regexp_matches(context, '(?n)^[^"]*"([^"]+)"', 'g') AS name))
       AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql')),
    (SELECT string_agg(statement, E'\n;') FROM pg_prepared_statements
     WHERE from_sql AND concat_ws(' ', client_text, context) ~* ('\mEXECUTE\s+"?' || twoshape.format_name_pattern(name) || '\M')));
END $$;

-- Returns parse_merge_actions of a call stack or, for null, of the client's text. All rows share the result, because the
-- text can be long.
CREATE OR REPLACE FUNCTION twoshape.get_merge_actions(setting_name text, context text) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  text_id constant text := concat(extract(epoch FROM statement_timestamp()), ':', hashtext(context COLLATE "C"), ':');
  actions text := current_setting(setting_name, true);
BEGIN
  IF starts_with(actions, text_id) IS NOT TRUE THEN
    actions := '[]';
    IF context IS NOT NULL THEN
      actions := twoshape.parse_merge_actions(twoshape.read_running_texts(NULL, context));
    ELSIF current_query() COLLATE "C" ~* '\m(?:MERGE|EXECUTE)\M' THEN
      actions := twoshape.parse_merge_actions(twoshape.read_running_texts(current_query(), NULL));
    END IF;
    actions := set_config(setting_name, text_id || actions, true);
  END IF;
  RETURN substr(actions, length(text_id) + 1);
END $$;

-- Returns the actions of the statements that have fired the calling trigger. The stack's second line is that trigger, which
-- has a cache of its own. A nested statement or an SQL function has a quote.
CREATE OR REPLACE FUNCTION twoshape.read_merge_actions() RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  context text;
  actions jsonb := twoshape.get_merge_actions('twoshape.client_merge_actions', NULL);
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  IF strpos(context, '"') > 0 THEN
    RETURN actions || twoshape.get_merge_actions(
      'twoshape.nested_merge_actions_' || to_hex(hashtext(split_part(context, chr(10), 2) COLLATE "C")) || '_' || pg_trigger_depth(), context);
  END IF;
  RETURN actions;
END $$;

-- Returns whether one of the actions assigns all of assigned_names, and not all of required_names. Nulls are ignored.
CREATE OR REPLACE FUNCTION twoshape.has_partial_action(actions jsonb, assigned_names text[], required_names text[])
RETURNS boolean IMMUTABLE
RETURN EXISTS (SELECT FROM jsonb_array_elements(actions) AS names
               WHERE jsonb_exists_all(names, assigned_names) AND NOT jsonb_exists_all(names, required_names));
