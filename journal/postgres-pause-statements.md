# What the databases' own statements cost in a write pause

**Problem.** [A profile by process](postgres-pause-profile.md) gave half of a pause's CPU time to the driver's sessions and to the restart of both streams. Later fixes had added statements there, such as `lock_grants()`, and nobody had timed them.

**Method.** `perf` sampled 8 reserved cores of an overloaded virtual machine, and the servers' logs gave each sample's statement. The scenario had 16 shards on 2 + 2 servers, with the cores, load and pools per shard of `postgres-64-shards`, and 8 cutovers.
`auto_explain` and `log_planner_stats` then timed each nested statement, with 2 shards on otherwise idle cores. Each figure is from one run.

## Many shards

| CPU time per shard in the 700 ms from the seal's start, at 3b725d99 | ms |
| --- | --- |
| `seal_database` | 24 |
| `confirm_epoch` | 11 |
| `install_epoch` | 6 |
| Heartbeats and the driver's other statements | 27 |
| The reverse stream's new worker and sender. The sender reads the WAL again from the slot's restart position | 30 |
| The forward stream's new worker and sender, and the four old processes | 21 |
| The applications' backends, old and new | 52 |
| Control nodes, routers and the generator | 59 |
| Postmasters and PgBouncer | 14 |

| Within those statements, on idle cores | Seal, ms | Drain, ms | Opening, ms |
| --- | --- | --- | --- |
| `hash_catalog()` | 4.5 | 3.9 | |
| Planning, for 119, 40 and 71 plans | 3.4 | 1.0 | 1.8 |
| The heartbeat and its triggers | 1.2 | | 1.5 |
| `lock_grants()` | 0.6 | 0.5 | 0.4 |
| `hash_stream_state()` | 0.7 | 0.5 | |
| The change of publication | 0.5 | | 0.6 |

**The profile is flat.** No other statement takes a millisecond, and the added checks are not a cost. `prepare_seal()` has already planned the hashes. The seal has one durable commit, and the drain and the opening have one each.

| Tried | Result |
| --- | --- |
| Index lookups for a table's parts in `hash_catalog()`, and a quicker filter of the built-in functions | The same hash in 1.8 ms instead of 2.2, and 40 instead of 39 ms with 2,000 tables. Not kept |
| No change of publication at all, which is unsafe and only gives the limit | The streams and postmasters took about 30 ms less per shard, and the opening ended 53 ms sooner. The median pause was 532 ms against 641. A run of an earlier commit on a quieter host had 494, so that difference is near the noise |
| [The seal no longer ends a new worker](postgres-seal-ends-new-worker.md) | It does not shorten the pause. It removes a stop of 5 s in the reverse stream from a third of the cutovers |

## One busy shard

With the load of one of `postgres-local`'s shards, the target had opened 155 to 258 ms after the seal's start, and the median pause was 1,146 ms. In the first second, the applications' new backends took 1,790 ms of CPU time, the Java processes 2,040, the new workers and senders 370, and the seal 30.
So no change of these statements reaches that scenario's target.

## A slow session or lock

The seal waits 300 ms for the sessions to end, and the opening waits 50 ms for the fence's lock. Both then fail, so that an abort or another session is not held up, and their retry used to wait 250 ms. It now waits 20 ms, and the timeouts are unchanged.

| Two shards, two cutovers each | Pause before, ms | After, ms |
| --- | --- | --- |
| An application's backend is stopped for 450 ms at the seal | 616; 723 | 500; 522 |
| A session at the target holds the fence's lock for 300 ms | 383; 403 | 285; 258 |

## What stands in the way

The restarts are the only large part that twoshape controls, and are worth about a tenth of the pause. Each is needed so that [no write at the standby reaches the primary](postgres-standby-write-reaches-primary.md).
To delay the opening's restart would lengthen the time in which such a write can. To delay only the new worker's start needs [a disabled subscription or a held lock](postgres-seal-ends-new-worker.md).
A sender reads up to 30 s of its server's WAL again, and only a superuser can log the record that would shorten that.
