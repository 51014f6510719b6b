-- Removes the objects by which release 0.3.0 inferred the shape of a write.

-- A default of one target set a flag, which the origin's default read.
CREATE OR REPLACE FUNCTION twoshape.drop_insert_flags(table_id regclass) RETURNS void LANGUAGE sql AS $$
  WITH defaults AS MATERIALIZED (
    SELECT attname, pg_get_expr(adbin, 0) AS expression
    FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
    WHERE adrelid = table_id AND attgenerated = '')
  SELECT twoshape.run_script(format('ALTER TABLE %s ALTER %I DROP DEFAULT', table_id, attname))
  FROM defaults WHERE strpos(expression, 'twoshape.table_insert_') > 0
$$;

-- That release's triggers call these functions, so they stay until the last such trigger is replaced.
CREATE OR REPLACE FUNCTION twoshape.drop_statement_scanner() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regproc('twoshape.is_view_statement') IS NOT NULL AND NOT EXISTS (
    SELECT FROM pg_proc WHERE proname = 'mark_differing_columns' AND pronamespace::regnamespace::text ~ '^twoshape_')
  THEN
    DROP FUNCTION IF EXISTS twoshape.is_view_statement, twoshape.may_write_view, twoshape.assigns_source_column,
      twoshape.is_row_unchanged, twoshape.get_statement_text, twoshape.has_positional_insert,
      twoshape.may_assign_added_column;
  END IF;
END $$;
SELECT twoshape.drop_statement_scanner();
