# After a bundle was copied again, no command could stop its nodes

**Found by:** an independent test of the operator's tools.

**How it showed:** `node stop`, `cluster stop` and `node trust-disk` reported success and stopped nothing. The last left its marker in a live data directory.

**Cause:** The only record of a process was its pid in the host's `cluster.json`, which the copy replaced.

**Fix:** Unless the cluster is local, a node without a matching pid is searched among the machine's processes, by the node id, cluster id and directory key on its command line. `node trust-disk` holds the data directory's lock while it creates the marker.

**Tests:** `BundleIT`.

**Rejected:** a pid file in the data directory. Running nodes of 0.2.0 have none, and a starting node has not written it yet.
