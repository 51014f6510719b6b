# Delegating a cutover's decision to the target

**Status:** built, and the default on the row store. The first sections describe the model as it was before the implementation.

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

## The implementation

It follows the model, with these choices.

| Question | Choice | Rejected |
| --- | --- | --- |
| What does the delegation's entry hold? | The seal itself, which the control nodes do not publish. Commands already wait during a seal, and any later epoch ends the delegation, so recovery and promotion needed no new state. | A new state between N and the seal, which every command and gate would have to know |
| Who orders the seal? | The decider, after it has committed it. That proves the link in both directions and the decider's quorum before any write pauses. | The control log. The pause is the same, but the harmful window would begin at the preflight, and so double (reasoned) |
| How long does the group live? | For one seal, as a new incarnation of one group id. It is founded while the gates open. | A permanent group per site, which needs a bootstrap in upgraded clusters, and membership changes |
| Who may found it? | Only processes whose nonces are in the control log's entry. Any later process recovers from its peers. | Any node with an empty log: `DelegationDefectTest` shows that it then forgets a handover |
| What is a refusal? | The shard logs the abort directly after N. The target can then never have the seal, so that entry decides. The model now has this form, in 92,152 states. | A flag in the shard's state, and so a change of its format |
| Who asks for a refusal? | The control leader, by itself after the drain timeout. | Only `cluster recover-control`, which would block all commands during every link cut |
| A target with one control node | The source decides, because a sole voter cannot notice an old disk. | |

The move of the voters before the seal is removed; a7dbf475 is the last commit that has it. A goal that an earlier release stored in mid-move still decodes, and its voters return to the primary.

**Wrong guesses,** all found by running every schedule test with delegation as the default:

- The decider had its own drain timeout. It cannot tell a slow source from a stalled drain, so a rollback from disks with fsyncs of 600 ms lost its first attempt.
  Its abort is useless without the link anyway. So the control leader times the seal, and the decider aborts by itself only while that leader is silent.
- The control leader then extended the timeout for up to 15 s when the seal had never arrived, since the source looked slow. It now extends only while the decider reports the seal.
- The control nodes went from N to N+2, so they sent every table again: 616 KB in a test that allows 51 KB.
- A client without a direct route resumed 399-614 ms after a link healed, against 326-539 when the source decides. One shard's search used the probes of all nodes, and the next came 250 ms later.
  The client now confirms each relay at once.

## Faults

`DelegationScheduleTest` has eight steps. At each, it cuts the link, or stops a site or either group. At each, it also kills, freezes or isolates both leaders, or gives them old or empty disks, and no write then takes 1 s.
`DelegationDefectTest` plants eight defects, and an invariant catches each. Seeds 1000 to 1599 delegated 868 seals without a violation. Three of them timed out in the simulator's own script, after a refused promotion.

With idle shards and a 30 ms link, a cut leaves no writable site for 18 ms (16-32 ms after the decider's seal), against 16 ms when the source decides (34-48 ms after the seal). The cuts were 2 ms apart.
At the full load, the timelines put a median of 23-28 ms between the last shard's seal and the last drain, so the window is longer there. A backlog above a quarter of the lag gate's limit makes the source decide.

**The cost.** A source that decides reopens by itself if the target is lost before the drain proofs leave it. After a delegated seal it needs `cluster promote`.
Either way the target's loss needs a promotion from some moment on; delegation moves that moment forward by about one round trip. It also makes the target's control majority, and not the source's, the one that a seal needs.

## Timing

`dovetail-local` at the full load on 32 cores at 2c56d689, with 3 million rows, 41 s of warm-up and 25 cutovers. A one-line patch of the bench changed `--decide-at` after every second cutover, so both variants share each run.
No run had a violation or an aborted seal. Write pauses in ms, in order:

| Run | Direction | The target decides | The source decides | Control windows, median / worst |
| --- | --- | --- | --- | --- |
| 1, disk | To B | 191, 74, 71, 113, 74, 91, 59 | 102, 98, 90, 99, 92, 97 | 76 / 107 |
| | To A | 167, 85, 68, 64, 72, 71 | 115, 105, 118, 105, 98, 124 | |
| 2, tmpfs | To B | 76, 70, 54, 65, 65, 55, 62 | 96, 90, 86, 88, 88, 93 | 50 / 54 |
| | To A | 71, 59, 78, 75, 62, 65 | 97, 89, 87, 102, 92, 92 | |
| 3, disk | To B | 150, (90), 103, 81, 83, 83, 58 | 111, 90, 83, 96, 125, 125 | 90 / 121 |
| | To A | 99, 86, 124, 63, 107, 56 | 97, 127, 107, 106, 91, 101 | |

The pause in parentheses fell back to the source. The first cutover in each direction was always delegated, so its 150-191 ms on disk have no counterpart in these runs.

The medians are 74, 65 and 85 ms against 101, 91 and 104, so delegation became the default. Without the first cutover in each direction, the worst are 113, 78 and 124 against 124, 102 and 127.

| Target | Result |
| --- | --- |
| The median is at most 10 ms above the control windows' | Met on disk. Missed on tmpfs, where it is 15 ms above |
| The worst is at most 15 ms above the worst control window | Missed on disk, by 69 and 14 ms, through the first cutover in a direction |
| The worst is at most 60 ms on tmpfs | Missed: 78 ms. The control windows alone reach 54 |

No link crossing is left to remove. On tmpfs, the last target shard reports its opening 15-29 ms after the last drain. The burst of deferred requests is the likely cause, but it was not profiled.
