package io.twoshape.postgres.routing;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.term.Shard;
import java.util.Optional;

/** What differs between a PgBouncer of applications and one beside databases. It is thread-safe. */
interface Tier extends AutoCloseable {
  String getPoolName(Shard shard);

  PoolLine createLine(Shard shard, Site primary);

  Duty getDuty(Site source);

  /** Returns whether requests reach {@code site} through the PgBouncer beside its databases. */
  boolean usesLink(Site site);

  /** Prepares a cutover to {@code standby}. It runs once a second. */
  void prepareStandby(Shard shard, Site standby, SessionDefaults defaults, ConnectionTimes times);

  /** Prepares the rollback to {@code primary}. It runs once a second. */
  void observePrimary(Shard shard, Site primary, SessionDefaults defaults);

  /** Returns why a cutover to {@code target} would leave applications without a route. */
  Optional<String> findProblem(Shard shard, Site target);

  /** Returns why a cutover to {@code target} would pause writes for too long, with the remedy. */
  Optional<String> findDelay(Shard shard, Site target, ConnectionTimes times);

  @Override
  void close();

  /**
   * Returns the name of the pools that carry {@code shard} across the link to {@code site}. It has
   * the cluster's id, because several clusters may share a PgBouncer at either end.
   */
  static String formatLinkName(Shard shard, Site site) {
    return shard.formatSlotName(site);
  }
}
