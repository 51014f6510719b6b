# Bulk work on the other control nodes

**Problem.** Every converted, refined and verified row passed through the control leader. One leader refined 38,000 rows/s per core, so 64 shards of 31 million
rows needed about 28 of its core-hours. Its collector paused for up to 992 ms in bulk work, with an election timeout of 260 ms, and each election restarted
every shard's controller.

## How a worker gets its orders

| Option | Verdict |
| --- | --- |
| **Messages on the control nodes' signed network** | Chosen. The nodes already have the connections, the credentials and the translators |
| A table in each database, with `LISTEN` | Each worker would hold a connection to every shard, and an idle shard has a budget of four |
| Workers that poll the leader's HTTP API | It needs no membership, but adds a poll interval to each step of a migration, and a second encoding of the epoch |
| Assignments in the control log | A job's number matters only within one term, since a new term fences everything. So nothing needs to be durable |

The messages carry whole states, so a lost one costs a tick of 250 ms. Only an assignment is acknowledged, because it contains the epoch, and sending 64 of
those at each tick would be most of an idle cluster's work.

## Where a job runs

A batch makes several round trips to the primary, so a worker at that site comes first, even the leader. A site with one control node has no elections to
disturb. After a cutover the jobs move only when the epoch has been unchanged for 5 s, because their new sessions would compete with the applications' logins.

A worker counts as dead after 12 unanswered pings, and not after 3 s. Otherwise a pause of the leader would move every job.

## Fencing

A first design claimed the job's number once per connection, at no cost per statement. But a job connects to the standby before the driver's schema exists
there, and such a session would never be checked. So the number is checked beside the term, in each transaction. The check holds a row lock, which a frozen
worker would keep for up to 10 s, so a job's sessions also end those of earlier jobs.

A scan's checkpoint spans epochs, and at first checked only the term. A stale job could then have moved its successor's cursor, so it checks the number too.

The stored number is scoped by the cluster's identity and the term, because the term starts again after a change of addresses.

## A worker without a route

The first version gave a job to any node that answered. A leader that had lost its database routes handed over leadership, became a follower, and so received the
job, and `copy-verified` stayed closed. A worker now probes the databases of a job that has a problem, and keeps probing those that fail. The leader avoids it
while it lacks a database that the leader reaches. Moving a job after any lasting problem was rejected, because most problems follow the job.
