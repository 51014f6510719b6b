# A background job could wait at a detached standby

**Found by** a developer, who read the jobs after [the same bug in `StreamSetup`](postgres-setup-step-outlives-a-rollback.md).

**Symptom.** A verification that reached a hung standby just after its detach waited there. No later conversion, verification or purge ran meanwhile.

**Cause.** The controller cancelled only the statements that were waiting at the standby at the instant of the detach.

**Fix.** While no standby is attached, `BulkJobs` cancels each statement that waits at the other site, at least once a second. Cancelling every job at the detach would also have ended an index build at the primary.

**Test.** `ShardControllerIT.jobThatReachesAHungStandbyAfterItsDetachIsCancelled`. Its first two versions held the job before it had read the stream's tables, and so passed without the fix.
