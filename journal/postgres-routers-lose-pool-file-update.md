# Two routers lost an update of their pool file

**Found by** an independent tester, in 1 of 19 rollbacks of 4 shards without a fault.

**Symptom.** With two routers on one PgBouncer, a pool resumed at the closed site for about 40 ms. Its requests failed with `invalid server parameter`.

**Cause.** Each router read the file, merged its targets and renamed a new file over it. The slower one thus restored an older line of a pool that it had not changed. The faster one's `RELOAD` loaded that line, and the `RESUME` in the same packet followed.

**Fix.** The replacement is now a compare-and-swap. A writer creates its temporary file, deletes every other router's, and only then reads the pool file. If two writers overlap, the later one has deleted the earlier one's temporary file, whose rename fails. That router merges again after a random delay of up to 2 ms.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| A file lock | A frozen router keeps it, and the second router exists for that fault. With a timeout, the frozen one still renames its outdated file when it continues |
| Check the address between `RELOAD` and `RESUME` | A client that logs in between them fails (`pgbouncer-interrupted-login.md`). A later `RELOAD` of the outdated file would also move a pool that has already resumed |

**Test.** `PoolFileTest.writeBetweenAnotherRoutersReadAndItsRenameIsKept`.
