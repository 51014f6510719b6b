# Mirroring only to the cold shards

## Problem

On 266 machines with 50 shards, `mirror` was the first closed gate for 227 of 643 s, and 16 of 53 cutovers waited over 5 s for their gates.
One reply from a leader that had not lately been primary made a client mirror all its requests, to every shard. So did one copy that timed out.
That ramp takes at least 3 s, and 8 s if it delays the real requests. With 198 shards some leader is nearly always new, so nearly every rollback would pay it.

`bench` also diluted the gate. Each generator's progress client was judged too, so 20% of the app servers could fail instead of 10%.

## Options

| Option | Verdict |
| --- | --- |
| Ignore a few cold leaders | Rejected: a restarted leader would get its first real load inside the pause. |
| Send one copy to every shard first | Rejected unmeasured: 400 clients and 198 shards make 79,000 copies that share no packet. |
| Mark only the shard as cold, and find it through the sample | Not enough. About a tenth of the clients find one shard in 200 within a second, so the shard would get a tenth of its load. |
| **Mark only the shard, and send a copy at once to a leader that the client has seen change** | Chosen. Every client learns of the change from the primary's replies, and the answer to that copy decides. |

Disk reads and a load that has grown still make the whole target cold. The clients of `bench` that are not app servers no longer mirror.

In the simulator, a rollback after one election at the target mirrors only that shard and the sample, and returns within 3 s (`MirrorScheduleTest`). Without the change, the same test mirrors the whole load.

## Measurement

One run had 198 shards on 12 store nodes, 20 clients, 15,500 requests/s and a 30 ms link, on one machine with a load average of 45 to 75. The previous version was not run beside it.

| Command | Time |
| --- | --- |
| The first cutover | 9.1 s |
| Nine without a fault just before, including six rollbacks | 2.2 to 2.4 s |
| One just after a restart of a target node | 3.7 s |
| Two just after a target node was frozen for 1 s | 9.0 and 9.3 s |

The frozen node was taking back about 33 shards, in steps over several seconds. The one blocker that `bench` printed in each case was `reverse-path`, which each new leader must prove again.
Deferring those transfers while a cutover waits was not tried: if the uneven target were too slow for the `mirror` gate, neither would ever proceed.
