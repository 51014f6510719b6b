# Open bugs that need a disk fault

The project's own review found these. Each now has a forced schedule, marked as an expected failure. No new fix has been built.
The tests of the abandoned log, the trusted disk, the hung device and the first fsync pass once their trigger is left out.

| Bug | Test | Fix to try |
| --- | --- | --- |
| A site restored with its former control voters serves | `DiskKnownIssuesTest` | None while it is isolated ([why](membership-changes.md#what-no-protocol-can-do)). A reachable other site could veto it. |
| A standby disk from an abandoned log | same | A new incarnation whenever the standby goes backward. The primary must then store the acknowledged position, since a new leader does not know it. |
| `node trust-disk` on an old disk | same | Compare with the other site's position before the replica leads. |
| A hung device for `rows/` | same | Probe each data directory on a thread of its own, and report the node's disk as hung. |
| A power loss before a new cluster's first fsync | same | Let the permit outlive a restart while no group member has an entry. |
| A site detached during the purge keeps the columns | same | Let a detached replica finish its pending rewrite without a permit. |
| Files of 0.1.0 of different ages | `ShardStorageTest` | Compare digests before such a replica leads. |
