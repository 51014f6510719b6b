package io.twoshape.postgres.routing;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.term.Shard;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's pool in PgBouncer, whose commands have no fence. So this alone decides the pool's
 * state, and it follows only rising epochs. It is thread-safe.
 */
final class PoolRoute {
  private static final Logger LOG = LoggerFactory.getLogger(PoolRoute.class);

  private final Shard shard;
  private final String pool;
  private final Pooler pooler;

  /** The last epoch in which a site was serving. */
  private long epoch = -1;

  private @Nullable Site site;

  PoolRoute(Shard shard, Pooler pooler) {
    this.shard = shard;
    this.pooler = pooler;
    pool = "shard" + shard.index();
  }

  /**
   * Handles a database without the driver's schema: site A before its first migration, or an empty
   * one.
   */
  synchronized void routeInitially() throws InterruptedException {
    if (!pooler.hasPool(pool)) {
      followDatabase(Site.A, 0, true);
    }
  }

  /** Applies what the database at {@code reporter} says of itself. */
  synchronized void followDatabase(Site reporter, long reportedEpoch, boolean serving)
      throws InterruptedException {
    if (reportedEpoch <= epoch) {
      return;
    }
    if (serving) {
      if (reporter != site) {
        pooler.routePool(pool, shard.getUrl(reporter));
        LOG.info("epoch {}: pool {} uses site {}", reportedEpoch, pool, reporter);
      }
      site = reporter;
      epoch = reportedEpoch;
    } else if (reporter == site) {
      // The epoch stays: a former primary can already report that of the handover.
      site = null;
      pooler.pausePool(pool);
    }
  }
}
