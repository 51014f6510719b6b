-- Changes the tables of format 3 to format 4. A new database runs this too.

-- The routines that are gone, or whose signature has changed. routines.sql replaces the others.
DROP FUNCTION IF EXISTS twoshape.is_unchanged, twoshape.confirm_epoch, twoshape.read_queue, twoshape.probe_stream,
  twoshape.await_commit, twoshape.lock_table;
DROP PROCEDURE IF EXISTS twoshape.seal_database;

-- A position was valid only with its drop counts, and the triggers that the counters belong to will be replaced.
DELETE FROM twoshape.checkpoints;
DELETE FROM twoshape.usage_checkpoint;
ALTER TABLE twoshape.checkpoints DROP drop_counts;

-- The table is replicated from now on, and a former primary's row would collide with the copied one.
-- That site's rows were verified before its cutover.
DELETE FROM twoshape.bypassed_tables
WHERE NOT (SELECT is_open FROM twoshape.fence) AND EXISTS (SELECT FROM twoshape.control WHERE copy_id IS NOT NULL);

-- The last script by which the primary has regenerated a table's objects within this epoch. See shape-upgrade.sql.
ALTER TABLE twoshape.epochs ADD upgrade_script text;

-- See SubscriptionConnection.
ALTER TABLE twoshape.control ADD connection_digest text;

-- Not replicated. The triggers and indexes at the last inspection. See dropped-objects.sql.
CREATE TABLE twoshape.seen_objects (catalog_id oid, object_id oid, table_id oid, PRIMARY KEY (catalog_id, object_id));

-- Not replicated. How many deleted rows of a catalog the inspections have accounted for.
CREATE TABLE twoshape.drop_counts (
  catalog_id oid PRIMARY KEY,
  drop_count bigint NOT NULL,
  reset_time timestamptz,
  was_standby boolean NOT NULL
);

-- Not replicated. Each PgBouncer that `twoshape route` steers for this shard. See PoolerRegistry.
CREATE TABLE twoshape.poolers (
  name text PRIMARY KEY,
  duty text NOT NULL CHECK (duty IN ('front', 'source', 'target')),
  uses_link boolean NOT NULL DEFAULT false,
  problem text NOT NULL DEFAULT '',
  delay text NOT NULL DEFAULT '',
  wait_ms float8 NOT NULL DEFAULT 0,
  report_time timestamptz NOT NULL DEFAULT clock_timestamp(),
  acknowledged_epoch bigint NOT NULL DEFAULT 0,
  late_time timestamptz
);

ALTER TABLE twoshape.control ADD router_channel text NOT NULL DEFAULT gen_random_uuid();

-- The indexes and constraints of each attempt's new shape. See NewObjects.
CREATE TABLE twoshape.new_objects (
  suffix text PRIMARY KEY,
  attempt bigint,
  table_number int,
  final_name name,
  partition_name text,        -- null unless it is defined on one partition
  tablespace_name name,
  note text,                  -- its comment after contract
  is_built boolean,           -- at the primary
  kind "char",                -- i for an index, and otherwise as pg_constraint.contype
  is_unique boolean,
  index_definition text,
  constraint_definition text,
  deferral text,
  needs_validation boolean,
  violation text              -- the condition that row t violates it, if a query can tell
);

-- The id of the row's table. It is null in an entry of an earlier format, whose attempts had one table.
ALTER TABLE twoshape.queue ADD table_number int;

-- The index of the table that last_key belongs to, among the attempt's tables in the order of their ids.
ALTER TABLE twoshape.progress ADD table_index int NOT NULL DEFAULT 0;

-- Null lets the driver choose. See choose_lock_timeout.
ALTER TABLE twoshape.control ALTER lock_timeout_ms DROP NOT NULL, ALTER lock_timeout_ms DROP DEFAULT;
UPDATE twoshape.control SET lock_timeout_ms = NULL WHERE lock_timeout_ms = 50;

-- Not replicated. The last job that has used this database. See jobs.sql.
CREATE TABLE twoshape.last_job (is_singleton boolean PRIMARY KEY DEFAULT true, scope text NOT NULL, number bigint NOT NULL);
INSERT INTO twoshape.last_job (scope, number) VALUES ('', 0);

-- Not replicated. The standby has one row from the restore of its schema until its stream has caught up with the copy.
CREATE TABLE twoshape.site_copy (
  is_singleton boolean PRIMARY KEY DEFAULT true,
  stage text NOT NULL DEFAULT 'loading',     -- then 'loaded' and 'subscribed'
  snapshot_name text NOT NULL DEFAULT '',    -- empty until the slot exists
  snapshot text NOT NULL DEFAULT '',         -- its contents, because a restarted server reuses names
  slot_lsn pg_lsn,                           -- where the stream starts
  epochs jsonb NOT NULL DEFAULT '[]',        -- the snapshot's rows of twoshape.epochs
  subscription_lsn pg_lsn                    -- the primary's position when the subscription was created
);

-- Not replicated. The published tables as the copy's snapshot shows them. The names of columns are quoted.
CREATE TABLE twoshape.copy_tables (
  source_id oid PRIMARY KEY,
  target_id oid,
  name text NOT NULL,
  filenode oid NOT NULL,
  columns text[] NOT NULL,
  column_types text[] NOT NULL,
  is_binary boolean NOT NULL,
  row_size text NOT NULL,                    -- an expression for the bytes of a row's large values
  page_count bigint NOT NULL,
  page_bytes bigint NOT NULL,                -- including a page's share of the TOAST table
  copied_pages int8multirange NOT NULL DEFAULT '{}',
  is_delegated boolean NOT NULL,             -- whether the subscription copies the table instead
  allowances text[],                         -- see describe_accepted_changes()
  restrictions text[]
);

-- Not replicated. What the standby lacks while its rows are loaded. See deferred-objects.sql.
CREATE TABLE twoshape.deferred_scripts (
  stage int,
  object_id oid,
  table_id oid NOT NULL,
  script text NOT NULL,
  PRIMARY KEY (stage, object_id)
);

${marker-upgrade}

${promotion-state}

-- Not 0 while writers insert commit markers. Unlike a row, it shows its change at any isolation level.
CREATE SEQUENCE twoshape.marker_generation MINVALUE 0;

ALTER TABLE twoshape.control
  ADD marker_generation bigint,                            -- that sequence's value when the markers were last enabled
  ADD unmarked_transactions text[] NOT NULL DEFAULT '{}';  -- the virtual ids of the writers that were open then

ALTER TABLE twoshape.heartbeats
  ADD primary_since bigint NOT NULL DEFAULT 0,  -- the last handover to the sender
  ADD source_xid xid, ADD source_lsn pg_lsn,    -- the sender's transaction, and an LSN before its commit
  ADD local_xid xid, ADD local_lsn pg_lsn;      -- the same at the site that stores this row

-- Not replicated. The pairs of consecutive heartbeats between which the stream may have missed a commit.
CREATE TABLE twoshape.pending_audits (
  id bigint NOT NULL,                           -- rises with each pair
  source_lsn pg_lsn NOT NULL,                   -- this and the next are those of the first heartbeat
  local_lsn pg_lsn NOT NULL,
  first_source_xid xid NOT NULL,
  last_source_xid xid NOT NULL,
  first_local_xid xid NOT NULL,
  last_local_xid xid NOT NULL
);

-- Not replicated. What a move has changed in this site's tables, and undoes at its end. See table-adaptations.sql.
CREATE TABLE twoshape.altered_tables (
  table_id oid,
  property text,                             -- 'identity', 'persistence' or, for a sequence's persistence, 'sequence'
  restoration text NOT NULL,                 -- the original value's keyword
  PRIMARY KEY (table_id, property)
);

-- Not replicated. The other site's version of each materialized view that this one is at least as new as.
CREATE TABLE twoshape.refreshed_views (
  view_id oid PRIMARY KEY,
  followed_version text NOT NULL,
  primary_since bigint NOT NULL
);

-- The last start of the server since which this database's tables have been read. See StandbyWarmer.
ALTER TABLE twoshape.control ADD warm_start_time timestamptz;

-- The server's timeline and start time when the other site last had no commit that this one lacks. See StandbyReset.
ALTER TABLE twoshape.control ADD compared_timeline text;

-- Counts the write statements that ran while a subscription was disabled. See record_free_origin.
CREATE SEQUENCE twoshape.free_origin_writes;

-- How many statements of each file `twoshape ddl` has committed. See DdlRunner.
CREATE TABLE twoshape.ddl_files (
  name text PRIMARY KEY,
  statement_count int NOT NULL,
  digest text NOT NULL,                      -- of those statements
  settings jsonb NOT NULL,                   -- the session's, after them
  pending_objects jsonb                      -- set while the next statement runs outside a transaction
);

-- Always empty, but the stream carries its rows. See ddl-steps.sql.
CREATE TABLE twoshape.ddl_steps (
  id uuid PRIMARY KEY,
  script text NOT NULL,
  line_number int NOT NULL,
  settings jsonb NOT NULL,
  row_texts text[]
);
CREATE SEQUENCE twoshape.ddl_failure MINVALUE 0;
ALTER TABLE twoshape.control ADD skipped_ddl_lines int[] NOT NULL DEFAULT '{}';

-- Not replicated. The tables that are or were partitions. See partitions.sql.
CREATE TABLE twoshape.followed_tables (
  table_id oid PRIMARY KEY,
  shared_id uuid,
  former_name text,                          -- set from the standby's rename until the stream has passed the primary's
  former_shared_id uuid                      -- set if the standby has given up a rename, and must replace the table
);

-- Not replicated. The rows of a table that the standby is copying again. See retain_rows().
CREATE TABLE twoshape.retained_rows (
  copy_id uuid NOT NULL,
  shared_id uuid NOT NULL,
  table_name text NOT NULL,                  -- at the primary
  row_text text NOT NULL
);
CREATE INDEX ON twoshape.retained_rows (shared_id);
ALTER TABLE twoshape.retained_rows REPLICA IDENTITY FULL;

-- pg_restore refreshes it after every table, index and trigger, also with several jobs.
CREATE MATERIALIZED VIEW twoshape.restore_marker AS SELECT true AS is_complete;

-- A user's publication FOR ALL TABLES would otherwise make its deletes fail.
ALTER TABLE twoshape.pending_audits REPLICA IDENTITY FULL;

-- Not replicated. One row for each user's slot of the other site. See slot-mirrors.sql.
CREATE TABLE twoshape.slot_mirrors (
  name name PRIMARY KEY,
  has_failover boolean NOT NULL,
  input_hash text NOT NULL,                  -- hash_mirror_inputs() before the mirror's position
  required_lsn pg_lsn NOT NULL,              -- the mirror has every change that follows this LSN of the other site
  confirmed_lsn pg_lsn NOT NULL,             -- the consumer's last known position there
  next_lsn pg_lsn,                           -- the mirror's next position,
  next_required_lsn pg_lsn,                  -- which it takes once the consumer has confirmed this
  end_lsn pg_lsn,                            -- where publication twoshape was dropped
  filters_origin boolean                     -- whether the consumer did when it last streamed; NULL if never seen
);

ALTER TABLE twoshape.control
  ADD is_replaying boolean NOT NULL DEFAULT false,     -- whether it repeats the steps that a restore has discarded
  ADD is_loss_checked boolean NOT NULL DEFAULT false;  -- whether a scan behind the current loss fence has found no lossy row
