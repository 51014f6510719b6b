# `cluster readdress` locked a cluster out of its PostgreSQL databases

**Found by:** an independent test of the operator's tools.

**How it showed:** In a migration, every step waited at "the database belongs to" the old id. Before one, a later move failed on an invalid slot name.

**Cause:** The databases' recorded owner and the slot names held the cluster id, which each address change extends by a hyphen and a suffix.

**Fix:** The suffix of a move (`--keep-tokens`) is marked. Slot names ignore such suffixes, and a moved cluster records its new id in each database. A copy is refused, since it has the same database URLs. An id that 0.2.0 extended stays the owner, and is hashed for the slot name.

**Tests:** `ReaddressTest` and `MovedClusterIT`.

**The first fix** ignored the suffix in the recorded owner too. An independent test then started a node at the old address, whose higher term locked the moved cluster out. It also found that a cluster which 0.2.0 had moved saw a format error in place of the owner's name; it now gets the statement that adopts the database.

**Rejected:** using the id's first segment. A copy made by 0.2.0 would then steer its original's databases.
