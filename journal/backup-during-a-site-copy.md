# A standby kept writes that a restore of the primary had discarded

**Found by** the review of the fix for a [restored primary](restored-primary-diverges.md).

**Symptom.** The primary was restored from a backup made during a site copy. The standby kept rows from after the backup, and reported no divergence. Only the next verification found them.

**Cause.** A copy's rows are newer than its base, but only the base's timeline was compared.

**Fix.** Each range of a copy names its newest change by position and timeline, and the manifest keeps the latest. If the primary lacks that change, an interrupted copy starts again, and a standby with a complete one has diverged.

The first fix checked only the standby's leader. An independent test of the row store found that its followers could hold later rows than it did, so a relay now names the primary's timelines too.

**Tests.** `RestoreDuringCopyScheduleTest`.

**Cost.** Two numbers in the manifest, and in acknowledgements until the standby has passed that change.
