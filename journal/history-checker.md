# How the checker decides, and what it cannot see

## Problem

A full run has about 93 million operations (310,000/s for 5 minutes), 50 million loaded rows and 50 million
audited rows. With Zipf 0.99, one key takes about 4.6 million operations. Every answer must be checked,
values included, and the recorder shares its CPU and disk with the cluster.

## What to record

| Option | Size of a full run | Result |
| --- | --- | --- |
| Whole rows | about 60 GB (193 million x 300 bytes, computed) | Competes with the log for the disk. Kept as the JSON Lines form, for small runs and other recorders. |
| Versions only | about 4 GB (computed) | Blind to the main risk: backfill does not change the version, so an overwrite shows only in values. |
| Digests, with values only for translated columns | about 8.3 GB (from a measured 40 bytes per operation, 67 per loaded row, 25 per audited row) | Chosen. |

A row digest is a sum of one term per column. The checker can therefore compute the digest that a read
should have from the column hashes of earlier puts and patches. Keys are stored whole, not hashed, so that
an explanation names a row that an operator can read.

Hashing the text of a 300-byte row took 190-225 ns with komihash over chars, 180-410 ns with komihash over
UTF-8 bytes, and 100-175 ns with CRC-32C over UTF-8 bytes. CRC-32C won. Recording a read costs 0.47 us with
the row in the CPU cache, as it is just after a reply is decoded, and 1.0 us with rows drawn from a pool of
5,000 (1.2 us before CRC-32C). These are single runs on a shared machine.

## How to decide

A general linearizability search explores the orders of concurrent operations. The hot key has dozens in
flight, and over a thousand during a cutover pause. That option was built only as the test oracle.

Versions give the order away, so the checker only verifies it. Operations that name one version form a
group, groups are sorted, and one pass compares that order with real time. Two things carry no version:

- **A read that finds no row** fits any period in which the row is absent. It is placed in the first such
  period that real time allows. That only removes a constraint, so no search is needed.
- **An unanswered write** may apply anywhere after its send. The cheap rule is to accept any value that one
  could explain. That lets one write apply twice, and misses a patch whose only trace is a column in a later
  version. So the checker searches, best first: few insertions near the failure before more or earlier ones.
  A state is pruned if an equal one used a subset of its unanswered writes.

The search keeps at least 8,192 versions of backtracking and at most 300,000 states. Past either bound, a
failure is "undecided", never "pass". A version that goes backward needs no search, so it is always decided.

The model keeps every shape of a row in every phase, because a client cannot tell a stored shape from one
translated on read. Backfill and purge are thus no-ops in it, and any visible effect of theirs is a
violation. Discard is the exception: it changes values without a new version, so a read that overlaps it
may see either side.

"One writable site" spans all keys, but the check is partitioned by key. The recorder therefore keeps, per
epoch and site, the first acknowledgement and the last send, outside the partitions.

## Evidence

- 200,000 random histories of up to 10 operations, each with one corrupted event, got the same verdict as a
  brute-force search over all orders and versions. The unit tests run 4,000 of them.
- The first comparison failed at seed 100. The oracle allowed only `VERSION_MISMATCH` for a conditional put
  on a missing row, and the checker also allowed `NOT_FOUND`. Both codes state the same fact about the row,
  and no promise chooses between them, so the oracle was changed.
- 10 million synthetic operations on 2 million loaded and audited rows, with 1,001 unanswered writes, took
  18.0 s on one thread and 4.0 s on eight. They also passed in a 400 MB heap on two threads, in 8.3 s.

## Many unanswered writes on one key

The first version had only the search above.

Valid histories with one burst of consecutive unanswered patches on one key, 10 histories per size:

| Unanswered writes in the burst | Undecided | Time per history |
| --- | --- | --- |
| 10, 30, 100 | 0 of 10 each | up to 10 ms |
| 1,000 | 1 of 10 | about 0.5 s |
| 10,000 | 6 of 10 | about 1 s |

A read's digest does not say which column differs, so the search must guess the last writer of each column
together. Per-column hashes in reads would fix that, and would nearly double the history. A client retries
until its deadline, so such a burst needs an outage longer than that deadline on a very hot key.

Overloaded runs then produced such keys. The search fails there for a second reason: each insertion creates one state
per unanswered write, so a hundred ordinary insertions among thousands of writes exhaust the limit.

The checker now first builds one linearization greedily (`IncrementalSearch`). Where a group is illegal, it selects a few
writes, runs the same search over the last steps with only those, and keeps the result. Every step is still checked by
`Replay`, so this can only turn "undecided" into "pass". The full search runs afterwards, to prove a violation.

Single runs on a machine with more runnable threads than cores:

| History | Full search, then restarts over a growing subset | Incremental search |
| --- | --- | --- |
| Real cluster, 20 loaded rows, 30 ms client timeout: 52,430 of 68,718 writes unanswered | no verdict after 240 s | pass in 20 s |
| Synthetic key, four outages of 10,000 writes each | pass in 218 s | pass in 1 to 6 s |

40,000 corrupted random histories got the same verdict as the brute-force search.

What failed on the way:

- Growing the backtracking window together with the state limit. The search then had to derive all earlier insertions
  again before it reached the new one. Each limit now starts with the shortest window.
- Enumerating all pairs of writes for a digest. Only a patch that keeps some column can be second, and equal patches need
  one trial.
- Selecting only writes sent before the next deadline. If a read of no row sets that deadline, the put that follows it was
  never selected. The earlier subset search had this bug too.

Per-column fingerprints in reads were considered and not built: the recorded workload needs at most two writes per half of
the digest. A wrong value on such a key stays "undecided", because refuting it means excluding every combination of writes.

## The pause of a write that timed out

One run reported 64 P5 violations for writes that had timed out in its cold start. The guess was that such a write spans every cutover, since it is resolved after the load stops.
That was wrong, and a test already covered it. The defect was narrower: a history did not store when the pause ended, and the checker added the pause to the *actual* send time.
The interval was therefore late by the generator's backlog. It included cutovers after the timeout, and missed those before the send. `PlantedViolationTest` shows both.
A resolved write now stores the end of its pause. That run's history was not kept, so it is not proven that this explains all 64.

## What it cannot see

- A wrong translator: the model calls the same `up` and `down`.
- A wrong value that is overwritten before any read, or one that only a follower or the standby holds.
  Verification compares replicas; clients cannot.
- Whether purge really removed the old column from disk.
- Two sites that were both writable while no client or probe wrote to the old one.
- An inversion shorter than the stated clock errors.
- The atomicity of a batch across keys: each row is checked alone.
- Which component is at fault. A lost write across a backfill and a rollback counts against P1, P2, P4 and P6.
