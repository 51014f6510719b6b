-- What a managed service allows cannot be read from its catalog, so these definitions try it.

-- Changes a setting for the session, if the server has that setting and allows the change. NULL resets it.
CREATE OR REPLACE FUNCTION twoshape.try_setting(setting text, value text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting(setting, true) <> coalesce(value, '') THEN
    BEGIN
      EXECUTE format('SET %I = %s', setting, coalesce(quote_literal(value), 'DEFAULT'));
    EXCEPTION WHEN insufficient_privilege THEN
    END;
  END IF;
END $$;

-- Each promotion of a physical replica starts a new timeline. A copy of the files differs only in its start time, as a
-- restarted server does. Aurora has no WAL files, and there the start time also tells a promoted replica apart.
DO $$
BEGIN
  PERFORM pg_walfile_name('0/1');
  CREATE OR REPLACE FUNCTION twoshape.get_timeline() RETURNS text
  RETURN left(pg_walfile_name('0/1'), 8) || ' ' || extract(epoch FROM pg_postmaster_start_time());
EXCEPTION WHEN feature_not_supported OR object_not_in_prerequisite_state THEN
  CREATE OR REPLACE FUNCTION twoshape.get_timeline() RETURNS text
  RETURN '00000000 ' || extract(epoch FROM pg_postmaster_start_time());
END $$;
