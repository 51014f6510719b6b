# Pacing that puts latency first

This continues [background-pacing](background-pacing.md), and replaces its governor. [pacing-by-cause](pacing-by-cause.md) later changed its signal and its limit.

## Problem

At the full load the governor stayed at its floor of one thread per node, so the floor set the latency. In a `dovetail-local` of 2 million rows at 7a402df,
write p99 was 17 ms before the migration and 117-300 ms in the worst window (three runs). That window followed expand, when the compilers are busy too and the work started at once at the floor.
On a host with 10% steal time, the cluster fell behind there for 20 s, and requests failed.

## Design

| Change | Reason |
| --- | --- |
| The floor and the start are 0.1 threads, and the share changes by a factor | An additive step of up to 0.3 threads per 100 ms was three times the new floor |
| Reads and writes each have a limit | In one histogram, a few slow writes hide among many reads, and slow reads hide below the writes' level. The two also tell the cores from the disk |
| A node without requests takes its leaders' share | A standby or a pure follower saw only its timer delay, although it shares a machine or a quorum with those that have requests |
| Below 0.25 threads, the baseline drifts up by at most 5% per second; it drifts down at any share | With a low floor and a fixed baseline, a migration that starts at night would stay at the floor all day. The stream and the second shape alone can double the p99 |
| A node that starts during a migration measures 2 s at the floor | Its baseline was 0, which only the high floor had hidden |
| `migrate prioritize speed` | Sets the floor to half of the node's cores |

## Priority for log writes: no gain

One process wrote 2,000 bytes and called `fdatasync` about every millisecond, beside six writers of 50 MB/s each. Three alternating rounds of 1.2 s, on a disk that other work shared (virtio, `mq-deadline`):

| Bulk writers | Log p50, ms | p99, ms |
| --- | --- | --- |
| None (four rounds) | 0.33-0.42 | 1.8-3.9 |
| Sync every 1 MiB, as the engine does | 0.39-0.48 | 3.3-4.4 |
| The same, in the idle I/O class (`ioprio_set`) | 0.40-0.49 | 4.0-5.9 |
| Sync every 256 KiB | 0.46-0.54 | 3.4-4.2 |

Neither is built. A priority orders only what waits in the guest's scheduler, and a node already runs one sync of a run file at a time. Log writes get their priority
through the limit on write latency instead.

## The price

The governor cannot tell who causes latency. 2 million rows migrated in 14.5 s with the old governor. With the new one they took 87 s, while other programs raised the machine's load from under 2 to over 4 threads per core
and the write p99 to 1.1 s. That pair shows the cost of a long stay near the floor, and compares nothing else.
