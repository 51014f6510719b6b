package io.twoshape.raft.consensus;

import io.twoshape.raft.Membership;
import io.twoshape.raft.log.Configuration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The membership and leader that the owner wants, and the single steps toward them. */
record MembershipGoal(long version, Membership target, int preferredLeaderId) {
  MembershipGoal {
    if (target.voters().isEmpty()) {
      throw new IllegalArgumentException("target membership has no voter: " + target);
    }
  }

  boolean isReachedBy(Membership current) {
    return Set.copyOf(current.voters()).equals(Set.copyOf(target.voters()))
        && Set.copyOf(current.learners()).equals(Set.copyOf(listLearners(current.voters())));
  }

  /**
   * Returns the next change, or null if none is possible now. Voters are added before any is
   * removed, the leader is never removed, and each step keeps a healthy majority.
   *
   * @param holdsCurrent whether a member has synced the entry of {@code current}
   */
  @Nullable Configuration planNextChange(
      Configuration current, int leaderId, IntPredicate isHealthy, IntPredicate holdsCurrent) {
    List<Integer> voters = current.getVoters();
    int changingId = current.changingVoterId();
    if (changingId != 0) {
      return createConfiguration(
          canPromote(voters, changingId, isHealthy) ? addVoter(voters, changingId) : voters, 0);
    }
    if (!Set.copyOf(current.membership().learners()).equals(Set.copyOf(listLearners(voters)))) {
      return createConfiguration(voters, 0);
    }
    Stream<Configuration> changes =
        voters.containsAll(target.voters())
            ? voters.stream()
                .filter(id -> id != leaderId && canRemove(id, holdsCurrent))
                .sorted(Comparator.comparing(isHealthy::test))
                .map(id -> createConfiguration(removeVoter(voters, id), id))
                .filter(next -> Quorum.hasMajority(next.getVoters(), isHealthy))
            : target.voters().stream()
                .filter(id -> canPromote(voters, id, isHealthy))
                .sorted(Comparator.comparing(isHealthy.negate()::test))
                .map(id -> createConfiguration(voters, id));
    return changes.findFirst().orElse(null);
  }

  /** Returns the voters that should lead instead of {@code leaderId}, best first. */
  List<Integer> listSuccessors(List<Integer> voters, int leaderId) {
    boolean leaving = !target.voters().contains(leaderId) && voters.containsAll(target.voters());
    return Stream.concat(
            Stream.of(preferredLeaderId), leaving ? target.voters().stream() : Stream.empty())
        .filter(voters::contains)
        .toList();
  }

  /**
   * A node that leaves the group can return on an old disk that names it a voter. So it leaves only
   * once more than a majority of the target holds the change: then one of its former peers still
   * reports the change after any minority has lost its disks (journal/membership-changes.md).
   */
  private boolean canRemove(int voterId, IntPredicate holdsCurrent) {
    if (target.contains(voterId)) {
      return !target.voters().contains(voterId);
    }
    int voterCount = target.voters().size();
    return target.voters().stream().filter(holdsCurrent::test).count()
        >= Math.min(voterCount, voterCount / 2 + 2);
  }

  private boolean canPromote(List<Integer> voters, int nodeId, IntPredicate isHealthy) {
    return target.voters().contains(nodeId)
        && !voters.contains(nodeId)
        && (isHealthy.test(nodeId) || canSwapRoles(voters, isHealthy))
        && Quorum.hasMajority(addVoter(voters, nodeId), isHealthy);
  }

  /**
   * When voters and learners swap roles, a failed minority of the new voters is promoted too.
   * Waiting for it would block the swap, and omitting it would leave a smaller group.
   */
  private boolean canSwapRoles(List<Integer> voters, IntPredicate isHealthy) {
    return voters.stream().anyMatch(target.learners()::contains)
        && Quorum.hasMajority(target.voters(), isHealthy);
  }

  private static List<Integer> addVoter(List<Integer> voters, int nodeId) {
    return Stream.concat(voters.stream(), Stream.of(nodeId)).toList();
  }

  private static List<Integer> removeVoter(List<Integer> voters, int nodeId) {
    return voters.stream().filter(voterId -> voterId != nodeId).toList();
  }

  private Configuration createConfiguration(List<Integer> voters, int changingVoterId) {
    return new Configuration(
        new Membership(voters, listLearners(voters)), changingVoterId, version);
  }

  private List<Integer> listLearners(List<Integer> voters) {
    return Stream.concat(target.voters().stream(), target.learners().stream())
        .filter(id -> !voters.contains(id))
        .distinct()
        .toList();
  }
}
