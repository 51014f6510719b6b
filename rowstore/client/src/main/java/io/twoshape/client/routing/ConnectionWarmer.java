package io.twoshape.client.routing;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.BitSet;

/** Opens the connections that a cutover or an election will need, at random times beforehand. */
final class ConnectionWarmer {
  /** At expand, every client learns every standby leader at once. This spreads their handshakes. */
  private static final long WARM_UP_WINDOW_MILLIS_MIN = 3000;

  /** Several times the CPU time of a TLS handshake in a JVM that has made few. */
  private static final long WARM_UP_MILLIS_PER_LEADER = 75;

  private final EventLoop loop;
  private final ClusterView cluster;
  private final RpcClient rpcClient;

  // Sets of channel indexes.
  private final BitSet announcedLeaders = new BitSet();
  private final BitSet connectedLeaders = new BitSet();
  private final BitSet scheduledFollowers = new BitSet();

  ConnectionWarmer(EventLoop loop, ClusterView cluster, RpcClient rpcClient) {
    this.loop = loop;
    this.cluster = cluster;
    this.rpcClient = rpcClient;
  }

  /** Delays the first connection to {@code node}, and reopens a later one when it is due. */
  void connectToStandbyLeader(NodeChannel node) {
    if (connectedLeaders.get(node.index)) {
      if (node.tryAcquireReconnection(loop.nanoTime())) {
        rpcClient.openConnection(node.id);
      }
    } else if (!announcedLeaders.get(node.index)) {
      announcedLeaders.set(node.index);
      loop.schedule(
          Duration.ofMillis(loop.getRandom().nextLong(computeWarmUpWindowMillis(node.site))),
          () -> {
            connectedLeaders.set(node.index);
            rpcClient.openConnection(node.id);
          });
    }
  }

  /**
   * A node that leads no shard would otherwise get every client's handshake just as it is elected.
   * These connections follow those to the leaders, which a cutover needs first.
   */
  void connectToFollower(NodeChannel node) {
    if (!scheduledFollowers.get(node.index)) {
      scheduledFollowers.set(node.index);
      long windowMillis = computeWarmUpWindowMillis(node.site);
      loop.schedule(
          Duration.ofMillis(loop.getRandom().nextLong(windowMillis, 3 * windowMillis)),
          () -> {
            scheduledFollowers.clear(node.index);
            rpcClient.openConnection(node.id);
          });
    }
  }

  private long computeWarmUpWindowMillis(Site site) {
    int leaderCountMax =
        Math.min(
            cluster.getShardCount(), cluster.getMap().getNodeIds(NodeInfo.Role.STORE, site).size());
    return Math.max(WARM_UP_WINDOW_MILLIS_MIN, leaderCountMax * WARM_UP_MILLIS_PER_LEADER);
  }
}
