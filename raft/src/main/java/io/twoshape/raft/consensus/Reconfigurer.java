package io.twoshape.raft.consensus;

import io.twoshape.raft.log.Configuration;
import io.twoshape.raft.log.GroupLog;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves a leader's group toward its goal, by membership changes and leadership transfers. */
final class Reconfigurer {
  /**
   * A group that comes from a node with a backlog may have caused it. For this long, about a
   * minute, it does not move on because of another.
   */
  private static final int PINNED_TICKS = 3000;

  /** After this long without a backlog, about 5 s, the group is not its cause. */
  private static final int UNPIN_TICKS = 250;

  private final Replica replica;
  private final Leader leader;
  private final NodeContext node;
  private final GroupLog log;
  private @Nullable LeaderTransfer transfer;
  private int pinnedTicks;
  private int ticksSinceBacklog;

  Reconfigurer(Replica replica, Leader leader) {
    this.replica = replica;
    this.leader = leader;
    node = replica.node;
    log = replica.log;
    pinnedTicks = replica.elections.followsBacklog() ? PINNED_TICKS : 0;
  }

  void onTick() {
    if (pinnedTicks > 0) {
      ticksSinceBacklog = node.responsiveness.isBacklogged() ? 0 : ticksSinceBacklog + 1;
      pinnedTicks = ticksSinceBacklog < UNPIN_TICKS ? pinnedTicks - 1 : 0;
    }
    List<Integer> voters = log.getLastConfiguration().getVoters();
    if (transfer != null) {
      abortTransferIfDue(transfer);
    } else if (!leader.isHealthy(node.nodeId)
        || (!voters.contains(node.nodeId) && leader.isSettled())) {
      startTransfer(
          voters.stream().sorted(Comparator.comparing(replica.elections::isDegraded)).toList(),
          node.timing.electionTicks());
    } else if (leader.isSettled() && !transferIfSlow(voters)) {
      pursueGoal();
    }
  }

  void transferLeadership(int successorId) {
    if (transfer == null
        && leader.isSettled()
        && log.getLastConfiguration().getVoters().contains(successorId)) {
      startTransfer(List.of(successorId), node.timing.electionTicks());
    }
  }

  /** Holds {@code command} and returns true if a transfer is running. */
  boolean tryHoldCommand(byte[] command) {
    return transfer != null && transfer.heldCommands.add(command);
  }

  /**
   * Steps down once every appended proposal is committed, so none has an unknown outcome. An
   * unhealthy leader does not wait: the commit may need its own fsync or a snapshot from it.
   */
  void completeTransfer() {
    if (transfer != null
        && replica.hasRole(leader)
        && transfer.successor.getMatchIndex() == log.getLastIndex()
        && (replica.applier.getCommitIndex() == log.getLastIndex()
            || !leader.isHealthy(node.nodeId))) {
      boolean behind = node.responsiveness.isBehind();
      if (behind) {
        node.responsiveness.onGroupGivenUp();
      }
      node.send(
          transfer.successorId,
          new RaftMessage.TimeoutNow(replica.groupId, replica.getTerm(), behind));
      replica.transitionToFollower(replica.getTerm(), transfer.successorId);
    }
  }

  private boolean transferIfSlow(List<Integer> voters) {
    ResponsivenessMonitor monitor = node.responsiveness;
    boolean started =
        monitor.isTransferDue(replica.isHot() || pinnedTicks > 0)
            && startTransfer(
                voters.stream()
                    .filter(id -> monitor.getPeerResponsiveness(id) == Responsiveness.PROMPT)
                    .toList(),
                node.timing.electionTicks());
    if (started) {
      monitor.onTransferStarted();
    }
    return started;
  }

  private boolean isLessResponsive(int nodeId) {
    return replica.elections.isDegraded(nodeId) && !replica.elections.isDegraded(node.nodeId);
  }

  private void pursueGoal() {
    Configuration current = log.getLastConfiguration();
    MembershipGoal goal =
        replica
            .getGoal()
            .filter(own -> own.version() >= current.targetVersion())
            .orElseGet(() -> new MembershipGoal(current.targetVersion(), current.membership(), 0));
    boolean rebalancing = goal.target().voters().contains(node.nodeId);
    List<Integer> successorIds =
        goal.listSuccessors(current.getVoters(), node.nodeId).stream()
            .filter(id -> !rebalancing || !isLessResponsive(id))
            .filter(id -> id == node.nodeId || !leader.getFollower(id).isFetching())
            .toList();
    int stableTicks =
        rebalancing ? node.timing.getRebalanceTicks(replica.groupId) : node.timing.electionTicks();
    if (startTransfer(successorIds, stableTicks)) {
      return;
    }
    Configuration next =
        new ReconfigurationPlanner(
                goal,
                current,
                leader::isHealthy,
                id -> !log.hasConfigurationAfter(leader.getMatchIndex(id)))
            .planNextChange(node.nodeId);
    if (next != null && !removesFetchSource(current, next)) {
      leader.appendConfiguration(next);
    }
  }

  /** A leaving voter may hold the last copy of the entries that its replacement still fetches. */
  private boolean removesFetchSource(Configuration current, Configuration next) {
    return current.getVoters().stream()
            .anyMatch(id -> !next.getVoters().contains(id) && leader.isHealthy(id))
        && next.getVoters().stream().anyMatch(id -> leader.isHealthy(id) && isFetching(id));
  }

  private boolean isFetching(int nodeId) {
    return nodeId == node.nodeId
        ? log.getRetained().needsFetch()
        : leader.getFollower(nodeId).isFetching();
  }

  private boolean startTransfer(List<Integer> successorIds, int stableTicks) {
    for (int successorId : successorIds) {
      if (successorId != node.nodeId
          && leader.getFollower(successorId).health.isStable(stableTicks)) {
        transfer = new LeaderTransfer(successorId, leader.getFollower(successorId), node.timing);
        completeTransfer();
        return true;
      }
    }
    return false;
  }

  private void abortTransferIfDue(LeaderTransfer running) {
    if (running.checkTimeout()) {
      transfer = null;
      running.successor.health.resetStability();
      running.heldCommands.forEach(leader::propose);
    }
  }
}
