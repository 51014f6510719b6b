package io.twoshape.testkit.fault;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.testkit.probe.ShardLeaders;
import io.twoshape.testkit.scenario.Fault;
import java.util.Comparator;
import java.util.function.IntSupplier;

/** Finds the node that has a role. */
final class FaultTargets {
  private FaultTargets() {}

  static int findNodeId(
      Fault.Target target, int shard, Status status, IntSupplier controlLeaderId) {
    Site source = status.primarySite();
    return switch (target) {
      case CONTROL_LEADER -> controlLeaderId.getAsInt();
      case CONTROL_FOLLOWER -> findControlFollowerId(status, controlLeaderId.getAsInt());
      case SOURCE_LEADER -> ShardLeaders.findLeaderIds(status, source)[shard];
      case SOURCE_FOLLOWER -> findShardFollowerId(status, source, shard);
      case TARGET_LEADER -> ShardLeaders.findLeaderIds(status, source.getOther())[shard];
      case TARGET_FOLLOWER -> findShardFollowerId(status, source.getOther(), shard);
      case PGBOUNCER, ROUTER -> throw new IllegalArgumentException(target + " is not a node");
    };
  }

  // The voters are at the leader's site. With one control node per site, only a learner remains.
  private static int findControlFollowerId(Status status, int leaderId) {
    Site voterSite =
        status.nodes().stream()
            .map(Status.NodeHealth::node)
            .filter(node -> node.id() == leaderId)
            .findFirst()
            .orElseThrow()
            .site();
    return status.nodes().stream()
        .map(Status.NodeHealth::node)
        .filter(node -> node.role() == NodeInfo.Role.CONTROL && node.id() != leaderId)
        .max(Comparator.comparing(node -> node.site() == voterSite))
        .orElseThrow()
        .id();
  }

  private static int findShardFollowerId(Status status, Site site, int shard) {
    int leaderId = ShardLeaders.findLeaderIds(status, site)[shard];
    return status.shards().stream()
        .filter(info -> info.site() == site && info.shard() == shard)
        .flatMap(info -> info.replicas().stream())
        .filter(id -> id != leaderId)
        .findFirst()
        .orElseThrow();
  }
}
