package io.twoshape.raft.consensus;

import io.twoshape.raft.Membership;
import io.twoshape.raft.log.Configuration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one step from the current configuration toward a goal. Voters are added before any is
 * removed, and each step keeps a healthy majority. The reasoning is in
 * journal/membership-changes.md.
 *
 * @param holdsCurrent whether a member has synced the entry of {@code current}
 */
record ReconfigurationPlanner(
    MembershipGoal goal, Configuration current, IntPredicate isHealthy, IntPredicate holdsCurrent) {
  /** Returns the next change, or null if none is possible now. It never removes the leader. */
  @Nullable Configuration planNextChange(int leaderId) {
    if (current.isJoint()) {
      return leaveJointConfiguration(leaderId);
    }
    if (current.isSwapping()) {
      return continueSwap();
    }
    List<Integer> voters = current.getVoters();
    int changingId = current.changingVoterId();
    if (changingId != 0) {
      // Health outlasts a failure by an election timeout, which is enough to promote a whole site
      // that is already gone, and so to lose the quorum.
      if (isHealthy.test(changingId) && !holdsCurrent.test(changingId)) {
        return null;
      }
      return createConfiguration(canPromote(changingId) ? addVoter(changingId) : voters, 0);
    }
    if (!Set.copyOf(current.membership().learners()).equals(Set.copyOf(goal.listLearners(voters)))
        || current.joiningLearnerIds().stream().anyMatch(holdsCurrent::test)) {
      return createConfiguration(voters, 0);
    }
    if (isSwapRequested()) {
      return canStartSwap() ? createConfiguration(voters, 0, goal.target().voters()) : null;
    }
    Stream<Configuration> changes =
        voters.containsAll(goal.target().voters())
            ? voters.stream()
                .filter(id -> id != leaderId && canRemove(id))
                .sorted(Comparator.comparing(isHealthy::test))
                .map(id -> createConfiguration(removeVoter(id), id))
            : goal.target().voters().stream()
                .filter(this::canPromote)
                .sorted(Comparator.comparing(isHealthy.negate()::test))
                .map(id -> createConfiguration(voters, id));
    return changes.findFirst().orElse(null);
  }

  /**
   * Single changes between disjoint sets pass through configurations that one failure in each set
   * stops. A joint configuration tolerates a minority of each.
   */
  private boolean isSwapRequested() {
    return Collections.disjoint(current.getVoters(), goal.target().voters())
        && current.getVoters().stream().anyMatch(goal.target().learners()::contains);
  }

  private boolean canStartSwap() {
    return isSwapRequested()
        && canSwapRoles()
        && current.membership().learners().containsAll(goal.target().voters())
        && Collections.disjoint(current.joiningLearnerIds(), goal.target().voters());
  }

  /** Lets the announced voters vote once they hold the announcement, or else ends the swap. */
  private @Nullable Configuration continueSwap() {
    List<Integer> announcedIds = current.swappedVoterIds();
    if (!canStartSwap() || !announcedIds.equals(goal.target().voters())) {
      return createConfiguration(current.getVoters(), 0);
    }
    return announcedIds.stream().filter(isHealthy::test).allMatch(holdsCurrent::test)
        ? createConfiguration(current.getPossibleVoters(), 0, announcedIds)
        : null;
  }

  /** Keeps the leader's set, unless leadership is about to pass to the other one. */
  private @Nullable Configuration leaveJointConfiguration(int leaderId) {
    List<List<Integer>> sets = current.listVoterSets();
    int ownIndex = sets.getFirst().contains(leaderId) ? 0 : 1;
    List<Integer> ownIds = sets.get(ownIndex);
    List<Integer> otherIds = sets.get(1 - ownIndex);
    boolean transferDue =
        otherIds.containsAll(goal.target().voters())
            && Quorum.hasMajority(goal.target().voters(), isHealthy);
    return transferDue || !Quorum.hasMajority(ownIds, isHealthy)
        ? null
        : createConfiguration(ownIds, 0, otherIds);
  }

  private boolean canRemove(int voterId) {
    return !goal.target().voters().contains(voterId)
        && (goal.target().learners().contains(voterId) || canVoterLeave())
        && Quorum.hasMajority(removeVoter(voterId), isHealthy);
  }

  /**
   * A node that leaves the group can return on an old disk that names it a voter. So it leaves only
   * once more than a majority of the target holds the change: then one of its former peers still
   * reports the change after any minority has lost its disks.
   */
  private boolean canVoterLeave() {
    List<Integer> voters = goal.target().voters();
    return voters.stream().filter(holdsCurrent::test).count()
        >= Math.min(voters.size(), voters.size() / 2 + 2);
  }

  private boolean canPromote(int nodeId) {
    return goal.target().voters().contains(nodeId)
        && !current.getVoters().contains(nodeId)
        && !current.joiningLearnerIds().contains(nodeId)
        && (isHealthy.test(nodeId) || canSwapRoles())
        && Quorum.hasMajority(addVoter(nodeId), isHealthy);
  }

  /**
   * When voters and learners swap roles, a failed minority of the new voters is promoted too.
   * Waiting for it would block the swap, and omitting it would leave a smaller group.
   */
  private boolean canSwapRoles() {
    return current.getVoters().stream().anyMatch(goal.target().learners()::contains)
        && Quorum.hasMajority(goal.target().voters(), isHealthy);
  }

  private List<Integer> addVoter(int nodeId) {
    return Stream.concat(current.getVoters().stream(), Stream.of(nodeId)).toList();
  }

  private List<Integer> removeVoter(int nodeId) {
    return current.getVoters().stream().filter(voterId -> voterId != nodeId).toList();
  }

  private Configuration createConfiguration(List<Integer> voters, int changingVoterId) {
    return createConfiguration(voters, changingVoterId, List.of());
  }

  private Configuration createConfiguration(
      List<Integer> voters, int changingVoterId, List<Integer> swappedVoterIds) {
    List<Integer> learners = goal.listLearners(voters);
    return new Configuration(
        new Membership(voters, learners),
        changingVoterId,
        goal.version(),
        learners.stream().filter(this::isJoining).toList(),
        swappedVoterIds,
        current.timelines());
  }

  private boolean isJoining(int learnerId) {
    return !current.membership().contains(learnerId)
        || (current.joiningLearnerIds().contains(learnerId) && !holdsCurrent.test(learnerId));
  }
}
