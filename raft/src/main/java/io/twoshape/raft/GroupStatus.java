package io.twoshape.raft;

import java.util.List;

/**
 * One replica's view of its group.
 *
 * @param membership the committed membership
 * @param changingMembership whether a membership entry is uncommitted or the target is not reached
 * @param healthyMembers on the leader, the members that are recovered, caught up and answering
 * @param awaitedMembers while {@code recovering}, the members whose answer is missing
 * @param lost see {@link RaftGroup#isGroupLost}
 */
public record GroupStatus(
    int groupId,
    long term,
    int leaderId,
    long commitIndex,
    long appliedIndex,
    Membership membership,
    boolean changingMembership,
    List<Integer> healthyMembers,
    boolean recovering,
    List<Integer> awaitedMembers,
    boolean lost) {
  /** Returns a clause with the nodes that a recovering replica waits for and the remedy, or "". */
  public String describeAwaitedMembers() {
    return awaitedMembers.isEmpty()
        ? ""
        : ", and needs nodes %s to confirm that its disk is not old; start them, or run 'node trust-disk' for this node if its disk is not an old copy"
            .formatted(awaitedMembers);
  }
}
