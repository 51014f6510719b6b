package io.twoshape.raft.consensus;

import io.twoshape.raft.Membership;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The membership and leader that the owner requests. */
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

  /** Returns the voters that should lead instead of {@code leaderId}, best first. */
  List<Integer> listSuccessors(List<Integer> voters, int leaderId) {
    boolean leaving = !target.voters().contains(leaderId) && voters.containsAll(target.voters());
    return Stream.concat(
            Stream.of(preferredLeaderId), leaving ? target.voters().stream() : Stream.empty())
        .filter(voters::contains)
        .toList();
  }

  /** Returns the members of the target that are not among {@code voters}. */
  List<Integer> listLearners(List<Integer> voters) {
    return Stream.concat(target.voters().stream(), target.learners().stream())
        .filter(id -> !voters.contains(id))
        .distinct()
        .toList();
  }
}
