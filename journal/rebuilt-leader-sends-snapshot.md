# A node got a whole snapshot from a leader that was built during its outage

**Found by:** the review of the [retained log](retained-log.md).

**How it showed:** One replica was down while another was drained. It returned within the log's budget, and still needed a snapshot.

**Cause:** A replica that starts from a snapshot fetched the earlier entries for the standby only. And the leaving leader handed over without waiting for a fetch.

**Fix:** It also fetches what the leader's heartbeat retains for members. Neither a drain nor a rebalance moves leadership to a replica that is still fetching.
Only a log that starts at a snapshot does this. After a restart, a leader retains everything until its followers have answered, and all others would fetch for no reader.
So a rebuilt replica that restarts or wins an election before its fetch ends may still send a snapshot.

**Test:** `OutageScheduleTest.nodeThatWasDownWhileItsLeaderWasReplacedOnlyCatchesUp`.

**Cost:** A replica that is built while a member is down also receives that member's backlog.
