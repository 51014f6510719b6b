# The simulator, and what it found

## Design

The promises depend on races between restarts, disk loss, membership change, backfill and cutover.
A real cluster tries a few of them a minute, and cannot repeat one. All protocol code therefore runs
on `EventLoop`, `Network` and `Disk`, and `simruntime` implements those from a seed.

- **Where to cut the storage.** The first in-memory engine (d66d4c6) replaced whole shards, with
  checkpoints and staged copies. It was removed when those became production classes over a small
  sorted-store interface. Bugs 2, 6, 8 and 10 are in code that the first cut would have replaced.
- **When to check invariants.** Committed state changes only when Raft calls a state machine, so the
  checks run in a wrapper around those calls, not in a scan of all nodes after each event.
- **Cost.** A seed is about 50,000 events and 10 simulated seconds. 6,000 seeds took 123 s on 8 threads
  of a busy 32-core machine: 165 ms each, against an aim of 100 ms. The largest item in the profile
  is real encoding and decoding (a third). It stays, because it keeps nodes from sharing objects.
- **Regression tests.** The plan was to pin failing seeds. One extra random draw, in the fix for bug 3,
  changed which seeds hit the other open bugs, so the store's bugs are scripted schedules instead.

## Removing guards showed weak faults

The first seed that fails with the expected invariant, for each removed guard:

| Guard | Independent faults | With two compound faults |
| --- | --- | --- |
| Epoch check | 2 | 1 |
| Backfill version check | 1 | 3 |
| Drain proof | 10 | 8 |
| Decision compare-and-set | 53 | 1 |
| Deduplication | 1 | 1 |
| ReadIndex | 429 | 107 |
| Fsync before acknowledgement | 10 | 2 |
| Restart recovery | 207 | 8 |

Each figure is one sample, so only large differences mean anything. A resumed leader usually read its
successor's messages before a client's, and a node with an old disk usually met a peer that had the
entry. The compound faults are "paused, then serves clients first" and "old disk between two
majorities". The second found bug 11 within 4,000 seeds, after 16,000 had missed it.

## Bugs

| # | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | A node with an empty disk crashed on its first tick. | Log truncation read the first of zero segments. | Handle the empty log. |
| 2 | A scan returned a row twice. | A view opened between a rewrite step's bulk load and its cursor move saw the row in both generations. | The view ends the new generation at the cursor. |
| 3 | Verification reported a false mismatch. | After a restart or a snapshot, a replica replays over files that hold later writes, so its view at the mark was ahead. | A difference counts only if it repeats at a second mark, with no restore between. |
| 4 | An old generation was never deleted. | A cancelled verification logs nothing, so replicas kept its views open. | Views are released 10 s after the last poll. |
| 5 | The old column survived contract on a former replica. | A crash between deleting the log and deleting the rows left files that nothing opened. | Start-up deletes stores that have no replica. |
| 6 | A store was deleted while open. | A replica was reopened while its predecessor's stores were still in use. | Removal ends when the last store is deleted. |
| 7 | The control log stopped permanently. | With two voters, one empty disk left no majority of non-empty logs, which recovery required. | It now requires only that the empty logs are no majority. |
| 8 | The purge was reported finished with the old column on disk. | An abandoned site copy waited for its transfer's timeout. | A replica is rewritten only once it has no other files. |
| 9 | A shard stopped permanently. | A wiped voter that the map no longer assigned never opened the group, so it never answered a restarted peer's recovery poll. | A node answers for a replica that it has lost. |
| 10 | A replica never returned to a node. | A site copy was staged after the removal had emptied the manifest, so the wait added for bug 6 never ended. | Destroyed storage stages nothing. |
| 11 | A committed control entry was overwritten. | Voters {1,2} grew to {1,2,3}, committed by 2 and 3 alone. Node 2 restarted on an old disk, polled only 1, and elected it. With three or more voters, another old voter always holds the change. | The old voters first commit the name of the new one, so recovery polls it. |
| 12 | A node crashed a second after its start. | A node that was added later had a replica but no map file, and looked up a placement in its empty initial map. | Replicas open once a map is known. |
| 13 | A shard stopped permanently after `node remove`. | The command returned while the last configuration still named the node as a changing voter, so restarted peers waited for a machine that was switched off. | A changing voter counts as a member until the next change commits. |
| 14 | The same symptom. | A wiped node became leader with its initial map, and moved the replica back onto the node being removed. | A configuration records its map version, and a leader with an older map changes nothing. |
| 15 | `migrate cancel` found nothing to cancel, and the earlier start then ran. | A start first compiles its plan off the loop, and later commands overtook it. | Commands wait behind that step. |
| 16 | A standby shard stopped permanently. | A site copy was staged on a majority, but the voters changed during the relay. The one holder among the new voters was then wiped, so no replica could apply the entry. | The majority is counted among the voters at the proposal. |
| 17 | A purge was reported finished while two standby followers still had the old column on disk (seed 4518). | A standby that awaited a new copy was left out of the purge's completion, because the copy brings purged files. But the files that a copy replaces stay until the next checkpoint. The exclusion existed because the copy in turn waited for the purge's completion. | No standby is left out. The copy waits only for the leader's own rewrite, which also starts it sooner. |
| 18 | The control log stopped after two of five nodes lost their disks. | It had moved to site B without two lagging nodes, and so had three voters. | The move [keeps the group's size](membership-changes.md). |
| 19 | Two leaders in one term. | A replaced voter on an old disk, an empty disk and a voter that had missed the change resumed the old membership. | A voter [leaves only once the others hold the change](membership-changes.md). |

Bugs 12 to 15 came from the first run of 100,000 seeds, in which each failed one to four seeds. The
20,000 seeds before it had all passed. Bugs 16 and 19 came from later runs, and bugs 17 and 18 were
the two failures among 100,054 seeds at bc0730c.

Seeds 20870, 57255 and 97733 at 212eb240 never reached contract. A follower with a hung disk answered no poll, so
verification skipped it, but it still applied the log and reported itself unverified every 0.5 s. Each report started
another round, which closed the `verification` gate and removed the loss fence. Other hung-disk seeds can pass between two
rounds. One predicate now suppresses both the answers and the reports, and the replica is verified when its fault ends.

A scripted schedule found one more: a throttled backfill never ended when inserts ahead of its cursor
were faster than the cap, because each counted as a row of work. Only older rows count now.

## Mistakes in the simulator

`PURGE_AFTER_ACTIVE` first required the purging shard's current epoch to be active. A `detach` just
after contract is a later, still pending epoch, and purging in it is correct. The invariant now names
the contract or discard epoch.

`CONVERGED_REPLICAS` waited only for a former replica's open stores, so `PURGED_COLUMNS` could run
while an unfinished import there was still waiting for its timeout. It now waits for every file. The
product's limit is real: the end of a purge covers the assigned replicas, and a node that has just
lost a replica deletes its files a little later.

The same wait did not know that a deleted store's largest file outlives it as a spare. In one seed a node was wiped *after* every
replica had purged, rebuilt the old column from the Raft log, purged it again, and was checked before the next tick had deleted the spare.
The wait now covers spares. So that this hides no early report, `purgeIsNotFinishedWhileASpareFileHoldsTheOldColumn` delays their
deletion and checks the files at the moment the purge ends. Without the wait, 6 of 100,000 seeds failed this invariant at e9db2ed. Four
were traced: in each, a node had finished its purge, crashed, and was rebuilt just before the check. With it, all 100,000 pass at b2ef7bd.

For a while the fault model hid bug 19, by counting a former member on an old disk as damaged until it had
dropped its replica. It counts as repaired again as soon as its group has removed it.
