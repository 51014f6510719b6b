# What counts as a cutover's pause

## Problem

The window ran from the seal until the command returned. One scenario cut the link for 13 s, and later froze a source
leader just as the cutover was requested. In 0.1.0 it passed with 5% of its requests failed, and its headline read 115 ms where a
write had taken 406. A cold target's backlog came after the command and was omitted too. With several generators, each
counted time from when its poll saw the start, so the windows were widened by 250 ms, which is less than the 400 ms poll
interval of 400 generators.

The same scenario now fails with 1,631 failed requests, and its headline, 452 ms, equals the checker's slowest write.

## The start of the window

| Option | Drawback |
| --- | --- |
| The command | It includes the wait for a closed gate, such as the lag drill's catch-up. Kept as `from: command`. |
| The control leader's own record of its preflight | It is on another machine's clock, and 0.1.0 has none, so the versions could not be compared. |
| The last poll with a closed gate before the seal | A node that freezes during the preflight closes a gate again, which hides its stall. |
| The last poll before the gates first open (chosen) | Up to 25 ms early. A preflight that starts and fails between two polls is missed, but it has not sealed. |

## Unanswered writes

| Option | Drawback |
| --- | --- |
| Resume each after the load | It changes rows minutes after the write was due. |
| Abort each at its timeout | It adds load to the collapse that is being measured, and removes the late applications that the checker should see. |
| Abort each after the load (chosen) | A session that was evicted meanwhile stays unknown. |

In the scenario above, 102 writes were unanswered: 35 had applied, 2 had a version mismatch, and 65 were never logged.
A resolved write's interval lasts until its resolution. P5 would then have charged its 10 s to every later cutover, so the
event carries its pause separately.

## An empty page cache

Dropping the whole cache needs root, and on one machine it would cool the primary site too. `cold_restart` flushes the
node's own files, calls `posix_fadvise(DONTNEED)`, and checks the result with `mincore`.
