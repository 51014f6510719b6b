# The standby's control nodes kept a log that a restore had discarded

**Found by** an independent test of restores. Release 0.2.0 has it too.

**Symptom.** The primary site was restored from a backup, as the runbook said. The standby's control nodes then exited at every start, or silently kept the discarded commands.
After the next cutover they were the voters, and the control log went back from epoch 8 to epoch 5.

**Cause.** The restored voters used the discarded terms again, so different entries had the same term and index. A learner also accepted any position below its checkpoint unchecked.

**Fix.** In a group with learners, a candidate that has known no leader since its start campaigns in a term of at least the seconds since 2026. The conflict then shows in the terms.
A restarted learner replaces the discarded entries like any uncommitted ones. A running one has applied them, so it exits once. A learner whose checkpoint contradicts the leader exits, and names the remedy.

A random term was rejected: PostgreSQL refuses a term below the highest that it has seen, so half of all restores would have locked the control nodes out.

**Test.** `RestoredControlLogScheduleTest`.

**Still open.** A learner whose checkpoint holds discarded entries needs an empty disk, because a replica cannot install a snapshot older than its state. The test has that as an expected failure.
Terms can still repeat if the clock is behind a time that an earlier start saw.

**Cost.** After a restart of all voters, terms have eight digits.
