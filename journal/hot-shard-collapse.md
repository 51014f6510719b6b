# A hot shard's writes collapsed after a burst

**Found by** an independent tester, on 42 machines. A shard had served 21,000 writes and 100,000 reads a second. After one burst it served 9,000 writes a second for the remaining 115 s.

## Causes

1. Once a write had queued, all later ones did. While input waited, the queue got 4 rows per loop iteration. Near saturation input nearly always waits, so a shard with a backlog was slower than one without.
2. One served retry reset a client's backoff, and each backoff released 1/32 of its refused calls. A refusal costs the node nearly as much as a write, so the retries kept input waiting.
   In `OverloadTest`, serving 2,000 refused writes took 5,203 attempts.

## Fix

- The queue drains by elapsed time, at the 32,000 rows a second that a shard without a backlog gets.
- Beside other shards, that holds only within 1.25 times the shard's rate of reads and writes in the last second in which it kept up (`SustainedRate`). Its neighbors were served beside that load. The excess yields as before.
- While a shard serves some calls and refuses others as overloaded, a client releases one retry per success, and a second after eight in a row. The same test takes under 2,500 attempts.

## Measurements

One shard and 200 clients. The leader has 2 cores, and everything else 6, on a machine whose other cores were busy. A burst of 4 s has 1.8 to 2.1 times the load.
Neighbors share the hot shard's sockets and loop, so its read latency stands for theirs; a temporary build made the scheduler assume that there is one. Each row is one run.

| Offered writes and reads, thousands/s | Version | Writes served 5 to 20 s after the burst, thousands/s | Read p50 in the burst, ms | Failed requests |
| --- | --- | --- | --- | --- |
| 24, 48 | Old | 24-36 | 9 | 47,569 |
| | Draining by time, always | 24-33 | 428 | 29,898 |
| | The same, and a backoff that lasts while most retries fail | 24-37 | 136 | 20,564 |
| 26, 70 | Old; it collapsed before the burst | 11-23 | 25 | 415,226 |
| | Throttled retries alone | 10-21 | 96 | 352,277 |
| | Those, and draining by time while input has waited under 5, 25 or 100 ms | 13-20; 19-25; 10-22 | 293; 72; 338 | 327,318; 308,285; 413,277 |
| | **Those, and draining by time without neighbors** | 25-31 | 97 | 11,866 |
| 24, 64 | Old, twice; once it collapsed before the burst | 6-12; 7-12 | 206; 336 | 409,593; 386,137 |
| | The same as the bold row | 24-32 | 557 | 16,589 |
| | With a neighbor, and the earlier rate of writes alone | 23-25 | 725 | 0 |
| | **With a neighbor, as built,** twice | 24-33; 23-35 | 326; 19 | 68,647; 50,171 |

In the bold rows, writes were served at the offered rate or more from the first sample after the burst, which ended within 3 s of it. The old and new runs did not always alternate, and the noise is large.
The tester's script had 24,716 writes a second before its burst and 24,044 after it, with 20,951 failed requests. The test was not repeated on 42 machines.

**The cost to neighbors.** In the 10 s after the burst, while the backlog drained, read p50 was 25-99 ms, against 11-16 ms in the old version, which served a third of the writes.

**Wrong guesses.**

- That the retries alone sustain the collapse. Throttling them did not end it.
- That a short input backlog could tell spare capacity from saturation. No threshold helped.
- That the earlier write rate is harmless to neighbors. It is not while the shard's reads have doubled, and that budget added to the one for writes that do not queue. Reads are now charged to it, and both budgets apply.
- Doubling the retries after a run of successes overshot: 3,222 attempts in the test.

**What remains.** Refused writes wait until the load leaves room, so some of a burst's reach their timeout. A shard without neighbors now delays its own reads in a burst, where it starved its writes.
A hot shard's reads still delay its neighbors (`HotShardScheduleTest`), until they [move away](node-behind-on-requests.md).

## The aborts that stayed `OUTCOME_UNKNOWN`

Of 1.35 million writes that timed out, 1.19 million had that answer to an abort by request id. This explanation is from the code, and the runs above agree with it:
83-93% of the failures in a collapse ended so, and at most 33% otherwise.

A write that times out keeps its sequence open, so the shard keeps that session's later answers, and the client starts a new session. The deduplication table has 4 MiB, about 131,000 answers.
At 9,000 writes a second it fills within 15 s, and evicts the oldest sessions. The benchmark sends its aborts after the run, when only the last sessions are left.
For an evicted session the shard cannot prove that a write did not apply, so the answer is right. An application that needs the outcome must ask soon after the timeout.

**Tests:** `WriteSchedulerTest.shardWithABacklogYieldsOnlyToOtherShards`, `shardWithNeighborsKeepsTheRateThatItHadBeforeItsBacklog` and `OverloadTest.retriesTakeLittleOfTheCapacityOfAnOverloadedShard`.
