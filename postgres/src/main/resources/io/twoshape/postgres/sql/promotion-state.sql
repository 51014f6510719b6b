-- The columns that a promotion needs, in format 4. See promotion.sql.

ALTER TABLE twoshape.control
  ADD promotion_id int NOT NULL DEFAULT 0,             -- the last promotion that was prepared or cancelled here
  ADD preparation text NOT NULL DEFAULT 'NONE',        -- a value of ShardCopy.Preparation
  ADD promotion_epoch bigint NOT NULL DEFAULT 0,       -- that of the last promotion of this database
  ADD peer_promotion_epoch bigint NOT NULL DEFAULT 0,  -- the same for the other site, as far as it is known here
  ADD is_fenced boolean NOT NULL DEFAULT false,        -- whether this database lacks that promotion
  ADD abandoned_table_ids oid[] NOT NULL DEFAULT '{}', -- see abandon_table()
  ADD sequence_margin bigint NOT NULL DEFAULT 1000000 CHECK (sequence_margin >= 0);

-- At the standby, whether the table's last comparison found a mismatch.
ALTER TABLE twoshape.verified_tables ADD has_mismatch boolean NOT NULL DEFAULT false;

-- The tables whose rows this database had received when it was last promoted.
CREATE TABLE twoshape.surviving_tables (name text PRIMARY KEY);

-- See EpochRecord. A seal has none.
ALTER TABLE twoshape.epochs ADD record text;

ALTER TABLE twoshape.heartbeats
  ADD write_time timestamptz,        -- by the sender's clock
  ADD store_time timestamptz,        -- by the clock of the site that stores this row
  ADD oldest_xid xid8,               -- each earlier transaction of the sender had ended
  ADD confirmed_timeline text,       -- see read_confirmed_timeline()
  ADD carried_epoch bigint,          -- this and the following are from the sender's last heartbeat as the primary
  ADD carried_grants text[],
  ADD carried_sequences jsonb,
  ADD unpublished_tables text[],
  ADD newest_table_id oid,
  ADD sequence_read_time timestamptz,
  ADD sequence_due_time timestamptz;
