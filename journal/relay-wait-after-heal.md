# A client without a direct route resumed 1 s after a partition

**Found by** a [search for schedules](unexplained-pauses.md) in which recovery lags the heal.

**Cause.** After a partition of 2 s, a client waited 1 s for its direct connection before it adopted a relay. With 3,100 calls per client that [shortened the usual recovery](partition-recovery.md), since a busy leader drops a relayed backlog.

**Failed attempt.** A wait in proportion to the backlog failed `RelayScheduleTest`: a client that was itself isolated must not relay if its direct route returns after 700 ms.

**Fix.** A client that has lost only the leader's site, and has at most 512 calls outstanding, adopts a relay at once. A busy client already relays more than that after a shorter cut.

**Cost.** Many such clients can together overload a leader, and repeat their calls once the direct route is back. The wait saved about 0.25 s at six times that backlog; the smaller one was not measured.

**Still open.** A client with a larger backlog, or one that reached no node at all, still waits. Until the second has passed it cannot tell whether its direct route will return, so removing the wait would slow the recovery from one fault to speed up that from two.

**Tests.** `PauseCausesScheduleTest.writesResumeSoonAfterTheLinkHealsWithoutADirectRoute`. `largeBacklogResumesSoonAfterTheLinkHealsWithoutADirectRoute` is expected to fail.
