# A version floor for attempts

## Problem

Release 0.1.0 derived values again after a second expand or a discard, and kept the row's version. A script with no fault injected showed three wrong answers:

| After a rollback to baseline | Result | Cause |
| --- | --- | --- |
| The same plan starts again | A default that a client had removed returns | Only a present cell could be marked as written |
| A corrected plan is discarded | `dollars` goes from 5 back to 50 | The corrected value was only ever derived on read, and the discard compiled no plan |
| A shape's name is reused | The keyed retry of an applied write gets 400 | The gateway parsed the body before the shard looked up the key |

The checker accepted either side of a discard at one version, and could hold one plan per shape, so it could not see the first two. `migrate amend` and a translator upgrade change values on purpose, so they needed an answer as well.

## Giving a changed value a new version

These options were reasoned about, and only the last was built.

| Option | Why not |
| --- | --- |
| Write each row through the log | The whole table crosses the log and the link, and a row cannot be served until its turn |
| Raise the version of rows whose stored value changes | A value derived on read was served and never stored. Replicas backfill alone, so they would also disagree |
| **Serve max(stored version, position of the epoch)** | Chosen. It costs one map lookup per request, and each outstanding compare-and-set fails once |

The first design let a shard compare the attempts of two epochs. That is wrong for data of 0.1.0: a replica that replays an old second expand would raise the floor, and one whose checkpoint is
later would not. So the control leader writes `floorEpoch` into the migration, and it reads as 0 in old epochs. The number also covers an epoch that a rollback superseded.

The same reasoning fixes what an upgraded node computes. Its replicas are at different cursors, so a migration without recorded translator versions gets the oldest, and a discard that 0.1.0 began derives nothing.

## Smaller decisions

- **A removed column** is listed in a cell with the key's id 0. Every value of a cell's flag and length was taken, and a new record format would have changed the bytes of every record in mid-backfill.
- **A discard meets a failing `down`.** Stopping the purge would be a dead end, because nothing restarts one at baseline. The row keeps its last stored value, at a new version. The checker cannot know that value.
- **The keyed retry** is sent with a column that no shape can have. The shard answers from its session table or logs a refusal. Forwarding the body untyped was simpler, but could have applied a body that fails without a key.
- **A rolled-back backfill** kept its cursor and both generations for ever. Dropping the rewrite would leave replicas with different bytes, which another table's verification reports.
  At first every replica finished. But a node works through its shards in order, so that ran the whole backfill after its rollback. Now only a begun pass ends. The others stay pending, translate on read,
  and join the next pass. By count, an amendment at 10% of a backfill then costs about one further pass instead of 1.9.

## The checker

A step that raises the floor acts on each row like an unanswered write that must happen inside the step. The search needs no new branch: it takes the fewest steps that explain an observed version.
That alone rejects a correct history, in which a read during a second amendment sees its floor and a compare-and-set then expects it. So a prefix also keeps the most steps that explain its version.

## What the simulator finds

With one fix removed, the first failing seed at 447ff94 (`GuardRemovalTest`):

| Removed | Seed |
| --- | --- |
| The floor | 1 |
| The marker of a removed column | 16 |
| The discard's derivation | 80 |

The simulator has no HTTP gateway, so `MigrationIT` covers the keyed retry. With all fixes, seeds 1 to 1,000 passed, with 1,036 amendments, 1,317 rollbacks to baseline and 532 discards.
