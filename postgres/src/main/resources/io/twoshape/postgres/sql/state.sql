-- The driver's state in one database, in format 1. Changes belong in the next format's script.
CREATE SCHEMA twoshape;

-- One row. It is the only table that is not replicated.
CREATE TABLE twoshape.control (
  format_version int NOT NULL,
  identity text NOT NULL,                    -- the cluster, shard and site
  term bigint NOT NULL,
  epoch bigint NOT NULL,                     -- that of the last command
  is_serving boolean NOT NULL,               -- whether routers may send clients here
  primary_since bigint NOT NULL DEFAULT 0,
  script_epoch bigint NOT NULL DEFAULT 0,    -- the last epoch whose script has run here
  drained_epoch bigint NOT NULL DEFAULT 0,
  ended_attempt bigint NOT NULL DEFAULT 0,
  loss_fence_id bigint NOT NULL DEFAULT 0,
  copy_id uuid,                              -- equal at both sites while they replicate
  connect_roles text[]                       -- who had CONNECT before the seal
);

-- Each epoch reaches the standby through the stream, after every earlier write.
CREATE TABLE twoshape.epochs (
  number bigint PRIMARY KEY,
  script text NOT NULL DEFAULT '',
  sequences jsonb,                           -- this and the following are set in a seal
  connect_roles text[],
  catalog_hash text
);

CREATE TABLE twoshape.heartbeats (site text PRIMARY KEY, number bigint NOT NULL DEFAULT 0);

CREATE TABLE twoshape.progress (
  is_singleton boolean PRIMARY KEY DEFAULT true,
  attempt bigint NOT NULL DEFAULT 0,
  last_key text[] NOT NULL DEFAULT '{}',
  is_scanned boolean NOT NULL DEFAULT false,
  scanned_count bigint NOT NULL DEFAULT 0,
  lost_race_count bigint NOT NULL DEFAULT 0,
  verification_id bigint NOT NULL DEFAULT 0,
  lossy_count bigint NOT NULL DEFAULT 0,
  verified_copy_id uuid
);

-- Rows to convert again. A sequence as the key would change the application's lastval().
CREATE TABLE twoshape.queue (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  attempt bigint NOT NULL,
  key jsonb NOT NULL,
  failure text
) WITH (vacuum_truncate = false);

CREATE FUNCTION twoshape.enqueue_row(attempt bigint, key jsonb, failure text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- The caller's snapshot may be older than the control row.
  IF NOT EXISTS (SELECT FROM twoshape.control WHERE ended_attempt >= attempt) THEN
    INSERT INTO twoshape.queue (attempt, key, failure) VALUES ($1, $2, $3);
  END IF;
END $$;

-- Always empty. The server's count of their scans counts each shape's writes, with no lock or WAL.
CREATE TABLE twoshape.source_writes ();
CREATE TABLE twoshape.target_writes ();

-- Unlike an update of a row, replacing a view waits for every writer and ignores snapshots.
CREATE VIEW twoshape.fence AS SELECT true AS is_open;
