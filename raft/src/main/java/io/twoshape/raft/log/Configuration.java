package io.twoshape.raft.log;

import io.twoshape.raft.Membership;
import java.util.List;
import java.util.stream.Stream;

/**
 * A membership as the log holds it. It takes effect when appended, and differs from its predecessor
 * by at most one voter.
 *
 * @param changingVoterId the voter that this change removes or the next one adds, or 0. The next
 *     change clears it, so a restarted replica knows without a commit index who may be in a quorum.
 * @param targetVersion the version of the target that this change works toward
 * @param joiningLearnerIds the learners that have never caught up, and so may have an empty log
 */
public record Configuration(
    Membership membership,
    int changingVoterId,
    long targetVersion,
    List<Integer> joiningLearnerIds) {
  public static final Configuration EMPTY =
      new Configuration(new Membership(List.of(), List.of()), 0, 0, List.of());

  /**
   * Returns the nodes that the group still depends on. A voter that is being removed counts as a
   * learner.
   */
  public Membership getRequiredMembers() {
    return changingVoterId == 0 || membership.contains(changingVoterId)
        ? membership
        : new Membership(
            getVoters(),
            Stream.concat(membership.learners().stream(), Stream.of(changingVoterId)).toList());
  }

  public List<Integer> getVoters() {
    return membership.voters();
  }

  /** Returns the nodes that may be voters before or after this change. */
  public List<Integer> getPossibleVoters() {
    return changingVoterId == 0
        ? getVoters()
        : Stream.concat(getVoters().stream(), Stream.of(changingVoterId)).toList();
  }
}
