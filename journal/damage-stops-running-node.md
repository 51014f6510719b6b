# A damaged file stopped a running node until someone started it

**Found by:** the review of the documented limits.

**How it showed:** After a wrong checksum, an unreadable sector or a truncated row file, the node exited. Nodes of `cluster start` and `node start` have no supervisor, so the repair needed an operator.

**Cause:** Only a start replaces damaged files.

**Fix:** On Linux the node executes itself again, with the same pid, options and standard streams. To its files and peers that is a crash and a start.
Damage within 10 minutes of such a restart still ends the process: the repair has just checked every file, so the disk is failing. A failed write always does.

**Rejected:** Replacing the replica inside the running node. The read can fail in the middle of a command or a compaction, on any thread, and the start is the one tested path back to a consistent state.

**Test:** `SelfRepairIT.aCorruptDataBlockRestartsTheNodeOnceAndEveryShardIsRepaired`. On real processes, a leader whose row files were truncated under reads also recovered by itself, and no read failed.
