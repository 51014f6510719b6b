# Keyed HTTP writes exhausted the heap

Found by an independent test of the row store's core.

## How it showed

With 64 shards on three nodes of 512 MiB, all three ran out of heap after 1.5 million writes with an `Idempotency-Key`.

## Cause

Each shard's session table could grow to 10 MB, whatever the heap and the number of replicas.

## Fix

`SessionEvictor` gives each table an equal share of a node's budget. Above it, the leader selects the oldest sessions, and evicts those that stay unused for 5 s. Tables that an older version filled shrink at their next writes.

## Test

`RequestGateTest.sessionsStayWithinTheirShareOfTheHeapAndABusyOneSurvives`.

## Alternatives and cost

Evicting at once would fail the open writes of a hot shard, which alone can exceed a share of 288 KB. Keys are forgotten sooner on small nodes: after about 4,500 further ones per shard in that configuration.

An independent test of the fix saw one hot shard of that configuration forget a key after 8 s, against 52 s before at a lower rate. The grace period is now a minute, and 5 s only while a node with one of the leader's shards, at either site, says that it is a quarter over its budget (`SessionPressure`).
`RequestGateTest.busyShardOfASmallNodeRemembersAKeyForTheDefaultTimeout` and `SessionPressureTest` show it.

Lending idle shards' shares was rejected: an idle shard evicts nothing, so on an old cluster there is nothing to lend. Judging by the leader's own node would exhaust a standby that has fewer nodes.
