-- Only a partition that release 0.2.0 left in its former schema uses these functions.

-- Removes comments, string literals, and the lists of GROUP BY and ORDER BY. Group 1 is a quoted name, which must stay.
CREATE OR REPLACE FUNCTION twoshape.strip_query_text(query_text text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN regexp_replace(query_text, $r$("[^"]*")|\$\w*\$[^$]*\$\w*\$|\me'(?:\\.|[^'\\])*'|'[^']*'|\mby(?:\s*[\w."]+(?:\s+(?:asc|desc))?\s*,)+|$r$ || ${comment-pattern},
                      ' \1', 'gi');

-- Follows the clauses of source_text, to tell the relation from a column or WITH query of its name. relation_name is one word in lower case.
-- A PG_CONTEXT has its statements in double quotes, so those enclose a name only if that is one word or a qualifier.
CREATE OR REPLACE FUNCTION twoshape.scan_for_relation(source_text text, relation_name text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  token text;
  previous_token text := '';
  clause text := '';
  outer_clauses text[] := '{}';
  expects_name boolean := false;
  with_depth int; -- The nesting depth of a WITH query of that name.
  is_shadowed boolean := false;
BEGIN
  FOR token IN SELECT match[1] FROM regexp_matches(lower(source_text),
      $r$'\w*'|(?:(?:order|group)\s+by|is\s+(?:not\s+)?distinct\s+from|with\s+(?:time|ordinality|ties))\M|(?:(?:"[^"]*"|[[:alpha:]_]\w*)\s*\.\s*)*(?:"\w+"|\w+)|[][(),;]$r$, 'g') AS match LOOP
    IF with_depth = cardinality(outer_clauses) AND token IN (',', 'select', 'table', 'insert', 'update', 'delete', 'merge') THEN
      is_shadowed := true;
    END IF;
    IF expects_name AND btrim(substring(token, '[^.[:space:]]+$'), '"') = relation_name THEN
      IF clause = 'with' THEN
        with_depth := coalesce(with_depth, cardinality(outer_clauses));
        is_shadowed := is_shadowed OR previous_token = 'recursive';
      ELSIF NOT is_shadowed OR strpos(token, '.') > 0 THEN
        RETURN true;
      END IF;
      expects_name := false;
    ELSIF token IN ('(', '[') THEN
      outer_clauses := outer_clauses || clause;
      expects_name := expects_name AND clause <> 'with';
      clause := CASE WHEN expects_name THEN 'from' WHEN previous_token IN ('extract', 'overlay', 'substring', 'trim') THEN previous_token ELSE '' END;
    ELSIF token IN (')', ']', ';') THEN
      clause := CASE WHEN token <> ';' AND outer_clauses <> '{}' THEN outer_clauses[cardinality(outer_clauses)] ELSE '' END;
      outer_clauses := outer_clauses[:CASE WHEN token = ';' THEN 0 ELSE cardinality(outer_clauses) - 1 END];
      expects_name := false;
      IF token = ';' OR with_depth > cardinality(outer_clauses) THEN
        with_depth := NULL;
        is_shadowed := false;
      END IF;
    ELSIF token = ',' THEN
      expects_name := clause IN ('from', 'join', 'with');
    ELSIF token IN ('from', 'into', 'join', 'table', 'update', 'using', 'with') AND (clause, token) NOT IN (('extract', 'from'), ('join', 'using'), ('ddl', 'table')) THEN
      -- In doubt a name may follow.
      clause := CASE WHEN clause IN ('overlay', 'substring', 'trim') THEN '' WHEN token = 'using' THEN 'from' ELSE token END;
      expects_name := true;
    ELSIF token NOT IN ('only', 'recursive') THEN
      clause := CASE WHEN token IN ('select', 'where', 'having', 'returning') OR token ~ $r$^(order|group)\s$r$ THEN ''
                     WHEN token IN ('alter', 'reindex') AND clause = '' THEN 'ddl' ELSE clause END;
      expects_name := false;
    END IF;
    previous_token := token;
  END LOOP;
  RETURN false;
END $$;

-- Each statement of a batch sees the whole text, so the cheap tests come first, and a long text is not scanned.
CREATE OR REPLACE FUNCTION twoshape.has_relation(source_text text, relation_name text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN CASE
    WHEN strpos(lower(source_text COLLATE "C"), lower(relation_name COLLATE "C")) = 0 THEN false
    WHEN source_text !~* ($r$(\m(from|into|join|table|update|using)\M|\m(from|using)\M.*,)([\s(]|\monly\M)*(("[^"]*"|\w+)\s*\.\s*)*"?$r$
                          || regexp_replace(relation_name, $r$\W$r$, '.', 'g') || $r$(?!\w|"?\s*([.=]|from\M))$r$) THEN false
    WHEN length(source_text) > 10000 OR relation_name ~ $r$\W$r$ THEN true
    -- The scan would read the words of a longer literal, quoted name or comment as keywords.
    WHEN regexp_replace(source_text, $r$'\w*'|"\w+"|(statement|expression|assignment) "|"($)$r$, '', 'gn') ~ $r$['"]|\$\w*\$|--|/\*$r$ THEN true
    ELSE twoshape.scan_for_relation(source_text, lower(relation_name)) END;
END $$;

CREATE OR REPLACE FUNCTION twoshape.is_foreign_key_query(call_stack text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN call_stack ~ $r$^[^\n]*\n[^\n]*((SELECT 1 FROM|DELETE FROM|UPDATE) (ONLY )?"[^\n]* WHERE|SELECT fk\.)[^\n]* OPERATOR\($r$;

-- Returns the client's text, or null for a function's statement, whose text is in call_stack. The second frame may also be a portal's parameters.
CREATE OR REPLACE FUNCTION twoshape.get_client_query(call_stack text) RETURNS text LANGUAGE sql VOLATILE
RETURN CASE WHEN strpos(left(split_part(call_stack, chr(10), 2), 20), 'SQL') = 0 THEN current_query() END;

-- Returns the text of an application's query that names the relation, or null. source_text is the PG_CONTEXT of the hook or trigger.
-- A foreign key's query and a query through a view follow the table at contract.
CREATE OR REPLACE FUNCTION twoshape.find_relation_query(source_text text, relation_name text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  query_text text := twoshape.get_client_query(source_text);
BEGIN
  IF current_setting('application_name') ~ '^(twoshape|pg_dump|pg_restore|pg_[0-9]+_sync_)' OR twoshape.is_foreign_key_query(source_text) THEN
    RETURN NULL;
  END IF;
  IF strpos(lower(query_text COLLATE "C"), 'execute') > 0 THEN
    SELECT concat(string_agg(DISTINCT statement || chr(10) || ';', ''), query_text) INTO query_text FROM pg_catalog.pg_prepared_statements
    WHERE name = ANY (ARRAY(SELECT coalesce(call[1], lower(call[2]))
                            FROM regexp_matches(twoshape.strip_query_text(query_text), $r$\mexecute\M\s*(?:"([^"]+)"|([\w$]+))$r$, 'gi') AS call));
  END IF;
  IF strpos(lower(query_text COLLATE "C"), lower(relation_name COLLATE "C")) > 0
     AND query_text ~* ($r$(^|\W)$r$ || regexp_replace(relation_name, $r$\W$r$, '.', 'g') || $r$(\W|$)$r$) THEN
    source_text := twoshape.strip_query_text(query_text) || ';' || source_text;
  END IF;
  IF NOT twoshape.has_relation(source_text, relation_name) THEN
    -- The context has only an SQL function's name, and nothing of an inlined one.
    SELECT source_text || string_agg(';' || twoshape.strip_query_text(prosrc), '') INTO source_text FROM pg_catalog.pg_proc
    WHERE proname = ANY (ARRAY(SELECT coalesce(call[1], call[2], lower(call[3]))
                               FROM regexp_matches(concat(source_text, ';', left(coalesce(query_text, current_query()), 1000)), $r$SQL function "([^"]+)"|"(\w+)"\s*\(|\m(\w+)\s*\($r$, 'g') AS call)::name[])
      AND oid >= 16384 AND prolang = (SELECT oid FROM pg_catalog.pg_language WHERE lanname = 'sql');
    IF source_text IS NULL OR NOT twoshape.has_relation(source_text, relation_name) THEN
      RETURN NULL;
    END IF;
  END IF;
  RETURN source_text;
END $$;

-- The read hook of a partition that release 0.2.0 left in the former schema. Its result is constant, as IMMUTABLE promises.
-- It takes names, because LIKE copies the hook to another table, which must not depend on this one.
CREATE OR REPLACE FUNCTION twoshape.check_partition_reader(partition_schema text, partition_name text, table_schema text, retired_shape text) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  call_stack text;
BEGIN
  IF current_query() IS NULL OR twoshape.is_in_search_path(table_schema) THEN
    RETURN true;
  END IF;
  GET DIAGNOSTICS call_stack = PG_CONTEXT;
  IF twoshape.find_relation_query(call_stack, partition_name) !~* ($r$\m$r$ || regexp_replace(table_schema, $r$\W$r$, '.', 'g') || $r$"?\.$r$) THEN
    IF EXISTS (SELECT FROM pg_catalog.pg_class AS partition JOIN pg_catalog.pg_class AS root ON root.oid = pg_partition_root(partition.oid)
               WHERE partition.relname = partition_name::name AND partition.relnamespace = to_regnamespace(quote_ident(partition_schema))
                 AND root.relnamespace = to_regnamespace(quote_ident(table_schema))) THEN
      RAISE 'shape % of this table does not exist any more; a statement that names a partition needs % in its search_path', retired_shape, table_schema USING ERRCODE = 'undefined_table';
    END IF;
  END IF;
  RETURN true;
END $$;
