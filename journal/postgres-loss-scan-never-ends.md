# The gate `lossless` stayed closed for 270 s

**Found by:** a run of [`postgres-local`](postgres-pause-profile.md#at-full-size), which reached its deadline there. Its logs were not kept.

**Symptom:** Contract waited for every shard's count of lossy rows. One shard of that size did not reproduce it: its scan took 7 to 28 s in four runs.
The code had two ways to take that long. Both are fixed, and which one that run met is not known.

**First cause: the pacer stayed at its minimum.** A backlog at the server lowers the level to 0.05. A wait in a pool halves it, but to no less than 0.25, or to the current level if that is lower.
So after one backlog, a lasting wait in a pool kept the level at 0.05, whatever caused that wait. A scan checks about 180,000 rows/s per busy connection, which makes 2.5 million rows take 280 s at that level.
That run's write p50 was 15 ms above the link's round trip, so its pools probably had a queue. But its commit had another rule for that minimum, which held the level down only while the backlog lasted.

**Fix:** Without a backlog at the server, the level grows at its usual rate until it reaches 0.25. The same scan then takes 56 s, by calculation. `PacingPolicyTest.queueInAPoolerDoesNotKeepTheLevelOfAPastBacklog` tests it.

**Second cause: any other gate restarted the scan.** The orchestrator removed the loss fence as soon as another gate of contract was closed. Under load, `table-lock` can close for a moment, and so can `dependents` when an inspection is late.
The next fence needed a new scan of every shard, and each change of the fence takes the table's exclusive lock. A gate that closed once per scan would keep contract waiting for ever.

**Fix:** The fence stays until the other gates have been closed for 10 s, as a new leader's already did. It is removed at once if the command ends, or if a verification starts, which voids the count.
`MigrationTest.lossFenceOutlastsAnotherGateThatClosesBriefly` tests it.

**Cost:** A write that would make its row lossy is retried for up to 10 s longer, on both databases.

**Wrong guesses:** A cutover does not restart the scan, which begins only with the contract command. The scan does repeat verification's check of the shapes, but writes do not maintain PostgreSQL's count, so it must.
The remote primary does not look like harm either, because the pacer reads the latencies at the server.
