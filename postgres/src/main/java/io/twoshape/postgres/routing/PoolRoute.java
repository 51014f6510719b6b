package io.twoshape.postgres.routing;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Promotions;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's pool in PgBouncer, whose commands have no fence. So this alone decides the pool's
 * state, and it follows only rising epochs. It is thread-safe.
 */
final class PoolRoute {
  private static final Logger LOG = LoggerFactory.getLogger(PoolRoute.class);

  /** While both databases answer that they are closed, errors would serve the clients no better. */
  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(30);

  /** A database that the router cannot follow may have opened. */
  static final Duration UNOBSERVED_PAUSE_TIMEOUT = Duration.ofSeconds(5);

  private final String pool;
  private final Pooler pooler;
  private final Map<Site, PoolLine> linesBySite;
  private final Function<Site, Duty> getDuty;
  private final Map<Site, String> failuresBySite = new EnumMap<>(Site.class);

  /** The last epoch in which a site was serving, or whose seal was announced. */
  private long epoch = -1;

  private @Nullable Site site;
  private boolean sealed;
  private boolean mayHaveMoved;

  /**
   * The keys of {@code linesBySite} and the argument of {@code getDuty} are primary sites.
   *
   * @param mayHaveMoved whether an earlier router has left the pool at site B
   */
  PoolRoute(
      String pool,
      Pooler pooler,
      Map<Site, PoolLine> linesBySite,
      Function<Site, Duty> getDuty,
      boolean mayHaveMoved) {
    this.mayHaveMoved = mayHaveMoved;
    this.pool = pool;
    this.pooler = pooler;
    this.linesBySite = linesBySite;
    this.getDuty = getDuty;
    pooler.setPauseTimeout(pool, PAUSE_TIMEOUT);
  }

  /** Records why the router cannot follow the database at {@code reporter}, or that it can. */
  synchronized void setFailure(Site reporter, Optional<String> failure) {
    failuresBySite.compute(reporter, (_, _) -> failure.orElse(null));
    pooler.setPauseTimeout(
        pool, failuresBySite.isEmpty() ? PAUSE_TIMEOUT : UNOBSERVED_PAUSE_TIMEOUT);
  }

  synchronized Optional<String> findFailure(Site reporter) {
    return Optional.ofNullable(failuresBySite.get(reporter));
  }

  /**
   * Handles a database without the driver's schema. At site A, it is the primary before the first
   * migration, or was created anew after a move to site B.
   */
  synchronized void followUnusedDatabase(Site reporter) {
    if (reporter == Site.B) {
      mayHaveMoved = false;
    } else if (!mayHaveMoved) {
      followDatabase(Site.A, 0, true);
    }
  }

  /** Applies what the database at {@code reporter} says of itself. */
  synchronized void followDatabase(Site reporter, long reportedEpoch, boolean serving) {
    if (reportedEpoch <= epoch) {
      return;
    }
    if (serving) {
      if (site == reporter.getOther()
          && getDuty.apply(reporter) == Duty.FRONT
          && Promotions.computeId(reportedEpoch) > Promotions.computeId(epoch)) {
        // Requests to a silent site would keep the pool's connections until TCP times out.
        pooler.killPool(pool);
      }
      PoolLine closedLine = linesBySite.get(reporter.getOther());
      if (closedLine != null && getDuty.apply(reporter) == Duty.FRONT) {
        pooler.setClosedLine(pool, closedLine);
      }
      pooler.routePool(pool, Objects.requireNonNull(linesBySite.get(reporter)), reportedEpoch);
      if (reporter != site || sealed) {
        LOG.info("epoch {}: pool {} uses site {}", reportedEpoch, pool, reporter);
      }
      site = reporter;
      sealed = false;
      epoch = reportedEpoch;
    } else if (reporter == site && !sealed) {
      // The epoch stays: a former primary can already report that of the handover.
      holdClients(reporter, reportedEpoch);
    }
  }

  /** Applies the notification of a seal at {@code reporter}. */
  synchronized void followSeal(Site reporter, long sealEpoch) {
    if (reporter == site && sealEpoch >= epoch) {
      epoch = sealEpoch;
      holdClients(reporter, sealEpoch);
    }
  }

  /** Applies a handover that any shard has announced, if this pool is paused for its seal. */
  synchronized void followHandover(Site target, long handoverEpoch) {
    if (sealed && site == target.getOther() && epoch == handoverEpoch - 1) {
      followDatabase(target, handoverEpoch, true);
    }
  }

  /**
   * Returns whether the pool is paused. It waits up to {@code timeout} for its transactions, and
   * does not delay an abort meanwhile.
   */
  boolean awaitPause(Duration timeout) throws InterruptedException {
    return pooler.awaitPause(pool, timeout);
  }

  /** Returns the site that is known to be serving. */
  synchronized Optional<Site> findPrimary() {
    return Optional.ofNullable(site).filter(_ -> !sealed);
  }

  private void holdClients(Site source, long sealEpoch) {
    sealed = true;
    switch (getDuty.apply(source)) {
      case FRONT -> pooler.pausePoolInBatch(pool, sealEpoch);
      case TARGET -> pooler.pausePool(pool, sealEpoch);
      case SOURCE -> {}
    }
  }
}
