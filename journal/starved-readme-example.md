# The README's example failed on a busy machine

**Problem.** `RunbookIT` failed twice in the whole test run, and never alone. The first report showed only the first lines of the output, so the failing command was unknown.

**What did not reproduce it.** 18 runs with three clusters on three cores, 16 with random processes stopped for up to seconds, and 4 with only the commands stopped nine tenths of the time. A failure's message now begins with the last error line.

**Cause.** The second failure, at a load of 240, named it: `export` gave up after 10 s without an answer from a store node. The nodes were idle and quick. They had finished a cutover in 43 ms, and the purge in 0.6 s.
The commands were slow: `cluster start` took a minute to start its nodes, and `migrate advance` 5 s to send its request.
Linux's autogroup scheduling gives each session an equal share of busy cores. Each node of that example has its own session, as does each PostgreSQL backend of the other tests. The commands shared one session with every other Java process of the test run.
This is inferred from those times. That the first failure had the same cause is a guess.

**Decision.** The example's shell gets its own session, as a user's terminal has. No timeout was raised.
