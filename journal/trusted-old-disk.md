# `node trust-disk` on an old disk lost writes

**Found by** the project's own review of restart recovery.

**Symptom.** Two replicas acknowledged writes while the third was cut off. One of them died, and the other was trusted on an older disk. It elected the third, and the writes were gone, although the standby had them.

**Cause.** A trusted replica skipped recovery altogether, and asked nobody.

**Fix.** It now recovers like any other, and only stops waiting for silent voters after about 2 s. It takes its term and floor from those that answer. It stays stopped if

- any replica, such as a control learner, has committed an entry that the answering voters lack; or
- a standby replica's log, or the control leader's last report of the shard, is past the end of every running replica's log.

An intact disk that merely lags passes, because a running peer then has the rest. An operator who accepts the loss stops the nodes that object, and trusts the disk again.

**No fix can exist** for writes that no running node has heard of: the old disk then gets the same answers as a current one. That leaves the operator's word, which is what the command states.
The same holds for a [sole voter](sole-voter-on-an-old-disk.md).

**Tests.** `OldDiskScheduleTest`: `trustedOldDiskLosesNoAcknowledgedWrite`, `learnersVetoATrustedOldControlDisk`, `trustedIntactDiskResumesTheShardEvenIfItLags`.
`RestartRecoveryTest.trustedOldDiskThatNoRunningNodeContradictsLosesNoEntry` is the expected failure.

**Cost.** A trusted node resumes about 2 s later.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove), and has no expected-failure test.
