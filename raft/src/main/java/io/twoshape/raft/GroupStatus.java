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
    boolean lost) {}
