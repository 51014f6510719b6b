package io.twoshape.core.driver;

import io.twoshape.core.cluster.BrokenLink;
import io.twoshape.core.cluster.ClusterMap;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Places replicas and observes nodes. Observations exist only during a {@link ShardDriver} term.
 */
public interface NodeDriver {
  long RATE_UNKNOWN = -1;

  /**
   * A shard's replicas at one site, as its leader sees them.
   *
   * @param healthyMembers the members that are recovered, caught up and answering
   */
  record ReplicaSet(List<Integer> voters, List<Integer> learners, List<Integer> healthyMembers) {
    public int countHealthyVoters() {
      return (int) voters.stream().filter(healthyMembers::contains).count();
    }

    public boolean contains(int nodeId) {
      return voters.contains(nodeId) || learners.contains(nodeId);
    }
  }

  /**
   * A restarted replica that cannot vote until {@code awaitedNodeIds} answer. With {@code
   * groupLost}, most of its voters have empty disks.
   */
  record Recovery(int shard, List<Integer> awaitedNodeIds, boolean groupLost) {}

  /** Publishes a committed map, on which the replicas converge. Every control node calls this. */
  void publishClusterMap(ClusterMap map);

  /**
   * Returns {@code node} at its current address, which differs after the cluster has been moved.
   */
  default NodeInfo applyConfiguredAddress(NodeInfo node) {
    return node;
  }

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

  /** Returns whether the live store node runs start-up work that takes its cores and will end. */
  boolean isWarmingUp(int nodeId);

  /** Returns null if the shard's leader at {@code site} has not reported recently. */
  @Nullable ReplicaSet getReplicaSet(Site site, int shard);

  /** Returns the shard's recent request rate, or {@link #RATE_UNKNOWN}. */
  long getRequestsPerSecond(Site site, int shard);

  List<Recovery> getRecoveries(int nodeId);

  /** Opens and closes a new connection to a node, and calls back only if that succeeds. */
  void probeConnection(int nodeId, Runnable onConnected);

  /** Returns the broken links that this node and the live store nodes have observed. */
  default List<BrokenLink> listBrokenLinks() {
    return List.of();
  }
}
