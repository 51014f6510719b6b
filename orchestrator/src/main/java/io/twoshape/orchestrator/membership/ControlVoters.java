package io.twoshape.orchestrator.membership;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.raft.GroupStatus;
import io.twoshape.raft.Membership;
import io.twoshape.raft.RaftGroup;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Keeps the control group's voters at the primary site, and its other nodes as learners. */
public final class ControlVoters {
  private final ControlState state;
  private final RaftGroup group;

  public ControlVoters(ControlState state, RaftGroup group) {
    this.state = state;
    this.group = group;
    // A target left from an earlier term of this node may name the other site.
    group.clearTargetMembership();
  }

  /**
   * Starts the membership change that is due, if any. The caller keeps it outside a write pause.
   */
  public void moveVoters() {
    // Without a target, the status reports only a change that has begun.
    group.clearTargetMembership();
    GroupStatus status = group.getStatus();
    computeTarget(status)
        .or(() -> computeLearnerChange(status))
        .ifPresent(target -> group.setTargetMembership(target, NodeInfo.NO_NODE));
  }

  /** Returns whether the control log depends on no node of the other site. */
  public boolean areVotersAtSite() {
    return !group.isSwappingVoters() && listRemoteVoters(group.getStatus()).isEmpty();
  }

  /** Returns whether no voter has followed the primary, and no membership change is running. */
  public boolean areVotersAtStandby() {
    GroupStatus status = group.getStatus();
    return !isMoving()
        && !group.isSwappingVoters()
        && listRemoteVoters(status).equals(status.membership().voters());
  }

  /** Returns whether every voter is at that site, and no membership change is running or due. */
  public boolean areVotersSettled() {
    GroupStatus status = group.getStatus();
    List<Integer> voters = status.membership().voters();
    return !status.changingMembership()
        && listCandidates().containsAll(voters)
        && computeTarget(status).map(target -> voters.containsAll(target.voters())).orElse(true);
  }

  /** Returns whether the voters are changing sites, or can start to. */
  public boolean isSiteChangeDue() {
    return group.isSwappingVoters()
        || (!areVotersAtSite() && computeTarget(group.getStatus()).isPresent());
  }

  public String describeMove() {
    GroupStatus status = group.getStatus();
    List<Integer> failedIds =
        listCandidates().stream().filter(id -> !isHealthy(status, id)).toList();
    return "they are nodes "
        + status.membership().voters()
        + (failedIds.isEmpty() ? "" : "; start or remove nodes " + failedIds);
  }

  public boolean isMoving() {
    return group.getStatus().changingMembership();
  }

  /** Returns empty while the site has no healthy majority. */
  private Optional<Membership> computeTarget(GroupStatus status) {
    List<Integer> candidates = listCandidates();
    List<Integer> currentVoters = status.membership().voters();
    if (2 * candidates.stream().filter(id -> isHealthy(status, id)).count() <= candidates.size()) {
      return Optional.empty();
    }
    // A failed candidate stays a learner, unless the group would then have fewer voters than
    // before.
    Predicate<Integer> isPreferred = id -> isHealthy(status, id) || currentVoters.contains(id);
    List<Integer> remoteVoters = listRemoteVoters(status);
    int previousCount = (remoteVoters.isEmpty() ? currentVoters : remoteVoters).size();
    List<Integer> voters =
        candidates.stream()
            // A replacement waits for a node that has never started, but a change of site does not.
            .filter(
                isPreferred.or(
                    id ->
                        remoteVoters.isEmpty()
                            || (status.membership().contains(id)
                                && !group.getJoiningLearnerIds().contains(id))))
            .sorted(Comparator.comparing(isPreferred.negate()::test))
            .limit(Math.max(previousCount, candidates.stream().filter(isPreferred).count()))
            .sorted()
            .toList();
    return Optional.of(new Membership(voters, listLearners(voters, currentVoters)));
  }

  /** A node is healthy only as a member, so a site's majority may depend on adding a learner. */
  private Optional<Membership> computeLearnerChange(GroupStatus status) {
    List<Integer> voters = status.membership().voters();
    List<Integer> learners = listLearners(voters, voters);
    return status.changingMembership()
            || Set.copyOf(learners).equals(Set.copyOf(status.membership().learners()))
        ? Optional.empty()
        : Optional.of(new Membership(voters, learners));
  }

  private List<Integer> listLearners(List<Integer> targetVoters, List<Integer> currentVoters) {
    return state.getMembership().nodes().stream()
        .filter(node -> node.role() == NodeInfo.Role.CONTROL)
        .map(NodeInfo::id)
        .filter(id -> !targetVoters.contains(id) && !mustLeave(id, currentVoters))
        .toList();
  }

  private static boolean isHealthy(GroupStatus status, int nodeId) {
    return nodeId == status.leaderId() || status.healthyMembers().contains(nodeId);
  }

  private List<Integer> listRemoteVoters(GroupStatus status) {
    return status.membership().voters().stream()
        .filter(
            id ->
                state
                    .getMembership()
                    .findNode(id)
                    .filter(node -> node.site() == state.getEpoch().primarySite())
                    .isEmpty())
        .toList();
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
    return state
        .getMembership()
        .getServingNodeIds(NodeInfo.Role.CONTROL, state.getEpoch().primarySite());
  }
}
