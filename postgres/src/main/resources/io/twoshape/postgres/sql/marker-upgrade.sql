-- In formats 2 and 3, each write transaction of a move inserted a marker, and the stream carried it.
-- The stream may still have such changes, so the table and the heartbeats keep their columns.
DO $$
BEGIN
  IF EXISTS (SELECT FROM pg_publication_tables WHERE (pubname, schemaname, tablename) = ('twoshape', 'twoshape', 'commit_markers')) THEN
    ALTER PUBLICATION twoshape DROP TABLE twoshape.commit_markers;
  END IF;
  -- The driver drops this function's triggers later, one table at a time.
  IF EXISTS (SELECT FROM pg_trigger WHERE tgfoid = to_regproc('twoshape.mark_transaction')) THEN
    CREATE OR REPLACE FUNCTION twoshape.mark_transaction() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
  ELSE
    DROP FUNCTION IF EXISTS twoshape.mark_transaction;
  END IF;
END $$;

TRUNCATE twoshape.commit_markers;
ALTER TABLE twoshape.commit_markers SET UNLOGGED;

DROP FUNCTION IF EXISTS twoshape.count_commit_markers, twoshape.check_commit_markers, twoshape.list_commit_markers,
  twoshape.has_marker_backlog, twoshape.get_marker_limit, twoshape.truncate_commit_markers, twoshape.write_heartbeat
CASCADE;
