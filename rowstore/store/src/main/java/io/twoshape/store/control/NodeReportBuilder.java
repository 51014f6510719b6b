package io.twoshape.store.control;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.plan.Translators;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.GroupStatus;
import io.twoshape.raft.Membership;
import io.twoshape.store.control.ControlMessage.Heartbeat;
import io.twoshape.store.control.ControlMessage.ShardReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects the contents of a store node's reports. */
final class NodeReportBuilder {
  private final Site site;
  private final EventLoop loop;
  private final Network network;
  private final ControlLink.Node node;
  private final UsageReportBuilder usageSampler;
  private final RequestDelayMeter delayMeter = new RequestDelayMeter();
  private final Map<Integer, List<Object>> reportedProgress = new HashMap<>();

  NodeReportBuilder(Site site, EventLoop loop, Network network, ControlLink.Node node) {
    this.site = site;
    this.loop = loop;
    this.network = network;
    this.node = node;
    usageSampler = new UsageReportBuilder(loop);
  }

  /** Makes the next report repeat every shard. */
  void clearReportedProgress() {
    reportedProgress.clear();
  }

  /**
   * Returns every shard that the node leads if {@code complete}; otherwise those whose progress
   * changed.
   */
  List<ShardReport> collectShardReports(List<GroupStatus> groups, boolean complete) {
    Map<Integer, ShardStatus> statuses = new HashMap<>();
    for (ShardStatus status : node.getLeaderStatuses()) {
      List<Object> progress = extractProgress(status);
      if (!progress.equals(reportedProgress.put(status.shard(), progress)) || complete) {
        statuses.put(status.shard(), status);
      }
    }
    List<ShardReport> reports = new ArrayList<>();
    for (GroupStatus group : groups) {
      ShardStatus status = statuses.get(group.groupId());
      if (status != null) {
        Membership members = group.membership();
        reports.add(
            new ShardReport(
                status,
                new ReplicaSet(members.voters(), members.learners(), group.healthyMembers()),
                node.sampleRequestsPerSecond(status.shard())));
      }
    }
    return reports;
  }

  /** Returns the fields of {@code status} that a gate waits for, without the counters. */
  private static List<Object> extractProgress(ShardStatus status) {
    ShardStatus.Replication replication = status.replication();
    ShardStatus.Work work = status.work();
    return List.of(
        status.term(),
        status.epoch(),
        replication.state(),
        replication.peerReachable(),
        replication.lagMillis() == ShardStatus.Replication.LAG_UNKNOWN,
        work.rewrite().done() ? work.rewrite().id() : 0,
        work.verification().done() ? work.verification().id() : 0);
  }

  Heartbeat createHeartbeat(List<GroupStatus> groups, ShardMap map) {
    List<ReplicaRecovery> recoveries =
        groups.stream()
            .filter(
                group -> group.lost() || (group.recovering() && !group.awaitedMembers().isEmpty()))
            .map(
                group -> new ReplicaRecovery(group.groupId(), group.awaitedMembers(), group.lost()))
            .toList();
    int siteNodeCount = Math.max(1, map.getNodeIds(NodeInfo.Role.STORE, site).size());
    TrafficTotals traffic = node.getTraffic();
    return new Heartbeat(
        map.version(),
        node.getDiskStatus(),
        Translators.getVersions(),
        recoveries,
        network.listBrokenLinks(),
        usageSampler.sampleUsage(node.getShapeUsage(), siteNodeCount),
        traffic,
        delayMeter.sampleDelayMillis(
            loop.nanoTime(),
            Math.max(network.getClientBacklogNanos(), node.getWriteBacklogNanos()),
            traffic.writeLatency()),
        node.isWarmingUp(),
        node.isCertificateExpired(),
        !node.isSiteConfirmed(),
        node.isBehind());
  }
}
