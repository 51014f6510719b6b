-- An event trigger could refuse the DDL of a move, or write a table at a closed database.

-- It lasts for the session, because some commands cannot share a transaction with their fence.
CREATE OR REPLACE FUNCTION twoshape.disable_event_triggers() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM twoshape.try_setting('event_triggers', 'off');
END $$;

-- Outside a move, the triggers see the driver's changes of a table's shape.
CREATE OR REPLACE FUNCTION twoshape.select_event_triggers() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT copy_id IS NOT NULL FROM twoshape.control) THEN
    PERFORM twoshape.disable_event_triggers();
  ELSIF current_setting('event_triggers', true) = 'off' THEN
    PERFORM twoshape.try_setting('event_triggers', NULL);
  END IF;
END $$;
