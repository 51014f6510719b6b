# Balancing leaders by request rate

## Problem

Leaders were balanced by count. Under Zipf keys the hottest shard gets about three times the mean rate, so with six nodes per site its leader's event loop was
87% busy, against a mean of about 68%. That node drained last after every collection and every switch.

## Options

1. **Execute reads on the I/O threads.** Reads were 38% of that loop. But its I/O threads were already 65% busy, the total CPU time would not fall, and the simulator would not run that code. Not built.
2. **More nodes.** Tried [earlier](transport-threading.md): they cost about 2 cores that the machine lacks.
3. **Count a hot shard as several.** Chosen.

The weights are in the control log, because the control leader changes after every cutover, and a successor without them would move the leaders back.
The standby uses the primary's weights, so a cutover finds it balanced.

## Result

The hottest loop was 70-76% busy in four runs. Mapped run files were added at the same time, and alone save 6% of a loop's time, so about 8 of the 14 points are the balancing's.
It was not timed alone.

**The first version oscillated.** It acted on one 3 s measurement. On a saturated machine, a node that had stalled served its backlog at a high rate, and looked hot. One shard moved four times
in 50 s, and each move restarted its site copy. A deviation must now last 7 s, and no weight changes during backfill.

## Left open

A restarted node gets its leaders back as soon as it has caught up, before its code is compiled. On a 2-core machine, that delayed writes by up to 1.6 s for 3 s, more than the
node's death had (0.9 s).
