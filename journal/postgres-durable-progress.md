# PostgreSQL's scans and quiet period continue in a new term

**Problem.** After a stop of the control leader for 1 s, a verification fell from 472,000 checked rows to 0. The loss scan and the quiet period, an hour by default, also started again. One run lost its leader six times without a fault, and so repeated both four times.

**Options.** The control log could hold the positions. But they contain key values, they would add an entry per shard and round, and they would outlive a restore of the database. A row in the primary database goes back in time together with the rows that it describes.

**Scans.** Each round stores its remaining passes, its cursor and its counts. A mismatch is not stored: the next term finds it again. The row is valid only for the same work id, primary, copy, attempt and table definition. A comparison's cursor includes both sites' fingerprints, so DDL or a restart starts that table again. A disabled trigger deletes the row, and the running scan cannot create it again. In the same experiment, the count now rose from 432,000 to 672,000.

A trigger that is created and dropped restores the fingerprint, although it may have changed a row that was already compared. Starting from zero had hidden that case between terms. So each position also stores both servers' counts of dropped triggers and indexes, and the scan starts again if they have changed. Within a term, an inspection that sees another fingerprint during a comparison now invalidates the table. A short-lived trigger after a finished verification is still seen only if an inspection meets it.

The loss scan had a second cause. A new leader's gates are closed until the shards report, so it removed the loss fence, and the next fence had a new id. It now keeps an inherited fence for 10 s.

**Quiet period.** The primary stores each shape's quiet time every 3 s, and at once after a use, together with the server's counts at that sample. The next term starts from those counts, so it sees each counted use in between. The time without a leader does not count as quiet. Reads that only a sample shows are invisible in that time, so the period starts again after a minute. The table is unlogged, because a crash also erases the counts.

**The leader that was lost without a fault.** The loss itself was not reproduced. A migration of 700,000 rows at priority `speed` was run with the JVM's safepoint log, on a heavily loaded machine and with one control node. The longest pauses were young collections: 366 and 992 ms in two runs of 0.3.0, and 361 ms in one run with the larger initial heap. The election timeout is 260 ms. Reaching those safepoints took at most 4 ms where it was logged, which speaks against a blocked thread. So the likely cause is the garbage of the rows that the leader parses. It ends only when bulk work leaves the leader's process.
