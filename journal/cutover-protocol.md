# The cutover protocol

## Problem

The primary site changes for all shards at once. No moment may have two writable sites, the write pause
should be 100 ms at a 30 ms round trip, and it must stay under 2 s when a minority of any group fails,
the orchestrator included.

## Options

| Option | Link round trips in the pause | Verdict |
| --- | --- | --- |
| Each shard switches by itself | 1 | Both sites are writable at once, for different shards, and a failure leaves the table split between them. |
| The source's lease expires, and the target opens on a timer | 1, plus the clock margin | Safety would depend on clocks, and a frozen process breaks it. |
| Stop writes, read the source's position, and poll the target until it gets there | 2, plus a poll interval | Safe. Vitess's dry run lists these steps, with a 30 s catch-up limit (`go/test/endtoend/vreplication/vreplication_test_env.go`). |
| The seal travels in the stream, and one log entry decides | 2 | Chosen. |

Only the last was built; the other counts are reasoned. A seal in the stream is its own proof: a target
that has committed it knows that its source is sealed and that nothing is missing. The control leader
then needs one number from each target shard, and nothing from the source. The number is the seal's
epoch, so a replayed proof of an earlier attempt does not match.

gh-ost's cut-over (`doc/cut-over.md`) has the same failure rule: a timeout returns to the state before
the attempt, and the attempt is repeated.

## Decisions inside it

- **The handover and the abort race.** Other proposals go one at a time, but these two are proposed
  independently, and a compare-and-set on the epoch picks the first in the log.
- **A new leader aborts at once.** It could often finish the drain, but it does not know how much of
  the 2 s is gone. The abort costs local commits only, since the voters are at the source.
- **A preflight round trip.** A status counts as recent for 1.5 s, so a link that was cut just before the
  command would pass the gates, and cost an 800 ms pause for nothing. The leader first asks every node
  for a new status. That adds one round trip to the command and none to the pause.
- **Aborted attempts are 1, 2, 4 and then 8 s apart.** Without the delay, a client that missed the
  short opening would see two pauses as one.
- **Loss recovery does not wait for a heartbeat.** Orders are resent after 60 ms, and a sealed node repeats
  its report every 60 ms.
- **A dead control node stays a learner.** A target of all three voters would never be reached, and the
  `control-voters` gate would block the switch back because of a minority failure.
- **No code pauses background work for a lagging cutover.** It was planned, but the `verification` gate
  already means that no backfill or verification is running. The pause would only have stopped a
  new site copy, which is the one thing that such a cutover needs.

## Measurements

On the simulated runtime with a 30 ms round trip and a scripted store, 21 switches back to back took
7.5 s. With production nodes one switch command takes 97 ms there, so most of the rest is the move of the
voters. `control-plane-scale.md` has the simulated pause by cluster size.

A wrong guess: that cold code in the control leader would add several milliseconds to the first switch.
Timers on real processes (three clusters, three switches each, on a busy 32-core machine) showed
1.5 to 1.7 ms to propose a process's first handover, with one outlier of 4.1 ms, against 0.7 to 1.0 ms for
its second. Applying the decision took 0.3 to 0.4 ms. Encoding the decision ahead of time was not built.

## An interval between seals

The [audit](independent-audit.md) found a write of 2.012 s that met five switches, 200 ms apart. None of its attempts took over 0.92 s, but each arrived after the next epoch.
An HTTP caller names its epoch, and P3 requires the refusal, so such a write can starve for as long as an operator or a script keeps switching.

| Option | Verdict |
| --- | --- |
| State that the bound is for one switch | Tried first. It describes the failure and does not fix it |
| The gateway restamps a refused write | The caller's epoch is its fence |
| Keep writes open for 2 s between seals | **Chosen.** A write that keeps the bound in one switch has ended before the next |

An immediate rollback now waits up to 2 s. The control leader changes after every cutover, so a new leader counts from its own start instead of comparing clocks.

The first version counted from the decision's commit. The audit's review pointed out that a target can open over a second later, so it now counts from the moment that the epoch is active.
Three in four simulator seeds set the interval to 0, since switches in quick succession are the harder test of safety. The speed scenarios' drills are now 2.5 s apart instead of 1 s,
because a switch's pause would otherwise include the ordinary writes during its wait.
