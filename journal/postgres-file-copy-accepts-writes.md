# A copy of the files from before a cutover accepted writes

**Found by** a review of the [fix for promoted replicas](postgres-promoted-replica-accepts-writes.md).

**Symptom.** A backup of the former primary, started without promotion, was a second writable database, whose writes were lost.

**Cause.** It has the timeline that the control leader confirmed. Nothing in it differs from a primary that crashed at that moment.

**Fix.** The confirmation also names the server's start time. So during a move every restarted server needs the control leader, as a restarted site of the row store does.
A write waits up to 2 s for that, so that an ordinary restart causes no further error.

**Test.** `MoveFailoverIT.fileCopyFromBeforeTheSealRefusesWrites`, which also restarts the real primary.

**Cost.** The first write after a restart waits for the next poll, up to 250 ms; in one run it took 72 ms. Above `READ COMMITTED` it fails until then, because its snapshot would hide the confirmation.
A primary that restarts during a move while no control leader reaches it refuses writes, until one does or the operator runs the error's `DELETE`. An earlier decision rejected the fix for this cost.

**Open.** Such a copy, like any outdated replica, still serves reads (`MoveKnownIssuesIT.fileCopyFromBeforeTheSealRefusesReads`). It has the primary's grants, PostgreSQL has no trigger on reads, and a login trigger needs a superuser.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove), and has no expected-failure test.
