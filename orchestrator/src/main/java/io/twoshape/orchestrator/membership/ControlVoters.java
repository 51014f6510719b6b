package io.twoshape.orchestrator.membership;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.raft.GroupStatus;
import io.twoshape.raft.Membership;
import io.twoshape.raft.RaftGroup;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps the control group's voters at {@link ControlState#getVoterSite}, and its other nodes as
 * learners.
 */
public final class ControlVoters {
  private final ControlState state;
  private final RaftGroup group;
  private Membership target;

  public ControlVoters(ControlState state, RaftGroup group) {
    this.state = state;
    this.group = group;
    // A target left from an earlier term of this node may name the other site.
    target = group.getStatus().membership();
    group.setTargetMembership(target, NodeInfo.NO_NODE);
  }

  /**
   * Starts the membership change that is due, if any. The caller keeps it outside a write pause.
   */
  public void moveVoters() {
    Membership next = computeTarget(group.getStatus());
    if (!next.equals(target)) {
      target = next;
      group.setTargetMembership(next, NodeInfo.NO_NODE);
    }
  }

  /** Returns whether every voter is at that site, and no membership change is running or due. */
  public boolean areVotersSettled() {
    GroupStatus status = group.getStatus();
    List<Integer> voters = status.membership().voters();
    return !status.changingMembership()
        && listCandidates().containsAll(voters)
        && voters.containsAll(computeTarget(status).voters());
  }

  public boolean isMoving() {
    return group.getStatus().changingMembership();
  }

  private Membership computeTarget(GroupStatus status) {
    List<Integer> candidates = listCandidates();
    List<Integer> currentVoters = status.membership().voters();
    Predicate<Integer> isHealthy =
        id -> id == status.leaderId() || status.healthyMembers().contains(id);
    if (2 * candidates.stream().filter(isHealthy).count() <= candidates.size()) {
      return status.membership();
    }
    // A failed candidate stays a learner, unless the group would then have fewer voters than now.
    Predicate<Integer> isPreferred = isHealthy.or(currentVoters::contains);
    List<Integer> voters =
        candidates.stream()
            .sorted(Comparator.comparing(isPreferred.negate()::test))
            .limit(Math.max(currentVoters.size(), candidates.stream().filter(isPreferred).count()))
            .sorted()
            .toList();
    List<Integer> learners =
        state.getMembership().nodes().stream()
            .filter(node -> node.role() == NodeInfo.Role.CONTROL)
            .map(NodeInfo::id)
            .filter(id -> !voters.contains(id) && !mustLeave(id, currentVoters))
            .toList();
    return new Membership(voters, learners);
  }

  /**
   * A drained voter first leaves the group, under the stricter rules for that. It then returns as a
   * learner, so that the leader knows whether it runs.
   */
  private boolean mustLeave(int nodeId, List<Integer> currentVoters) {
    return state.getMembership().removedNodeIds().contains(nodeId)
        || (state.getMembership().drainingNodeIds().contains(nodeId)
            && currentVoters.contains(nodeId));
  }

  private List<Integer> listCandidates() {
    return state.getMembership().getServingNodeIds(NodeInfo.Role.CONTROL, state.getVoterSite());
  }
}
