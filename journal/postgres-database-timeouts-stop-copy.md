# A database's timeouts made the copy repeat without end

**Found by** an independent test of the PostgreSQL driver.

**Symptom.** With `idle_in_transaction_session_timeout`, a throttled copy failed just before its commit. With `lock_timeout`, overlapping write transactions kept it from creating its slot.

**Cause.** The subscription's connection took those settings from the source database. It cleared only `statement_timeout` and `transaction_timeout`.

**Fix.** It clears these two and `idle_session_timeout` too. A running move gets the new connection string from its next control leader.

**Test.** `MoveProgressIT.copyIgnoresTheDatabasesTimeouts`.
