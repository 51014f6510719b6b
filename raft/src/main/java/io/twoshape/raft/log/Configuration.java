package io.twoshape.raft.log;

import io.twoshape.core.codec.Since;
import io.twoshape.raft.Membership;
import java.util.List;
import java.util.stream.Stream;

/**
 * A membership as the log holds it. It takes effect when appended, and differs from its predecessor
 * by at most one voter, unless a swap replaces all voters by joint consensus.
 *
 * @param changingVoterId the voter that this change removes or the next one adds, or 0. The next
 *     change clears it, so a restarted replica knows without a commit index who may be in a quorum.
 * @param targetVersion the version of the target that this change works toward
 * @param joiningLearnerIds the learners that have never caught up, and so may have an empty log
 * @param swappedVoterIds the second set of voters in the three entries of a swap, and otherwise
 *     empty: the new voters before they vote, the new voters while both sets vote, and the old
 *     voters once they no longer vote
 */
public record Configuration(
    Membership membership,
    int changingVoterId,
    long targetVersion,
    List<Integer> joiningLearnerIds,
    @Since(3) List<Integer> swappedVoterIds,
    @Since(3) LogTimelines timelines) {
  public static final Configuration EMPTY =
      new Configuration(
          new Membership(List.of(), List.of()), 0, 0, List.of(), List.of(), LogTimelines.NONE);

  public Configuration withTimelines(LogTimelines newTimelines) {
    return new Configuration(
        membership,
        changingVoterId,
        targetVersion,
        joiningLearnerIds,
        swappedVoterIds,
        newTimelines);
  }

  /**
   * Returns the nodes that the group still depends on. A voter that is being removed counts as a
   * learner.
   */
  public Membership getRequiredMembers() {
    List<Integer> leavingIds =
        getPossibleVoters().stream().filter(id -> !membership.contains(id)).toList();
    return leavingIds.isEmpty()
        ? membership
        : new Membership(
            getVoters(),
            Stream.concat(membership.learners().stream(), leavingIds.stream()).toList());
  }

  public List<Integer> getVoters() {
    return membership.voters();
  }

  /** Returns the nodes that may be voters before or after this change. */
  public List<Integer> getPossibleVoters() {
    if (isSwapping()) {
      return Stream.concat(getVoters().stream(), swappedVoterIds.stream()).distinct().toList();
    }
    return changingVoterId == 0
        ? getVoters()
        : Stream.concat(getVoters().stream(), Stream.of(changingVoterId)).toList();
  }

  public boolean isSwapping() {
    return !swappedVoterIds.isEmpty();
  }

  /** Returns whether a quorum needs a majority of the old and of the new voters. */
  public boolean isJoint() {
    return isSwapping() && getVoters().containsAll(swappedVoterIds);
  }

  /** Returns the sets of which a quorum needs a majority each. */
  public List<List<Integer>> listVoterSets() {
    return isJoint()
        ? List.of(
            getVoters().stream().filter(id -> !swappedVoterIds.contains(id)).toList(),
            swappedVoterIds)
        : List.of(getVoters());
  }
}
