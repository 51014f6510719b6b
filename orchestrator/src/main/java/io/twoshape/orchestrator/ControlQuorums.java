package io.twoshape.orchestrator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.raft.GroupStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds whether a site's control nodes could hold the voters. A node counts if it follows the
 * control log and accepts new connections: an established one survives the expiry of its
 * certificate.
 */
final class ControlQuorums {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration PROBE_AGE_MAX = Duration.ofSeconds(4);

  /** The first of this many has been outstanding for 1.5 s. */
  private static final int FAILED_PROBE_COUNT_MIN = 4;

  private final LeaderContext context;

  /** The successive probes that a node has not answered while it followed the control log. */
  private final Multiset<Integer> unansweredProbeNodeIds = HashMultiset.create();

  private final Map<Integer, Long> connectedNanosByNode = new HashMap<>();
  private final Set<Integer> unconfirmedNodeIds = new HashSet<>();
  private Runnable onConfirmed = () -> {};
  private long nextProbeNanos;

  ControlQuorums(LeaderContext context) {
    this.context = context;
    nextProbeNanos = context.loop().nanoTime();
  }

  /** Probes for as long as a cutover may follow, so that a dry run has the results too. */
  void probeNodesIfDue() {
    Epoch epoch = context.getEpoch();
    if (!epoch.replicating()
        || !Transitions.isMigrating(epoch)
        || context.loop().nanoTime() - nextProbeNanos < 0) {
      return;
    }
    nextProbeNanos = context.loop().nanoTime() + RETRY_INTERVAL.toNanos();
    unansweredProbeNodeIds.retainAll(context.group().getStatus().healthyMembers());
    for (Site site : Site.values()) {
      for (int nodeId : listNodeIds(site)) {
        if (unconfirmedNodeIds.contains(nodeId) || !hasConnectedWithin(PROBE_INTERVAL, nodeId)) {
          unansweredProbeNodeIds.add(nodeId);
          context.directory().probeConnection(nodeId, () -> onConnected(nodeId));
        }
      }
    }
  }

  /**
   * Calls back once a majority at each site has accepted another connection. A later call replaces
   * the callback.
   */
  void confirmQuorums(Runnable callback) {
    onConfirmed = callback;
    for (Site site : Site.values()) {
      unconfirmedNodeIds.addAll(listNodeIds(site));
    }
    unconfirmedNodeIds.remove(context.group().getLeaderId());
    nextProbeNanos = context.loop().nanoTime();
    probeNodesIfDue();
  }

  private void onConnected(int nodeId) {
    connectedNanosByNode.put(nodeId, context.loop().nanoTime());
    unansweredProbeNodeIds.setCount(nodeId, 0);
    if (unconfirmedNodeIds.remove(nodeId) && Stream.of(Site.values()).allMatch(this::isConfirmed)) {
      unconfirmedNodeIds.clear();
      onConfirmed.run();
    }
  }

  private boolean isConfirmed(Site site) {
    List<Integer> nodeIds = listNodeIds(site);
    return 2 * nodeIds.stream().filter(unconfirmedNodeIds::contains).count() < nodeIds.size();
  }

  boolean hasQuorum(Site site) {
    return 2 * listProblems(site).size() < listNodeIds(site).size();
  }

  /**
   * A cutover needs both quorums, so that its rollback can be decided. A rollback needs only the
   * voters.
   */
  Gate createGate() {
    String name = "control-quorum";
    for (Site site : Site.values()) {
      if (!hasQuorum(site)) {
        return new Gate(
            name,
            false,
            "site "
                + site
                + " has no control quorum: "
                + (listNodeIds(site).isEmpty()
                    ? "add a control node there, with 'node add --role control'"
                    : String.join("; ", listProblems(site))));
      }
    }
    return new Gate(name, true, "both sites have a control quorum that accepts new connections");
  }

  private List<String> listProblems(Site site) {
    GroupStatus group = context.group().getStatus();
    List<String> problems = new ArrayList<>();
    for (int nodeId : listNodeIds(site)) {
      if (nodeId != group.leaderId() && !group.healthyMembers().contains(nodeId)) {
        problems.add("node " + nodeId + " is down or behind the control log");
      } else if (!hasConnectedWithin(PROBE_AGE_MAX, nodeId)) {
        problems.add(
            "node "
                + nodeId
                + (unansweredProbeNodeIds.count(nodeId) >= FAILED_PROBE_COUNT_MIN
                    ? " has accepted no new connection (check its certificate and firewall)"
                    : " has a connection probe pending"));
      }
    }
    return problems;
  }

  private boolean hasConnectedWithin(Duration age, int nodeId) {
    Long connectedNanos = connectedNanosByNode.get(nodeId);
    return nodeId == context.group().getLeaderId()
        || (connectedNanos != null && context.loop().nanoTime() - connectedNanos < age.toNanos());
  }

  private List<Integer> listNodeIds(Site site) {
    return context.state().getMembership().getServingNodeIds(NodeInfo.Role.CONTROL, site);
  }
}
