# Under socket activation, only one PgBouncer process was switched

**Found by** an independent tester of 0.4.0.

**Symptom.** Two processes got one port from systemd's `ReusePort`. One stayed at the closed site, and nothing was logged.

**Cause.** The router [searched for processes](pgbouncer-processes.md) only if `so_reuseport` was 1.

**Fix.** On TCP, the router always compares console ids. With one known process, it opens a connection each second for 28 s, and then every 10 s, but not in a pause. A second process starts the full search.

**Rejected, by reasoning.** A search after each cutover for every PgBouncer: its 28 logins would compete with the clients that have waited.

**Cost.** One console login and one `SHOW CLIENTS` every 10 s. A console on a Unix socket needs none.

**Test.** `PoolerIT.processThatSharesThePortWithoutSoReuseportIsPaused`.
