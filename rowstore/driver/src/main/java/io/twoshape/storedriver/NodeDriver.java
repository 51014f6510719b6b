package io.twoshape.storedriver;

import io.twoshape.core.cluster.BrokenLink;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DiskStatus;
import io.twoshape.protocol.ShardMap;
import io.twoshape.store.control.ReplicaRecovery;
import io.twoshape.store.control.ReplicaSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the placement, and observes store nodes. Observations exist only during a {@link
 * ShardDriver} term.
 */
public interface NodeDriver {

  /** Publishes a committed map, on which the replicas converge. Every control node calls this. */
  void publishShardMap(ShardMap map);

  /** Returns whether the store node has reported recently. */
  boolean isLive(int nodeId);

  /** Returns null unless the store node has reported recently. */
  @Nullable DiskStatus findDiskStatus(int nodeId);

  /**
   * Returns the time since the store node's last report, or since the term began if it sent none.
   */
  Duration getHeartbeatAge(int nodeId);

  /**
   * Returns how long client requests have recently waited at the store node, in its input queues
   * and for their commit.
   */
  Duration getRequestDelay(int nodeId);

  /** Returns whether the live store node is behind on its requests, or lacks shards for that. */
  default boolean isBehind(int nodeId) {
    return false;
  }

  /** Returns whether the live store node runs start-up work that takes its cores and will end. */
  boolean isWarmingUp(int nodeId);

  /** Returns whether the live store node runs with an expired TLS certificate. */
  default boolean isCertificateExpired(int nodeId) {
    return false;
  }

  /** Returns whether the live store node has not ruled out a promotion since it started. */
  default boolean isSiteUnconfirmed(int nodeId) {
    return false;
  }

  /** Returns null if the shard's leader at {@code site} has not reported recently. */
  @Nullable ReplicaSet getReplicaSet(Site site, int shard);

  /** Returns the shard's recent request rate, or {@link ControlMessage#RATE_UNKNOWN}. */
  long getRequestsPerSecond(Site site, int shard);

  List<ReplicaRecovery> getRecoveries(int nodeId);

  /** Returns the broken links that this node and the live store nodes have observed. */
  default List<BrokenLink> listBrokenLinks() {
    return List.of();
  }

  /** Returns a reason for each live node that lacks one of the translator versions. */
  List<String> findTranslatorConflicts(Map<String, Integer> requiredVersions);

  /** Returns whether a primary shard's leader has a later map than the restored control log. */
  default boolean isMapOutdated() {
    return false;
  }

  /** Returns the newest such map, once it has arrived. */
  default Optional<ShardMap> findLaterMap() {
    return Optional.empty();
  }

  /** Returns whether each reporting primary shard is at most one move away from {@code map}. */
  default boolean isFollowedByPrimary(ShardMap map) {
    return true;
  }

  /** Returns the highest map version of a live node, or 0 until a primary shard has reported. */
  default long findMapVersionMax() {
    return 0;
  }

  /** Returns whether a primary shard has shown this process that its control log is current. */
  default boolean isLogConfirmed() {
    return true;
  }

  /** Describes a shard's epoch that the control log lacks, as after a restore from a backup. */
  default Optional<String> findEpochConflict() {
    return Optional.empty();
  }
}
