# A restarted node warms up before it leads

## Problem

On 266 machines, 38 restarted nodes took their shards back while their JIT warm-up used a median of 86% of their CPU. A cutover without a fault then paused the median app server for 634 ms,
against 149 ms with under ten such nodes. That is a correlation, since the control leader was warming up too. A node passed the test for idle cores while it was a follower or a standby, and led soon afterwards.

## Options

| Option | Verdict |
| --- | --- |
| A cutover waits for the JIT warm-up, as after a first start | Rejected: it would delay a rollback, and the requests outside cutovers would still be slow. |
| Refuse the leader's mirrored requests meanwhile | Rejected: a standby's shards have no requests to mirror, and move at once. |
| No JIT warm-up after a restart | Rejected before, in fault-test-findings.md. |
| **The node asks its shards' leaders every 100 ms to keep them** | Chosen. The request expires after 1 s, so a node that dies leaves no state behind. Elections ignore it, so it costs no availability. |

The JIT warm-up now starts after the first 5 s sample with one idle core, instead of after 20 s and a sample with 1.5. If two samples find none, the node takes its shards back first, as before.
That keeps the fix for a whole site that restarts under load, whose nodes must lead at once. Such a node can still run its JIT warm-up later while it leads.

The cost is that the other replicas lead the node's shards for the length of the JIT warm-up. The gain has not been measured.
