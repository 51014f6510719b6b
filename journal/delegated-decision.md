# Delegating a cutover's decision to the target: the model

**Status:** modelled, not built.

**Problem.** With the voters at the source, a cutover takes two link round trips. `--decide-at target` takes one, but moves the control voters first, so a target that is lost
during a cutover takes the control log with it ([decision-at-source.md](decision-at-source.md)).

A timing prototype without an abort compared the candidates at the full load, with a 30 ms link and the data on tmpfs. R is a round trip and c a commit.

| Variant | Floor | Pause toward B; toward A, ms |
| --- | --- | --- |
| The source decides | 2R + 4c | 87-93; 88-99 |
| The target decides | R + 4c | 57-60; 51-75 |
| An implicit commit among the target's shards | R + 3c | 53-60; 75-86 |
| No cutover | R + c | 45-59 |

The implicit commit gained nothing over the second row, and an early decision loses the abort ([decision-at-target.md](decision-at-target.md)). So the goal is the second row's hops without the move.

## The protocol

1. The control log commits a *delegation* of seal N+1 to the *decider*, a separate Raft group of the target's control nodes. It takes no other step until it has an outcome.
2. The decider commits the seal, collects the drain proofs locally, and commits the handover or the abort as epoch N+2. Shards accept N+2 from either log.
3. The control log records that outcome.
4. A withdrawal is the decider's abort before any seal. It uses up N+1 and N+2 too, so a late message of the delegation finds an outcome.
5. If the decider is unreachable, a source shard that is still at N logs a refusal of N+1. The control log may then commit the abort by itself. If all have sealed, only a promotion remains.

## What the model shows

`testing/models/delegation.py` has 2 sites of 2 shards, a cutover and a second attempt or rollback. Each group is one atomic log, so a minority's failure is invisible to it, as Raft makes it.
Every committed fact arrives at any later time or never, which includes a link cut at every step. With one write it has 260,568 states, and with two 1,449,310. None has a violation, and a settled state is reachable from each,
also after the decider is lost for good. Each of these defects breaks it:

| Defect | Rule for the implementation |
| --- | --- |
| The source aborts after a timeout, or after reading that the decider has no seal | Only a committed outcome or a logged refusal ends a delegation |
| The control log takes another step | `cluster recover-control` must ask the decider, since a surviving learner can lack the delegation |
| A stale leader appends a second outcome | The decider's log needs the control log's compare-and-set |
| The decider's majority votes from old disks | The decider needs restart recovery, like every group |
| The refusal is not logged | It is an entry of the shard's log, ordered with the seal |
| One shard's proof suffices | As today |
| No refusal exists | Then a lost decider blocks the control log for good |
| **A target shard at N+2 counts as drained** | The proof must be the seal itself, and not "an epoch of at least N+1" |
| **A shard logs N+1 on its way to N+2** | A shard that has refused goes from N to N+2 directly |

The last two were not in the first description of the design. In both, a shard refuses, the control log aborts, the abort reaches the target through the stream,
and a decider that was only cut off takes it for a drain and hands over. Today's protocol has no such schedule, because one log holds both outcomes.

## The window in which a link cut leaves no writable site

This is derived from the hops and not measured. With a one-way delay d and the seal committed at time 0:

| Design | A cut is harmful from | Until | Length at d = 15 ms, c = 3 ms |
| --- | --- | --- | --- |
| The source decides | 2d + 2c, when the proofs have arrived | 3d + 3c, when the decision has | d + c = 18 ms |
| Delegation | d, when the seal has arrived | 2d + c + b, when the stream has | d + c + b = 18 ms + b |

b is the stream's backlog, so the source must keep deciding while the stream lags. The simulator measured 16-30 ms for `--decide-at target`, which has the same hops.

## Not modelled

Elections and membership changes inside a group, clients, the voters' move after the cutover, and promotion. The simulator must cover those once the protocol is built.
