-- Carries the regeneration of an earlier release's triggers and view through the stream. The standby then changes
-- between the same two writes as the primary, however late it returns.

CREATE OR REPLACE FUNCTION twoshape.send_upgrade_script(sent_script text) RETURNS void LANGUAGE sql AS $$
  UPDATE twoshape.epochs SET upgrade_script = sent_script
  WHERE number = (SELECT max(number) FROM twoshape.epochs)
    AND EXISTS (SELECT FROM pg_publication WHERE pubname = 'twoshape')
$$;

-- The settings are those of run_epoch_scripts.
CREATE OR REPLACE FUNCTION twoshape.run_upgrade_script() RETURNS trigger LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on
SET TimeZone = 'UTC' SET IntervalStyle = postgres AS $$
BEGIN
  -- The standby's own repairs lock this row first too.
  PERFORM FROM twoshape.control FOR UPDATE;
  PERFORM twoshape.run_script(NEW.upgrade_script);
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER run_upgrade_script AFTER UPDATE ON twoshape.epochs
FOR EACH ROW WHEN (NEW.upgrade_script IS DISTINCT FROM OLD.upgrade_script AND twoshape.is_apply_worker())
EXECUTE FUNCTION twoshape.run_upgrade_script();
ALTER TABLE twoshape.epochs ENABLE REPLICA TRIGGER run_upgrade_script;
