# A former primary that is restored from a dump has no fence (open)

**Found by** a review of the known issues.

**Symptom.** The database accepts writes beside the new primary, until a process of the surviving cluster reaches it.

**Why it stays.** No fix was built.

- A backup from before the move is the application's database without twoshape. Nothing in it can refuse a write.
- A dump from the move is the same file whether it is restored as the former primary or as a test copy. A fence for it [was built once](postgres-promoted-replica-accepts-writes.md), and removed because every such copy refused writes.
- The server's identifier and the database's name would tell the two apart on the original server only. After a site's loss, the server is a new one.

**Test.** `RestoredPrimaryIT.formerPrimaryThatIsRestoredFromADumpRefusesWritesWithoutALeader` is expected to fail.
