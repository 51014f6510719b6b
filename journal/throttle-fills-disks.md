# A rate cap filled disks that the gate had approved

**Found by** an independent test of storage.

**Symptom.** With 32 shards and `migrate throttle 4000`, the primary's nodes stopped with full disks. The gate had estimated 60 of 126 MB.

**Cause.** The cap is divided among shards, so under a cap every replica rewrote at once, and was on disk twice. The estimate allows for three.

**Fix.** The limit of three always holds. Those three get the shares of all the node's replicas, so a node's rate is at most what it was.
Without that, a node with 64 replicas would run at a twentieth of the cap.

**Cost.** A node's last one or two replicas run below the cap.

**Test.** `RewriteSpaceTest`, with a cap.
