-- What conversion and verification need to process a range of rows in one statement.

-- Returns the statement's row, or null if it fails. The caller then processes the rows singly, and the error, which may
-- quote a value, stays out of the server's log.
CREATE OR REPLACE FUNCTION twoshape.try_statement(statement text, parameters text[]) RETURNS record
LANGUAGE plpgsql AS $$
DECLARE
  result record;
BEGIN
  EXECUTE statement INTO result USING parameters;
  RETURN result;
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END $$;

-- Returns the table through which the driver can update a leaf. Another role's partition is accessible only through
-- its root.
CREATE OR REPLACE FUNCTION twoshape.get_accessible_table(leaf_id oid) RETURNS regclass LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT CASE WHEN pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE') THEN oid
                      ELSE coalesce(pg_partition_root(oid), oid) END
          FROM pg_class WHERE oid = leaf_id);
END $$;

-- Returns whether the table has the driver's row trigger, and an update in this session fires none of the application.
CREATE OR REPLACE FUNCTION twoshape.accepts_final_values(table_id regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN twoshape.find_disabled_trigger(table_id) IS NULL AND NOT EXISTS (
    SELECT FROM twoshape.list_partition_tree(table_id) AS relation JOIN pg_trigger ON tgrelid = relation
    WHERE NOT tgisinternal AND tgname !~ 'twoshape_'
      AND tgenabled::text IN ('A', CASE current_setting('session_replication_role') WHEN 'replica' THEN 'R' ELSE 'O' END));
END $$;

-- Ends an update at a lower level if a client may use SERIALIZABLE, whose predicate locks would miss the new row versions.
CREATE OR REPLACE PROCEDURE twoshape.refuse_serializable_clients() LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (
    SELECT FROM pg_database WHERE datname = current_database() AND (
      EXISTS (SELECT FROM pg_db_role_setting WHERE setdatabase IN (0, oid) AND setconfig::text ~* 'default_transaction_isolation=serializable')
      OR EXISTS (SELECT FROM pg_locks WHERE mode = 'SIReadLock' AND database = oid)))
  THEN
    RAISE 'the driver repeats this update as SERIALIZABLE' USING ERRCODE = 'TS005';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION twoshape.refuse_generated_value() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'the conversion would change a generated column' USING ERRCODE = 'integrity_constraint_violation';
END $$;

-- A commit keeps its predicate locks until every older serializable transaction has ended, and a full table fails the clients.
CREATE OR REPLACE FUNCTION twoshape.require_free_predicate_locks() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT count(*) FROM pg_locks WHERE mode = 'SIReadLock')
    > current_setting('max_pred_locks_per_transaction')::int * current_setting('max_connections')::int / 2
  THEN
    RAISE 'conversion waits, because half of the server''s predicate locks are in use; end the oldest SERIALIZABLE transaction, or raise max_pred_locks_per_transaction'
    USING ERRCODE = 'insufficient_resources';
  END IF;
END $$;
