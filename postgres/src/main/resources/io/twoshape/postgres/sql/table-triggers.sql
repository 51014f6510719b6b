-- The statements that give each table the triggers of a move, or with a false parameter remove them.
-- Each takes one table's lock, because taking all at once deadlocks under load.
SELECT format('SELECT twoshape.change_table(%s, %L)', tables.oid,
              format(CASE WHEN tgname IS NULL THEN 'CREATE TRIGGER %2$s ' || definition ELSE 'DROP TRIGGER %2$s ON %1$s' END, name, trigger_name))
FROM twoshape.user_relations AS tables CROSS JOIN LATERAL (
  SELECT relkind = 'p' AND (EXISTS (SELECT FROM pg_constraint WHERE conrelid = tables.oid AND contype = 'f' AND conparentid = 0)
      OR EXISTS (SELECT FROM pg_publication WHERE pubviaroot AND pubtruncate)),
    relkind = 'r' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = tables.oid AND indimmediate AND (indisprimary OR indisreplident)) AND EXISTS (
      SELECT FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid LEFT JOIN pg_collation ON pg_collation.oid = attcollation
      WHERE attrelid = tables.oid AND attnum > 0 AND (NOT collisdeterministic OR typtype <> 'e' AND NOT (typname IN ('numeric', 'bpchar') AND atttypmod >= 0)
        AND atttypid <> ALL ('{bool, int2, int4, int8, text, varchar, bytea, uuid, date, time, timestamp, timestamptz}'::regtype[]))),
    -- Only once this table and the hashes are streamed, because a copy carries no hashes.
    ARRAY[tables.oid, 'twoshape.row_hashes'::regclass::oid] <@ ARRAY(SELECT srrelid FROM pg_subscription_rel WHERE srsubstate = 'r') AND EXISTS (
      SELECT FROM pg_attribute JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid
      WHERE attrelid = tables.oid AND attgenerated = 's' AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
        AND NOT EXISTS (SELECT FROM pg_depend AS member WHERE (member.classid, member.objid, member.deptype) = (pg_depend.refclassid, pg_depend.refobjid, 'e')))
) AS properties (announces_truncation, has_inexact_equality, has_generating_function) CROSS JOIN LATERAL (VALUES
  ('twoshape_fence', true, 'BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s EXECUTE FUNCTION twoshape.check_fence(); ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER %2$s'),
  -- Release 0.3.0 created this one.
  ('twoshape_marker', false, ''),
  ('twoshape_before_truncate', announces_truncation, 'BEFORE TRUNCATE ON %1$s EXECUTE FUNCTION twoshape.announce_truncation()'),
  ('twoshape_after_truncate', announces_truncation, 'AFTER TRUNCATE ON %1$s EXECUTE FUNCTION twoshape.announce_truncation()'),
  ('twoshape_row_hash', has_generating_function,
   'AFTER INSERT OR UPDATE ON %1$s FOR EACH ROW EXECUTE FUNCTION twoshape.record_row_hash(); ALTER TABLE %1$s ENABLE ALWAYS TRIGGER %2$s'),
  ('twoshape_ambiguity', has_inexact_equality,
   'AFTER UPDATE OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION twoshape.check_ambiguity(); ALTER TABLE %1$s ENABLE REPLICA TRIGGER %2$s')
) AS triggers (trigger_name, applies, definition) LEFT JOIN pg_trigger ON tgrelid = tables.oid AND tgname = trigger_name
WHERE relkind IN ('r', 'p') AND (tgname IS NULL) = (applies AND ?) AND pg_has_role(relowner, 'USAGE')
UNION ALL
-- DISABLE TRIGGER USER and ENABLE TRIGGER USER change their modes.
SELECT format('SELECT twoshape.change_table(%s, %L)', tgrelid, format('ALTER TABLE ONLY %s ENABLE %s TRIGGER %I', name, mode, tgname))
FROM twoshape.user_relations AS tables JOIN pg_trigger ON tgrelid = tables.oid
  JOIN (VALUES ('twoshape_fence', 'ALWAYS'), ('twoshape_row_hash', 'ALWAYS'), ('twoshape_ambiguity', 'REPLICA')) AS modes (tgname, mode) USING (tgname)
WHERE tgenabled::text <> left(mode, 1) AND pg_has_role(relowner, 'USAGE') AND (SELECT copy_id IS NOT NULL FROM twoshape.control)
