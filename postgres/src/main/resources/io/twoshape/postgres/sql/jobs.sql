-- Fails unless no later job of this term has used this database, and keeps that so until the caller commits.
-- The caller has checked its term, which starts again when a cluster's identity changes. See WorkerMessage.
CREATE OR REPLACE FUNCTION twoshape.check_job(job_number bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  current_scope constant text := (SELECT identity || ' ' || term FROM twoshape.control);
BEGIN
  PERFORM FROM twoshape.last_job WHERE scope = current_scope AND number = job_number FOR SHARE;
  IF FOUND THEN
    RETURN;
  END IF;
  UPDATE twoshape.last_job SET scope = current_scope, number = job_number
  WHERE scope <> current_scope OR number <= job_number;
  IF NOT FOUND THEN
    RAISE 'job % is not current', job_number USING ERRCODE = 'TS001';
  END IF;
END $$;
