# The default lock timeout follows the holders' age

**Problem.** With the primary across a 30 ms link, a transaction of three round trips holds its table for 60 ms or more. The driver gave up on the table's lock after
50 ms, so at 190 such transactions a second, contract waited 46 s for one shard. The main job needed a setting that its defaults should cover.

A request that succeeds stalls clients only until the last holder ends, whatever the timeout. The timeout matters only for a request that fails.

| Option | Verdict |
| --- | --- |
| A default of 250 ms | One long report would stall clients for half of the time, since the driver retries after 250 ms. It was a sixth |
| Request only when no holder is old | A client that runs long transactions back to back would hold the step for ever. Today a request sometimes meets the end of one |
| Watch the holders end, and then request with twice that time | The watch runs inside the epoch's transaction, which may already hold another table |
| **250 ms if every holder is younger than that, and otherwise 50 ms** | Chosen. A long transaction costs one stall of 250 ms at most, at its start |

250 ms is the target for a cutover's pause, so no phase change is meant to delay a write for longer than that does. A timeout that the operator sets stays fixed.
The upgrade cannot tell a stored 50 from the old default, and treats it as the default.
