# A crash loses a node's last request counts

**Found by** the project's own [records](command-outcomes.md).

**Cause.** A node counts requests in memory, and reports the counts with its heartbeats.

**Why it stays.** A read or a refusal leaves no trace outside its node, so after a crash no survivor can tell whether it happened. An exact count needs a replicated record before every reply, which makes each read a write.
Writes alone could carry the app server's name in the log, but the totals would still be lower bounds. That was not built.

**Why no gate is misled.** `shape-quiet` uses no count, and its period starts again when a store node restarts.

**What was changed.** `migrate clients` presented its list as complete, and the dashboard said that no app server uses the old shape. The command now says that its counts are lower bounds (`MigrationIT`), and the dashboard that none is known to.

**Tests.** `StatusScheduleTest.readJustBeforeACrashIsCounted` and `writeJustBeforeACrashIsCounted` are expected to fail.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove), and has no expected-failure test.
