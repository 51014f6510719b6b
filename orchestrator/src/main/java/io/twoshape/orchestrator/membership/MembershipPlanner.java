package io.twoshape.orchestrator.membership;

import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.ClusterManager;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.runtime.NodeDirectory;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.raft.Membership;
import io.twoshape.raft.RaftGroup;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Derives the next membership from finished removals, new addresses and the driver's placement. */
public final class MembershipPlanner {
  /** A new membership, and its entry in the history. */
  public record Update(ClusterMembership membership, String description) {}

  private final ControlState state;
  private final RaftGroup controlGroup;
  private final NodeDirectory directory;
  private final DatabaseDriver driver;

  public MembershipPlanner(
      ControlState state, RaftGroup controlGroup, NodeDirectory directory, DatabaseDriver driver) {
    this.state = state;
    this.controlGroup = controlGroup;
    this.directory = directory;
    this.driver = driver;
  }

  public Optional<Update> planUpdate() {
    Optional<ClusterMembership> lost =
        driver.getClusterManager().flatMap(ClusterManager::findLostMembership);
    if (lost.isPresent()) {
      return lost.map(this::adoptMembership);
    }

    ClusterMembership current = state.getMembership();
    long versionMin = Promotions.computeFirstNumber(state.getEpoch().promotions().getLastId());
    if (current.version() < versionMin
        && driver.getClusterManager().map(ClusterManager::isMembershipCurrent).orElse(true)) {
      // The lost site's control nodes may return, and publish maps of their own.
      return Optional.of(
          new Update(current.withVersion(versionMin), "supersede the lost site's membership"));
    }
    List<Integer> departedIds =
        current.drainingNodeIds().stream()
            .filter(id -> current.removedNodeIds().contains(id) && countRemainingReplicas(id) == 0)
            .sorted()
            .toList();
    List<NodeInfo> nodes =
        current.nodes().stream()
            .filter(node -> !departedIds.contains(node.id()))
            .map(directory::applyConfiguredAddress)
            .toList();
    Optional<ClusterManager.PlacementChange> change =
        driver.getClusterManager().flatMap(manager -> manager.planPlacement(state.getEpoch()));
    String description;
    if (!Set.copyOf(current.nodes()).containsAll(nodes)) {
      description = "change the addresses of nodes";
    } else if (!departedIds.isEmpty()) {
      description = "remove nodes " + departedIds;
    } else if (change.isPresent()) {
      description = change.get().description();
    } else {
      return Optional.empty();
    }
    ClusterMembership next =
        current
            .createNextVersion(
                nodes,
                change.map(ClusterManager.PlacementChange::placement).orElse(current.placement()))
            .withDrains(
                current.drainingNodeIds().stream().filter(id -> !departedIds.contains(id)).toList(),
                current.removedNodeIds());
    return Optional.of(new Update(next, description));
  }

  /** Nodes that {@code later} lacks are drained, which unlike a removal can be undone. */
  private Update adoptMembership(ClusterMembership later) {
    ClusterMembership current = state.getMembership();
    List<NodeInfo> leaving =
        current.nodes().stream().filter(node -> later.findNode(node.id()).isEmpty()).toList();
    List<Integer> drainingIds =
        Stream.concat(current.drainingNodeIds().stream(), leaving.stream().map(NodeInfo::id))
            .distinct()
            .toList();
    List<NodeInfo> nodes =
        Stream.concat(later.nodes().stream(), leaving.stream())
            .map(directory::applyConfiguredAddress)
            .toList();
    return new Update(
        later
            .createNextVersion(nodes, later.placement())
            .withDrains(drainingIds, current.removedNodeIds()),
        "continue from the primary shards' membership after a restore of the control log");
  }

  /** Returns how many groups may still include the node. */
  public long countRemainingReplicas(int nodeId) {
    NodeInfo node = state.getMembership().findNode(nodeId).orElse(null);
    if (node == null) {
      return 0;
    }
    if (node.role() == NodeInfo.Role.CONTROL) {
      Membership members = controlGroup.getStatus().membership();
      boolean removed = state.getMembership().removedNodeIds().contains(nodeId);
      return (removed ? members.contains(nodeId) : members.voters().contains(nodeId)) ? 1 : 0;
    }
    return driver.getClusterManager().orElseThrow().countRemainingShards(node);
  }
}
