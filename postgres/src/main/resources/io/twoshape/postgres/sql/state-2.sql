-- Changes the tables of format 1 to format 2. A new database runs this too.

-- The key stops a restore from adding a second row, and lets a publication include the table.
ALTER TABLE twoshape.control ADD is_singleton boolean PRIMARY KEY DEFAULT true;

-- The fields that a client had written before the edit that awaits refinement.
ALTER TABLE twoshape.queue ADD written_fields jsonb;
