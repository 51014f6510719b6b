-- The functions without a search_path of their own that function_users (classid, objid) call for each row.
row_functions AS (
  WITH RECURSIVE candidates AS (
    SELECT oid, proname, prosrc FROM pg_proc WHERE oid >= 16384 AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal'))
      AND coalesce(proconfig::text, '') !~ 'search_path='),
  called (id) AS (
    SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND (classid, objid) IN (TABLE function_users)
    UNION
    SELECT callee.oid FROM called JOIN candidates AS caller ON caller.oid = id JOIN candidates AS callee
      ON strpos(lower(caller.prosrc), '.' || callee.proname || '(') > 0
        OR callee.oid IN (SELECT refobjid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = id AND refclassid = classid))
  SELECT candidates.* FROM called JOIN candidates ON oid = id)
