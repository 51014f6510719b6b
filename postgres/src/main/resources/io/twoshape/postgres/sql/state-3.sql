-- Changes the tables of format 2 to format 3. A new database runs this too.

-- Not replicated. How far each job's scan has come. See Checkpoint.
CREATE TABLE twoshape.checkpoints (
  job text PRIMARY KEY,
  scan_key text NOT NULL,
  passes text[] NOT NULL,
  drop_counts text NOT NULL,
  pass_cursor text[] NOT NULL DEFAULT '{}',
  checked_count bigint NOT NULL DEFAULT 0,
  unparsed_count bigint NOT NULL DEFAULT 0,
  lossy_count bigint NOT NULL DEFAULT 0
);

-- Not replicated. It has one row at most, which a crash erases together with the server's counts. See UsageCheckpoint.
CREATE UNLOGGED TABLE twoshape.usage_checkpoint (
  is_singleton boolean PRIMARY KEY DEFAULT true,
  write_time timestamptz NOT NULL DEFAULT clock_timestamp(),
  scope text NOT NULL,
  sampled_ms bigint NOT NULL,
  shapes text[] NOT NULL,
  quiet_ms bigint[] NOT NULL,
  counters text[] NOT NULL,
  counts bigint[] NOT NULL
);

-- Not replicated. The tables in which a write may have passed no trigger. See RollbackRepairWorker.
CREATE TABLE twoshape.bypassed_tables (
  table_number int PRIMARY KEY,
  bypass_count bigint NOT NULL DEFAULT 1
);

DROP FUNCTION IF EXISTS twoshape.check_partition_reader CASCADE;

-- The fingerprint with which the table's last comparison began, until that ends.
ALTER TABLE twoshape.verified_tables ADD pending_fingerprint text;
