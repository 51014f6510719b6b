# The baseline

The tag `baseline` is commit 2e4976b: the first version that ran the whole migration on real processes, before any
tuning under load. It already rewrote rows into generations on each replica, because earlier measurements of RocksDB ruled out
rewriting them through the log ([migration-layout.md](migration-layout.md)).

## Figures

Three alternating runs of each version; [Performance](performance-0.1.0.md#one-machine) has the commands and all figures.

- `postgres-match`: the baseline migrated in 34-39 s, paused writes for 277-405 ms, and had a write p99 of 1.3-1.4 s during purge. defc080 took 16 s, paused for 15-20 ms,
  and its worst window had a write p99 of 20-23 ms.
- `dovetail-local` at the full load: the baseline had a write p99 of 0.8-2.3 s before any migration step, so no migration was tried. 5c9d8ba had 9-13 ms, and migrated in 63-93 s.
  Each version runs its own generator, and the baseline's send delay was 1.6-2.5 s at p99, so this compares generator, client and store together. Store CPU was
  10-11 cores in both.

Tuning made some figures worse. At the light load of `postgres-match`, write p50 rose from 1.7-1.9 to 2.7-3.2 ms, and read p50 from 0.9-1.0 to 1.8-2.2 ms,
while store CPU fell from 2.6-2.8 to 1.7-1.9 cores. Between 331068a and 5c9d8ba (not alternated), HTTP GET on 256 connections fell from 94-98 to 77-81 thousand/s,
while PATCH rose from 39-42 to 57 thousand/s.

## Earlier measurements overstated the gain

A single earlier `postgres-match` run of the baseline took 65.5 s and failed 57,567 requests, and we concluded that it served every request at no load. That was wrong:
none of the six runs above failed a request. They ran after most of the virtual machine's memory had been written once. First-touch page faults are the likely cause of the
difference, but no experiment isolated them. The same doubt applies to the baseline's single whole runs of `dovetail-local`: 264,714 failed requests at 5% of the load
(migration 89 s, worst pause 504 ms), and 783,821 at 7.5%.

PostgreSQL was also slower in earlier runs: 62-90 s with pauses of 80-119 ms, against 54-66 s and 34-105 ms now.

The first attempt at `dovetail-local`, at a quarter of the load and a few commits earlier, never passed contract. Its two generator threads were
minutes behind schedule and still sending old-shape requests, so the quiet-period gate was right to stay closed.

A later series of `postgres-match` on another host was worse: 39-49 s per migration, and 507 failed requests in one of three runs.
