# A PostgreSQL cluster's control leader lost its term without a fault

**Found by** an independent tester: one cutover on a loaded machine was followed by seven terms. A run of `postgres-64-shards` on 32 cores then had four within 8 s of expand.

**Method.** A node now logs when it gains and loses leadership. Runs of 32 shards on 16 cores also logged the JVM's safepoints.

## Causes

1. **The timeout of 260 ms was the row store's.** When all shards install an epoch, the servers and the leader's own threads saturate the cores. One lost term followed three safepoints of 98 ms together.
   The rest is presumably the event loop's wait for a core: a sampler in another process was 80 ms late then. A stall of 300 ms from outside has the same effect.
2. **A node's first term blocked its event loop.** The first controller takes 192 ms of CPU time to load and link its classes, and 64 further ones take 22 ms.
   So a first term placed its jobs after 280 to 400 ms, and later ones after 40 to 60. In the case above, the successor lost its own term after 340 ms.

## Fix

A node builds one unused controller when it starts, and a new PostgreSQL cluster has an `election_timeout_ms` of 500.
A new term aborts a seal and replaces every session, which takes longer than such a stall. A leader whose process dies is still replaced at once, because its connections close.

Four runs before this had 0, 1, 2 and 4 terms that no move of the voters explains, the last two under stalls. Five runs after it had one in all, and the run under stalls of up to 300 ms had none.
That one came 2.5 s into the term after a cutover, with no long safepoint, and **was not traced**. Two further runs of the old version also had one in all.
The two changes were not measured apart.

**Cost.** A node starts 0.2 s later. A frozen leader is replaced 240 ms later, and [the pause was still shorter](postgres-installer-priority.md#measurements) in three of four cases. An existing cluster keeps its setting.

**Wrong guess.** The collector was the suspect, but no safepoint of one whole run exceeded 97 ms.

**Test.** None forces either cause, since both depend on the machine's speed.
