# `cluster readdress` locked a cluster out of its PostgreSQL databases

**Found by:** an independent test of the operator's tools.

**How it showed:** In a migration, every step waited at "the database belongs to" the old id. Before one, a later move failed on an invalid slot name.

**Cause:** The databases' recorded owner and the slot names held the cluster id, which each address change extends by a hyphen and a suffix.

**Fix:** The suffix of a move (`--keep-tokens`) is marked, and the driver ignores such suffixes. A copy is refused, since it has the same database URLs. An id that 0.2.0 extended stays the owner, and is hashed for the slot name.

**Tests:** `ReaddressTest`.

**Rejected:** using the id's first segment. A copy made by 0.2.0 would then steer its original's databases.
