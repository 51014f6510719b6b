# Limits on availability that remain

None of these loses data or gives a wrong answer. Each has an expected failure.

- [One dead and one restarted replica](dead-and-restarted-replica.md)
- [A link cut at the decision](link-cut-at-decision.md)
- [No control majority behind a seal or a loss fence](seal-and-fence-without-control.md)
- [A target that stalls](overload-breaks-pause-bound.md)
- [The wait for a direct route](relay-wait-after-heal.md)
- [A source that needs over 1.5 s to commit](slow-disk-rollback-pause.md)
- [Request counts after a crash](request-counts-after-crash.md)

## The unexplained pauses

[Some schedules](unexplained-pauses.md) give the same symptoms.

`LargeClusterScheduleTest` ran once at 198 shards and 600 nodes, with the source deciding, and without its final scan and history check. Simulated tasks take no CPU time, so this says nothing about overload.

| Case | Slowest write |
| --- | --- |
| Eight successive cutovers; the first took 4.9 s and each other 2.3 s, so no stream stalled | 71 ms |
| Four machines lack a fifth of their links throughout | 393 ms |
| They lose those links at the seal | 504 ms |

The faults were not repeated on many real nodes, since other work overloaded the only machine.
