-- A MERGE fires the UPDATE OF triggers of all its actions for each row, so only its text shows what one action assigns.

-- Returns an array of the assigned column names of each UPDATE action, for the statements that have several.
CREATE OR REPLACE FUNCTION twoshape.parse_merge_actions(script text) RETURNS jsonb LANGUAGE sql IMMUTABLE
SET search_path = pg_catalog, pg_temp AS $$
  SELECT coalesce(jsonb_agg(names), '[]') FROM (
    SELECT count(*) OVER (PARTITION BY statement_index), ARRAY(
      SELECT coalesce(replace(name[1], '""', '"'), lower(name[2] COLLATE "C"))
      FROM regexp_matches(assignments, '(?:^|,)\s*(\([^()]*\)|(?:"[^"]*")+|[^\s",()=]+)\s*=', 'g') AS target,
        regexp_matches(target[1], '"((?:[^"]|"")+)"|([^\s",()]+)', 'g') AS name)
    FROM string_to_table(regexp_replace(script, '\m[eE]''(?:[^''\\]|\\.)*''|''[^'']*''|' || ${comment-pattern}, ' ', 'g'), ';')
        WITH ORDINALITY AS statements (statement, statement_index),
      regexp_split_to_table(statement, '\mWHEN\s+(?:NOT\s+)?MATCHED\M', 'i') AS action,
      substring(action FROM '(?i)\mTHEN\s+UPDATE\s+SET\M(.*)') AS assignments
    WHERE assignments IS NOT NULL) AS actions (action_count, names)
  WHERE action_count > 1
$$;

-- Returns the client's text, and those of the nested statements, SQL functions and prepared statements that it runs.
CREATE OR REPLACE FUNCTION twoshape.read_running_texts(context text) RETURNS text LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN concat_ws(E'\n;', current_query(), context,
    (SELECT string_agg(pg_get_functiondef(oid), E'\n;') FROM pg_proc
     WHERE proname = ANY (ARRAY(SELECT name[1]::name FROM regexp_matches(context, '(?n)^[^"]*"([^"]+)"', 'g') AS name))
       AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql')),
    (SELECT string_agg(statement, E'\n;') FROM pg_prepared_statements
     WHERE from_sql AND concat_ws(' ', current_query(), context) ~* ('\mEXECUTE\s+"?' || twoshape.format_name_pattern(name) || '\M')));
END $$;

-- Returns parse_merge_actions of the running statement. Its rows share the result, because its text can be long.
CREATE OR REPLACE FUNCTION twoshape.read_merge_actions() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  context text;
  text_id text;
  actions text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  text_id := concat(extract(epoch FROM statement_timestamp()), ':', hashtext(context COLLATE "C"), ':');
  actions := current_setting('twoshape.merge_actions', true);
  IF starts_with(actions, text_id) THEN
    RETURN substr(actions, length(text_id) + 1);
  END IF;
  actions := '[]';
  IF strpos(context, '"') > 0 OR current_query() COLLATE "C" ~* 'merge|execute' THEN
    actions := twoshape.parse_merge_actions(twoshape.read_running_texts(context));
  END IF;
  RETURN substr(set_config('twoshape.merge_actions', text_id || actions, true), length(text_id) + 1);
END $$;

-- Returns whether one of the actions assigns all of assigned_names, and not all of required_names. Nulls are ignored.
CREATE OR REPLACE FUNCTION twoshape.has_partial_action(actions text, assigned_names text[], required_names text[])
RETURNS boolean IMMUTABLE
RETURN EXISTS (SELECT FROM jsonb_array_elements(actions::jsonb) AS names
               WHERE jsonb_exists_all(names, assigned_names) AND NOT jsonb_exists_all(names, required_names));
