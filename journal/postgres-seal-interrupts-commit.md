# A seal reported an error for commits that had applied

**Found by** a review of the project's documented limits.

**Symptom.** In 60 seals under 24 or 120 JDBC clients, 293 commits applied although their clients got an error, so a retry would have applied twice.

**Cause.** The seal ended every session after 20 ms. A backend that is signalled inside its commit finishes it, and then sends `FATAL`.

**Fix.** The seal first requests the fence's lock for up to 100 ms. Open write transactions finish, and new ones queue. It then ends the sessions, but none that runs `COMMIT` or waits for the WAL or a synchronous replica.
The same 60 seals left no such commit.

**Test.** `MoveSealIT.commitInProgressIsAnswered`.

**Failed attempt.** Three requests of 20 ms each. Every timeout admits the queued writers, and 2 commits remained unanswered.

**A regression.** The first fix spared every query with `COMMIT` or `END` after a comment. An independent test of this fix found that a long `SELECT CASE ... /* note */ END` then aborted every seal.
Now the whole query must be that command (`MoveSealIT.longQueriesThatResembleACommitDoNotAbortTheSeal`).

**Cost.** The median seal took 59-75 ms instead of 71-82 ms with 24 clients, and 247 ms instead of 197 ms with 120. With transactions of up to 150 ms it took 168 ms instead of 87 ms.

**Open.** A transaction that is still open after 100 ms must be ended, and PostgreSQL has no signal that applies only outside a commit. Its `COMMIT` can arrive in the microseconds between the check and the signal.
As after any lost connection, only a key of the client's own then makes a retry safe.
Waiting for the transaction instead would let any idle client stop the cutover, and a session that stays could read outdated rows. `MoveKnownIssuesIT.commitBetweenTheSealsCheckAndItsSignalIsAnswered` forces that schedule.

**Tried in plain SQL, and not built.** A deferred trigger can take a shared lock that the seal holds. A late `COMMIT` then waited, was ended, and committed nothing.
But only a row's change queues such a trigger, so every write transaction of every move would insert and delete a row, and no vacuum removes those during a table's copy.
The client would still have to handle a lost connection's unknown outcome, which is all that this race causes.
