# A test took an unconfirmed partition rename as final

**Found by** a full run, in `PartitionFollowerIT.standbyKeepsTheRowsOfAPartitionThatOneTransactionWritesUnderBothNames`. This expected failure failed at another assertion, on a standby table that was still being copied.

**Cause.** The standby renames a partition and sets `former_name` in one transaction, and undoes both if the stream cannot go on. The test read the names through a volatile function, which takes a newer snapshot than its statement.
A rename that committed between the two snapshots therefore looked confirmed. The product reads the marker separately, and was not affected.

**Fix.** The test requires two equal reads in a row. With a delay of 200 ms between the snapshots, it failed in three of five runs before, and in none of five afterwards.

**Also found.** That failure skipped the whole cluster suite, because Failsafe read the PostgreSQL suite's summary again. `run-tests` now deletes it between the suites.
