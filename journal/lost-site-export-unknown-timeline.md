# The export of a lost site took an unknown timeline for a shared one

**Found by** a review of the code.

**Symptom.** `export --lost-site` omitted a row whose version had a timeline at only one site. Release 0.2.0 wrote none, and a shard keeps only the last 1,024.

**Fix.** A shard also reports the timeline with id 0 while it knows it. A version before either site's list is compared at the first position that both know,
since histories that agree there agree before it. Otherwise the row is exported.

**Cost.** If the sites have no timeline in common, the export also has rows that were not lost.

**Test.** `TimelinesTest.survivorHasInheritedNoCommitThatFollowedARestore`.
