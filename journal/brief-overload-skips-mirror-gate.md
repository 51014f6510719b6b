# An overload of 2 s let a rollback skip the `mirror` gate

**Found by** the [review of loosened tests](loosened-tests.md).

**Cause.** An overload that app servers saw for 0.8 s counted as lasting, so a burst sent the load to a site that was neither warmed nor proven. The test had been shortened to 1 s instead.

**Fix.** The overload must last 1.8 s, like one that the nodes see.

**Test.** `MirrorScheduleTest.briefOverloadDoesNotHurryARollback` has its original form again, and a lasting overload must still be left within 3 s.

**Cost.** A rollback from an overload that only app servers see starts 1 s later.
