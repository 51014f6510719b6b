-- Changes the tables of format 2 to format 3. A new database runs this too.

-- Not replicated. How far each job's scan has come. See Checkpoint.
CREATE TABLE twoshape.checkpoints (
  job text PRIMARY KEY,
  scan_key text NOT NULL,
  passes text[] NOT NULL,
  pass_cursor text[] NOT NULL DEFAULT '{}',
  checked_count bigint NOT NULL DEFAULT 0,
  unparsed_count bigint NOT NULL DEFAULT 0,
  lossy_count bigint NOT NULL DEFAULT 0
);
