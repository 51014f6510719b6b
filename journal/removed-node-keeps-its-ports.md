# A removed node kept running, and the next one got its ports

**Found by:** an independent test of the operator's tools.

**How it showed:** After `node remove` and `node add` for one remote host, the new node could not listen, and `node stop` did not know the old id.

**Cause:** Port allocation and both stop commands ignored `removed_nodes`.

**Fix:** All three include them, and `node remove` says that the process must be stopped on its host.

**Tests:** `BundleIT`.
