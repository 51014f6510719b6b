package io.twoshape.core.driver;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Steers the shards of both sites, from a control node's event loop. Each command states a goal
 * that the driver keeps delivering until it is replaced, so repeating one is harmless.
 */
public interface ShardDriver {
  /** The copying of app servers' requests to the standby. It ends with the term at the latest. */
  interface Mirroring {
    /** Returns each app server's recent report, or null while the first is still expected. */
    @Nullable List<MirrorReport> listReports();

    void stop();
  }

  /**
   * Starts steering, because this control node leads. Orders of a lower {@code term} are ignored
   * from now on. {@code onStatus} receives each status as it arrives.
   */
  void startTerm(long term, Consumer<ShardStatus> onStatus);

  /** Stops steering and forgets every status. */
  void endTerm();

  /**
   * Installs a committed epoch. A sealed epoch seals the source, and the decision after it opens
   * one site. Every control node calls this, so that each can answer a shard's request for the
   * epoch. A failed installation is retried, and listed by {@link DatabaseDriver#listProblems}.
   */
  void installEpoch(Epoch epoch);

  /**
   * Returns whether a shard refuses writes until it has committed its seal, even if that seal has
   * been aborted.
   */
  default boolean isAbortOrderedAfterSeal() {
    return false;
  }

  /** Returns empty if only the control log can decide a seal. */
  default Optional<DelegationDriver> getDelegation() {
    return Optional.empty();
  }

  /**
   * Returns why the current seal can never drain, so that its abort need not wait for a timeout.
   */
  default Optional<String> findSealRefusal() {
    return Optional.empty();
  }

  /**
   * Returns whether the databases are still busy with their clients' return after a seal. A new
   * term would then lengthen the write pause.
   */
  default boolean areClientsRecovering() {
    return false;
  }

  /** Sets the backfill, purge and verification that primary shards run. */
  void assignWork(WorkOrder order);

  /**
   * Returns the newest status from the shard's leader at {@code site}, or null if there is no
   * recent one.
   */
  @Nullable ShardStatus getStatus(Site site, int shard);

  /**
   * Calls back once every shard of {@code sites} has delivered a status taken after this call. A
   * later call replaces the callback.
   */
  void refreshStatuses(Set<Site> sites, Runnable onRefreshed);

  /**
   * Returns the round trip between the sites, as the last refresh of both measured it; zero before
   * the first.
   */
  Duration getLinkRoundTrip();

  /**
   * Calls back once every live node is ready to serve {@code table} with its migration. It changes
   * no shard. A later call replaces the callback.
   */
  void prepareTable(Table table, Runnable onPrepared);

  /**
   * Returns for how long no request has used {@code shape}. Time without usage data is not counted.
   */
  Duration getIdleTime(String table, String shape);

  /** Returns how {@link #getIdleTime} learns of requests, or empty if it sees every one. */
  default Optional<String> describeUsageEvidence() {
    return Optional.empty();
  }

  /** Returns when each app server last used each shape. Its counts never fall within a term. */
  List<ShapeUsage> getShapeUsage();

  /**
   * Adds the usage that earlier terms observed. Call it once, directly after {@link #startTerm}.
   */
  void restoreShapeUsage(List<ShapeUsage> usages);

  /**
   * Has app servers mirror their requests, and count those that take over {@code delayMax} more
   * than the link's round trip. Returns empty if the database's clients cannot.
   */
  Optional<Mirroring> startMirroring(Duration delayMax);

  /** Returns the sum over all nodes. It drops when a node restarts. */
  TrafficTotals getTraffic();

  /**
   * Returns whether the standby has everything that the primary had when it sent {@code status}.
   */
  boolean isReplicated(ShardStatus status);

  /**
   * Returns why the shard that sent {@code primary} may be a backup that lacks writes of its
   * standby, and how to find out. A restored primary notices that only once it has connected.
   */
  default Optional<String> findDivergenceRisk(ShardStatus primary) {
    return primary.replication().state() == ShardStatus.Replication.State.CONNECTING
        ? Optional.of(
            "has not reached its standby since its last election; start the standby's nodes")
        : Optional.empty();
  }
}
