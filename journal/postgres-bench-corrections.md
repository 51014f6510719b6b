# The PostgreSQL benchmark's own share of the write pause

**Found by** an independent tester, in the benchmark of 0.4.0. It had two faults of its own:

- PgBouncer shared one scheduler autogroup with eight JVMs, and waited for a core for longer than it ran.
- PgBouncer 1.18 sent `SET DateStyle` before each request of pgJDBC, which cost a second round trip.

Earlier changes had given [each process its own session](postgres-main-job.md), and made the clients [correct their `DateStyle`](postgres-route-at-scale.md#datestyle) as the manual advises. Neither had been measured by itself.

**Symptom.** A full run of `postgres-64-shards` at 3b725d99 still had a send delay of 34 to 338 ms at the p99 of each cutover's command.
The link's four threads had run for 323 s and waited for a core for 476 s. The front PgBouncer had run for 106 s and waited for 70 s.

**Cause.** Each PostgreSQL backend has its own session, and Linux divides busy cores equally among sessions. A cutover makes hundreds of backends runnable.
All clients and the link together then had the share of one backend, and so had a PgBouncer. In the real job, the link needs no core and the clients have their own machines.

**Fix.** `SessionWeight` sets the autogroups of the generator and of each PgBouncer to nice -20. None of them computes without a request, so this acts as a reserved core that others may use while it is idle.
Servers, routers and control nodes keep the default weight. The load, the pools, the windows and the time at which each cutover is requested are unchanged.
It needs root, and a generator that leads its own session, as under `time-locally`. `SessionWeightTest` covers that condition.

## Each correction by itself

The product is that of 3b725d99. The scenario is `postgres-64-shards` with 128,000 rows, shorter waits and five cutovers, on 32 virtual cores that ran nothing else.
The five variants ran in turn, twice, and each cell has both runs. Times are in ms. All runs passed, with one seal per cutover and no failed request.

| Variant | Median pause | Worst pause | Worst of 2 control windows | Worst send delay p99 | Worst backlog before a seal | Link's wait for a core, % | PgBouncer's wait, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One session for all but the servers, as in 0.4.0 | 734; 748 | 918; 828 | 208; 124 | 141; 154 | 132; 122 | 45-50; 42-52 | 37-46; 37-40 |
| A session per process | 974; 656 | 1,243; 848 | 161; 88 | 146; 82 | 104; 19 | 60-69; 49-53 | 33-39; 26-30 |
| That, without the `DateStyle` correction | 759; 781 | 904; 895 | 111; 97 | 128; 80 | 78; 18 | 50-58; 44-54 | 24-31; 24-29 |
| A session per process, and the generator's weight | 778; 773 | 961; 884 | 84; 35 | 6; 9 | 31; 22 | 18-23; 13-21 | 32-39; 24-36 |
| **That, and PgBouncer's weight** | 594; 643 | 652; 733 | 31; 36 | 12; 5 | 13; 30 | 22-27; 23-31 | 10-12; 10-13 |

The first run of the second row had 2 to 12% steal time in its cutovers, and all others under 1%.

- **The sessions alone** gain nothing that these runs can show.
- **The `DateStyle` correction** takes PgBouncer from 46-51% of a core to 32-37%. With two tiers the `SET` no longer crosses the link: without the correction, a remote read took 4.4 and 4.7 ms above one round trip, against 2.1 in the quiet run with it.
- **The generator's weight** removes the send delay, but does not shorten the pause. That was a wrong guess: punctual requests wait in PgBouncer instead.
- **PgBouncer's weight** then takes about 150 ms off the median pause. **This gain is the benchmark's, so compare only runs with the same weights.** The control windows shrink too, which tightens the target that is relative to them.

## Not done

| Option | Why not |
| --- | --- |
| Raise the weight of whichever session the generator is in | A terminal or a test run would get it too, and keep it after SIGKILL |
| Leave the terminal's session | Ctrl-C would no longer stop the run |
| Pin PgBouncer to a core of its own | The 24 PgBouncers of `postgres-local` would leave 8 cores for everything else |
| Several PgBouncers in `postgres-64-shards` | One uses 43% of a core at most over a cutover's window, and it is the harder case for the router |
| Mark a run as invalid if clients were behind before a seal | The gate `route` must prevent that, so such a pause counts against the product. `seal_backlogs_ms` reports it |
| Fail a run whose remote reads take two round trips | A limit on latency would also fail a busy machine. The report subtracts only one round trip, so a second one shows |

The link's busiest thread still waits for a core for a quarter of each window. The report now has that figure, and PgBouncer's, in `machine.threads`.

## Stalls

The 2 s bound must hold with each process stalled for 15% of the time, in bursts of up to 300 ms. The fault `freeze` stops one process once, so the step `stall` was added.
As in the tester's script, each process has its own exponential gaps, so bursts can overlap or follow each other at once. A server stops with all its backends.
The tester's bursts took 150 to 450 ms, from the first cutover on. `postgres-64-shards-stalls` gives every burst the full 300 ms, which is the same mean and rate, from the baseline to the end. `burst_min` and `burst_max` give the tester's range.

`ProcessHandle.children` reads every process of the machine, so a burst reads the parent's list in `/proc` instead. A burst never ends early, but it can end late on a busy machine, and the report has each one's real length.
In a first run with 16 shards on 8 cores, without the weights, 761 bursts of up to 416 ms filled 14.8% of the time. Seven cutovers paused for 566 to 1,802 ms. The worst needed three seals, and two of them began with backlogs of 495 and 696 ms.

A second run, at 85a22b5a with the weights, stalled the whole migration of 16 shards on 8 cores. It reached contract before its deadline ended it. No request failed, but three cutovers needed six seals, and one paused for 2,004 ms.
The first two commands took 46 and 55 s, mostly at the gates `replication-lag`, `catalog` and `route`. A burst of 300 ms exceeds the lag limit of 250 ms, and all shards must be within it at once, so more servers will wait longer.

## The scenarios' waits

The steps of both local scenarios complete with the gates of 0.5.0. `postgres-local` was checked at 2% of its load, with `detach` and `cleanup` added.

- The wait before the control windows was 30 s, for the pools and the voters. The cutover's command now waits for both, and the slowest write per second was steady from the first second. It is now 10 s.
- After the 20 s before contract, `shape-quiet` still held the command for 3.5 s, which counts as migration time. A longer wait would only move that out of the figure, so it stays.
