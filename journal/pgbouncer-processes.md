# Only one of several PgBouncer processes was switched

**Problem.** Under `so_reuseport`, each console connection reaches a random process. With two processes, 5 and 8 of 10 writes failed 3 s after two successful cutovers, and the router logged nothing.
A failed `RELOAD` had a similar result. PgBouncer 1.18 reports no error, so the pool resumed at the closed site. From 1.25 it reports any configuration or TLS error, so `RESUME` was never sent (read in its source).

**Cause.** The router sent commands and assumed their effect.

**Decision.** `Pooler` holds a target per pool: an address, and whether it is paused. One thread per process compares `SHOW DATABASES` with the targets, at each change and once a second, and sends what is missing.
Pools that change together share one `RELOAD`. A pool with the wrong address stays paused for 5 s, and is then resumed with an error in the log; the closed database still refuses its clients.

Processes are found by sampling. Two consoles belong to one process if `SHOW CLIENTS` lists a common console connection. A search ends after 14 (n + 1) samples without a new process, so it misses one with a probability below e^-14, if the kernel spreads connections evenly.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| Refuse `so_reuseport` | It is PgBouncer's documented way to use several cores |
| One `--pgbouncer` per Unix socket | A forgotten process would again go unnoticed |
| Identify a process by its settings | Processes may share one configuration file |
| Count listeners in `/proc/net/tcp` | It needs Linux and PgBouncer's network namespace, and gives no connection |

**Result.** With two processes of PgBouncer 1.18, none of 30 writes failed after three switches. A side effect was a warning from pgJDBC about the console's version at every sample, which is now filtered.

**Tests.** `PoolerIT`.
