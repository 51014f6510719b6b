# The router kept a pool at another cluster's database

**Found by** an independent tester of the connectors.

**Symptom.** The pool file was left from a rehearsal. Until the first migration, applications wrote to the rehearsal's database, and 317 of 610 acknowledged inserts were missing after the cutover.

**Cause.** A database without schema `twoshape` at site a is either the first primary, or was created anew after a move to site b. The router told them apart by whether the file had a line of the pool's name, whatever its address.

**Fix.** At its start, the router replaces a line that leads to neither of the shard's databases with one that leads nowhere. A line at site b holds the pool there only until that database answers that it has no schema, or another cluster's.
A pool at site a gets a target, so the check of each second covers it.

**Rejected.** Refusing the file would leave PgBouncer serving the wrong line. Lines of other names stay, because routers of other shards or clusters may share the file.

**Cost.** After a URL has changed, the pool refuses queries from the router's start until a database has answered it.

**Test.** `ForeignPoolIT`.
