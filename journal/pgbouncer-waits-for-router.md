# The router kept PgBouncer from stopping

**Found by** an independent tester of 0.4.0, with PgBouncer 1.26.2.

**Symptom.** After `SIGTERM`, PgBouncer refused new clients, and did not exit until the router had stopped.

**Cause.** Since 1.23, that signal closes the listeners and waits for every client. The router's consoles count as clients.

**Fix.** While such a process has no other client, each check opens connections until one reaches it. If one is refused, or 14 (n + 1) reach only other processes, the router closes its consoles there.

**Rejected, from PgBouncer's source.** Only `RESUME` without a name reveals a shutdown, and it would also end an operator's global `PAUSE`.

**Cost.** One console login a second at an idle PgBouncer of 1.23 or later.

**Limit.** Link connections are clients too, so a PgBouncer that has them must be stopped with `SIGINT`.

**Tests.** `PoolerIT.routerDisconnectsFromAProcessThatShutsDownAfterItsLastClient` and `routerDisconnectsOnlyFromTheProcessThatLeavesASharedPort`.
They use Debian's 1.18 behind a proxy that reports 1.23 and closes its listener. The fix has not run against a real 1.23 or later.
