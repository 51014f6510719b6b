# A client without a direct route resumes 1 s after a partition

**Found by** a [search for schedules](unexplained-pauses.md) in which recovery lags the heal.

**Cause.** After a partition of 2 s, a client waits 1 s for its direct connection before it adopts a relay. Under load that [shortened the usual recovery](partition-recovery.md), since a busy leader drops a relayed backlog.

**Failed attempt.** The wait was made proportional to the client's backlog, reaching 1 s at 1,500 calls. The expected failure then passed, but two cases of `RelayScheduleTest` failed.
One requires that no write is relayed if the direct route returns after 700 ms. Until then a client cannot tell that run from this one, so no wait satisfies both.
A client also knows only its own backlog, and many small ones overload a leader as well. The change was undone, because it would slow the recovery from one fault to speed up that from two.

**Test.** `PauseCausesScheduleTest.writesResumeSoonAfterTheLinkHealsWithoutADirectRoute` is expected to fail.
