# A pool stayed full of connections to the closed site

**Found by** an independent tester, in two ways: a router that restarted between a site's loss and the promotion, and a forced rollback away from a frozen PgBouncer.

**Symptom.** The switch succeeded, but the requests that had been sent to the former site still waited 40 s later. They occupied every connection of their pool but one.

**Cause.** `RELOAD` closes a busy connection only when its transaction ends. The router sent `KILL` only for a promotion, and only if it remembered the previous site.

**Fix.** Before a `RELOAD` that takes a pool away from its closed site, the router notes the connections that are still busy. If one remains after 2 s, it sends `KILL` and `RESUME`. The previous site comes from `SHOW DATABASES`, so a restart changes nothing.

**Rejected, by reasoning.** `close_needed` alone: before 1.24, any `RELOAD` sets it on all TLS connections, and so does a router's restart with other options. A long transaction at the open site would then disconnect the whole pool.

**A regression.** An independent test of this fix found that the `KILL` of the front pool failed six healthy writers at the open site, five of them after their commit had applied.
Now the router kills only the former link pool. Without a link, it first pauses the front pool until only obsolete connections are left, or for 1 s.

**Cost.** One `SHOW POOLS` in the pause. Without a link, the pool's other clients are disconnected too.

**Tests.** `PoolerIT.switchEndsTheConnectionsThatRemainAtTheClosedSite` and `switchAwayFromAStuckLinkKeepsThePoolsOtherClients`.

**Open.** A short stall of the PgBouncer beside the source still fails the requests in it (`TwoTierRouteIT.stallOfThePgBouncerBesideTheSourceFailsNoRequest`). The applications' router cannot tell them from a long transaction, which the seal must end.
An acknowledgement by the source's router would abort each seal beside such a stall, and was not tried.
