# The status called a congested link broken

**Found by** a run on a [capped link](scale.md).

**Cause.** Two nodes that hear nothing from each other for a second, on any route, cannot tell a queue from a cut. The status claimed to know.

**Fix.** It now says that the link is down or congested, and what was observed. "Broken" is left for a link that a relay outperforms. A longer wait was rejected: a queue can exceed any, and a real cut would be named later.

**Test.** `StatusScheduleTest.linkThatOnlyQueuesMessagesIsNotReportedAsBroken`.
