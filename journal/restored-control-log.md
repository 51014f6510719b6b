# The standby's control nodes kept a log that a restore had discarded

**Found by** an independent test of restores. Release 0.2.0 has it too.

**Symptom.** The primary site was restored from a backup, as the runbook said. The standby's control nodes then exited at every start, or silently kept the discarded commands.
After the next cutover they were the voters, and the control log went back from epoch 8 to epoch 5.

**Cause.** The restored voters used the discarded terms again, so different entries had the same term and index. A learner also accepted any position below its checkpoint unchecked.

**First fix.** In a group with learners, a candidate that has known no leader since its start campaigns in a term of at least the seconds since 2026, so the conflict showed in the terms.
That failed with a wrong clock, and a learner whose checkpoint held discarded entries still exited at every start.

**Fix.** [Timelines](abandoned-standby-log.md) show the conflict without a clock, and such a learner deletes its log and checkpoint.
The terms from the clock remain for availability only: store nodes and PostgreSQL refuse a term below the highest that they have seen.

**Test.** `RestoredControlLogScheduleTest`.

**Cost.** After a restart of all voters, terms have eight digits.
