# SET CONSTRAINTS blocked every seal, or failed in a read-only transaction

**Found by** an independent test of the [commit's lock](postgres-seal-interrupts-commit.md).

**How it showed.** Every seal aborted while a transaction was open in which one statement had run `SET CONSTRAINTS ALL IMMEDIATE` twice.
After a write and `SET TRANSACTION READ ONLY`, that command failed with "cannot execute INSERT", as did a `COMMIT` whose query contained "constraints".

**Cause.** The command fires the marker's deferred trigger. The trigger guessed that from the query's text, and inserted another marker only once per statement, because at a commit that would loop. Otherwise it took the lock early.
It also missed the command in an SQL function, and the second marker after `RESET ALL`.

**Fix.** The trigger inserts a probe, which fires at once only after `SET CONSTRAINTS`. In that case it defers itself again, however often. It probes only in a function or if the query contains the word. In read-only mode it then does nothing.

**Tests.** `MoveCommitRaceIT`, which also requires that no lock precedes the commit.

**Open.** A read-only transaction can queue no trigger. So one that has written and then runs `SET CONSTRAINTS`, or commits in such a query or in a procedure, has no lock, and the seal's signal can race with its commit
(`commitAfterSetConstraintsInReadOnlyModeAppliesOnlyIfItIsAnswered`). Taking the lock early would block every seal instead.

A further independent test found the early lock in 1 of 1,500 random transactions. If `SET CONSTRAINTS ALL IMMEDIATE` first fires a user's trigger that defers all constraints again, the probe is deferred as at a commit.
That transaction blocks each seal until it ends (`triggerThatDefersConstraintsDoesNotBlockASeal`). No fix was tried: the probe cannot tell the two apart, and a commit without the lock would be worse.

**Cost.** A commit in a procedure, or in a query with that word, inserts a second marker.

**Later: both were fixed with a held cursor.** PostgreSQL runs the query of a cursor `WITH HOLD` at the commit, after the deferred triggers, and also in read-only mode. `SET CONSTRAINTS` does not affect it.
So wherever the trigger cannot be sure that it runs in the commit, it declares such a cursor, whose query takes the lock. Both tests above now pass.
The cursor does not replace the trigger, because `PREPARE TRANSACTION` refuses a transaction that has declared one. That now happens to the two cases above, with an error before anything is prepared.
A session keeps at most one such cursor. A transaction that runs `CLOSE ALL` after the cursor's declaration still commits without the lock (`commitAfterCloseAllInReadOnlyModeAppliesOnlyIfItIsAnswered`).

**A regression.** An independent test found that every procedure that committed then left that cursor, which fails a later `COPY FREEZE`. A `COMMIT` in the call stack, or a query without `SET CONSTRAINTS`, now takes the lock directly (`commitWithoutSetConstraintsLeavesNoCursor`).
A wrong guess there only takes the lock early, which aborts a seal. The remaining cases still leave the cursor, because no code runs after a commit (`commitAfterSetConstraintsInReadOnlyModeLeavesNoCursor`).
