# A node that missed an epoch kept the old one while the control nodes were down

**Found by:** an independent test of the core.

**How it showed:** A store node was isolated for two epochs, and returned after the control nodes had stopped. It reported ready and served the old epoch at `/v1/epoch`, so writes that used it were refused.

**Cause:** A node asked its peers for epochs only until its first order from a control leader.

**Fix:** It also asks one peer of its shards per second, in rotation over both sites.

**Tests:** `ControlProtocolTest`.

**Rejected:** asking only while the leader is silent, since a healthy one is silent too. Following the local replicas, since spare nodes and a detached site have no current one.

**Cost:** one small message per node and second.
