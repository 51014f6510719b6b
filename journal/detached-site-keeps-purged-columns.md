# A detached site kept the purged columns

**Found by:** the review of the documented limits.

**How it showed:** A standby that was down at contract was detached. After its return, its row files and log held the old column permanently. So did any site that was detached before a later contract or discard.

**Cause:** The contract and its purge reach a standby only through the stream.

**Fix:** A detached replica that learns of a purge which it lacks asks the primary to [recreate its group](standby-recreation.md). That deletes its rows and erases its log. Nothing uses those rows again: a later move always starts with a new copy.
The primary's committed change proves that the other site has the data, so one wrong epoch deletes nothing.

**Rejected:** A local purge. The replica may lack the contract itself, and rows that changed outside the log would be wrong if a restored primary streamed to them again.

**Tests:** The three `siteThatWasDetached...` tests of `InterruptedStorageScheduleTest`.

**Cost:** Such a site's outdated copy is gone afterwards.

**The other delays of an erasure** end by themselves, and none can be removed. A node that is switched off erases when it returns. Entries that a member or the standby lacks stay until it has them or is removed, and the status names the nodes that wait.
A replica that replays those entries holds the columns until it reaches the purge. `OutageScheduleTest.erasureWaitsForANodeThatIsDownAndThenCoversEveryFile` covers all three.
