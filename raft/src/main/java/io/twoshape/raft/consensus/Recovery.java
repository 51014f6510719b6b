package io.twoshape.raft.consensus;

import io.twoshape.raft.RecoveryGuard;
import io.twoshape.raft.consensus.RaftMessage.RecoveryQuery;
import io.twoshape.raft.consensus.RaftMessage.RecoveryReply;
import io.twoshape.raft.log.Configuration;
import io.twoshape.raft.log.GroupLog;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.raft.log.LogSummary;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores the promises that a replica may have forgotten, since its disk may be an old copy.
 *
 * <p>The replica is <em>admitted</em> to quorums once it has a term at least as high as any that it
 * acted in, and a <em>floor</em>: a log position that covers every entry that its acknowledgements
 * can have committed. It supports no candidate behind the floor. Both come from a barrier entry
 * that the leader committed without it, or from polling all other voters, unless a node objects:
 * see {@link RecoveryVetoes}. The reasoning is in journal/restart-recovery.md.
 *
 * <p>A replica whose disk matches the {@link io.twoshape.raft.log.BootRecord} has forgotten
 * nothing. It needs only a majority to confirm that the node has not run elsewhere since.
 */
final class Recovery {
  private final Replica replica;
  private final NodeContext node;
  private final GroupLog log;
  private final long nonce;
  private final boolean trustDisk;
  private final RecoveryVetoes vetoes;
  private final Set<Integer> contactIds = new TreeSet<>();
  private Map<Integer, RecoveryReply> replies = new TreeMap<>();
  private Map<Integer, RecoveryReply> previousReplies = Map.of();
  private final Map<Integer, Long> replyTicksByPeer = new TreeMap<>();
  private RecoveryGuard guard = RecoveryGuard.NONE;
  private long tickNumber;
  private long pollId;
  private long pollStartTick;
  private @Nullable LogPosition barrier;
  private @Nullable LogPosition floor;
  private boolean caughtUp;

  Recovery(Replica replica, NodeContext node, GroupLog log, boolean trustDisk) {
    this.replica = replica;
    this.node = node;
    this.log = log;
    nonce = node.loop.getRandom().nextLong(1, Long.MAX_VALUE);
    pollId = nonce;
    this.trustDisk = trustDisk;
    vetoes = new RecoveryVetoes(replica.groupId, node.timing);
  }

  void setGuard(RecoveryGuard guard) {
    this.guard = guard;
  }

  boolean allowsBarrier() {
    return guard.allowsBarrier();
  }

  long getNonce() {
    return nonce;
  }

  boolean isAdmitted() {
    return floor != null;
  }

  /**
   * Returns whether the durable log has reached the floor. Until then the replica counts as failed.
   */
  boolean isCaughtUp() {
    if (!caughtUp && supportsCandidate(log.getPosition(log.getDurableIndex()))) {
      caughtUp = true;
      node.bootRecord.onGroupRecovered(replica.groupId);
    }
    return caughtUp;
  }

  boolean supportsCandidate(LogPosition candidateLast) {
    return floor != null && !candidateLast.isBehind(floor);
  }

  List<Integer> getAwaitedMembers() {
    if (isAdmitted()) {
      return List.of();
    }
    LogSummary best = findBestLog();
    return Stream.concat(
            listRequiredPeers(best).stream().filter(peerId -> !hasEntries(peerId)),
            listSilentSuccessors(best).stream())
        .toList();
  }

  /** See {@link io.twoshape.raft.RaftGroup#listVetoingNodes}. */
  List<Integer> listVetoingNodes() {
    if (isAdmitted()) {
      return List.of();
    }
    LogSummary best = findBestLog();
    List<Integer> nodeIds = vetoes.listNodesWithLaterVoters(best);
    return nodeIds.isEmpty() && listRequiredPeers(best).isEmpty()
        ? vetoes.listNodesWithCommitAfter(summarizeOwnLog().position())
        : nodeIds;
  }

  boolean isGroupLost() {
    if (needsSnapshotOnEveryVoter()) {
      return true;
    }
    if (isCaughtUp()) {
      return false;
    }
    if (hasMissedBootstrap()) {
      return true;
    }
    Configuration best = findBestLog().configuration();
    IntPredicate isEmpty =
        voterId -> (voterId == node.nodeId || hasRecentReply(voterId)) && !hasEntries(voterId);
    return best.getVoters().isEmpty()
        ? replica
            .getGoal()
            .filter(goal -> Quorum.hasMajority(goal.target().voters(), isEmpty))
            .isPresent()
        : Quorum.hasMajorityOfAnySet(best, isEmpty);
  }

  /** See {@link io.twoshape.raft.RaftGroup#awaitsReplacedVoter}. */
  boolean awaitsReplacedVoter() {
    MembershipGoal goal = replica.getGoal().orElse(null);
    if (isCaughtUp()
        || goal == null
        || !replica.elections.isLeaderSilentFor(node.timing.getAbandonmentTicks())) {
      return false;
    }
    Configuration best = findBestLog().configuration();
    // An old disk may name voters that have long been replaced, which the goal's voters would know.
    return goal.version() >= best.targetVersion()
        && goal.target().voters().stream().allMatch(id -> id == node.nodeId || hasRecentReply(id))
        && best.getPossibleVoters().stream()
            .anyMatch(
                id ->
                    id != node.nodeId
                        && !goal.target().contains(id)
                        && tickNumber - replyTicksByPeer.getOrDefault(id, 0L)
                            >= node.timing.getAbandonmentTicks());
  }

  /** Polls also after admission: the floor may be an unsynced entry that no log holds any more. */
  void pollPeers() {
    tickNumber++;
    if (!isCaughtUp()) {
      contactIds.addAll(listRequiredPeers(findBestLog()));
      contactIds.addAll(listVetoNodeIds());
      contactIds.remove(node.nodeId);
      contactIds.forEach(this::sendQuery);
      if (trustDisk) {
        admitTrustedDisk();
      }
      evaluatePoll();
    }
  }

  /** Polls a peer that has sent a message: it may be a member that the local log does not name. */
  void addContact(int peerId) {
    if (!caughtUp && contactIds.add(peerId)) {
      sendQuery(peerId);
    }
  }

  void onQuery(int senderId, RecoveryQuery query) {
    node.send(
        senderId,
        new RecoveryReply(
            replica.groupId,
            query.pollId(),
            nonce,
            replica.getTerm(),
            summarizeOwnLog(),
            summarizeCommitted().position(),
            node.bootRecord.getPeerLineageId(senderId)));
  }

  void onReply(int senderId, RecoveryReply reply) {
    if (!caughtUp && reply.pollId() == pollId) {
      replyTicksByPeer.put(senderId, tickNumber);
      RecoveryReply filtered = filterReply(reply);
      replies.put(senderId, filtered);
      vetoes.onReply(senderId, filtered);
      evaluatePoll();
    }
  }

  /** An incarnation that began after this process holds no promise that the disk can lack. */
  void admitBootstrapMember() {
    recordAdmission(replica.getTerm(), LogPosition.EMPTY);
  }

  void onBarrierCommitted(RaftMessage.BarrierCommitted message) {
    if (message.nonce() == nonce) {
      barrier = message.barrier();
      admitAtBarrier(findBestLog());
    }
  }

  /** The voters that have not heard from this process could confirm an outdated boot record. */
  private void admitAtBarrier(LogSummary best) {
    if (barrier != null
        && !best.configuration().getVoters().isEmpty()
        && !Quorum.hasQuorum(
            best.configuration(), id -> id == node.nodeId || !replyTicksByPeer.containsKey(id))) {
      recordAdmission(barrier.term(), barrier);
    }
  }

  /** The founders of a recreated group may be too few to elect a leader. */
  private boolean hasMissedBootstrap() {
    return replica.getIncarnation() > 0
        && log.getLastIndex() == 0
        && findBestLog().position().index() == 1
        && tickNumber >= node.timing.getAbandonmentTicks();
  }

  /** Only a leader can tell. No voter can then supply the snapshot. */
  private boolean needsSnapshotOnEveryVoter() {
    return replica.applier.getRequiredSnapshotIndex() != 0
        && replica.getRole() instanceof Leader leader
        && log.getLastConfiguration().getVoters().stream()
            .allMatch(id -> id == node.nodeId || leader.getFollower(id).needsSnapshot());
  }

  /** A peer that has been silent since its reply may have filled its log meanwhile. */
  private boolean hasRecentReply(int peerId) {
    return replies.containsKey(peerId)
        && tickNumber - replyTicksByPeer.getOrDefault(peerId, 0L)
            <= 2L * node.timing.electionTicks();
  }

  private void evaluatePoll() {
    LogSummary best = findBestLog();
    List<Integer> requiredIds = listRequiredPeers(best);
    requiredIds.forEach(this::addContact);
    admitAtBarrier(best);
    if (!isAdmitted() && !requiredIds.isEmpty() && isDiskConfirmed(best)) {
      recordAdmission(replica.getTerm(), LogPosition.EMPTY);
    }
    List<Integer> voters = best.configuration().getVoters();
    // With a majority of empty logs, committed entries may be gone: an operator must decide.
    if (!requiredIds.stream().allMatch(this::hasUsableReply)
        || voters.isEmpty()
        || Quorum.hasMajorityOfAnySet(best.configuration(), voterId -> !hasEntries(voterId))
        || !isMembershipConfirmed(best, listVetoNodeIds())
        || mayHaveBeenReplaced(best)
        || (requiredIds.isEmpty() && !isSoleVoterConfirmed())) {
      return;
    }
    // Equal nonces in two polls show that no peer lost its state between its answer and another's.
    boolean stable = requiredIds.stream().allMatch(this::hasUnchangedNonce);
    List<RecoveryReply> requiredReplies = requiredIds.stream().map(replies::get).toList();
    previousReplies = replies;
    replies = new TreeMap<>();
    pollId++;
    pollStartTick = tickNumber;
    if (stable) {
      if (!isAdmitted() && !trustDisk && best.position().index() > 1) {
        guard.onAdmittedByPoll();
      }
      recordAdmission(
          requiredReplies.stream().mapToLong(RecoveryReply::term).max().orElse(0),
          requiredReplies.stream()
              .map(RecoveryReply::log)
              .reduce(replica.hardState.getRemoval(), LogSummary::selectLater)
              .position());
    } else {
      contactIds.forEach(this::sendQuery);
    }
  }

  /**
   * Waits for no voter beyond a majority, but for the other nodes that can veto, as a full poll
   * does. A process of another lineage may have been admitted before or after a change of voters
   * that the disk lacks, so both configurations must confirm.
   */
  private boolean isDiskConfirmed(LogSummary best) {
    if (!node.bootRecord.isMatched(replica.groupId)) {
      return false;
    }
    List<Integer> voterIds = best.configuration().getPossibleVoters();
    return Quorum.hasQuorum(log.getLastConfiguration(), this::knowsOwnLineage)
        && Quorum.hasQuorum(best.configuration(), id -> hasEntries(id) && knowsOwnLineage(id))
        && isMembershipConfirmed(
            best, listVetoNodeIds().stream().filter(id -> !voterIds.contains(id)).toList());
  }

  private boolean knowsOwnLineage(int nodeId) {
    RecoveryReply reply = replies.get(nodeId);
    return nodeId == node.nodeId
        || (reply != null && reply.peerLineageId() == node.bootRecord.getLineageId());
  }

  /** Proceeds without the voters that stay silent, but adopts what the others know. */
  private void admitTrustedDisk() {
    LogSummary best = findBestLog();
    List<RecoveryReply> voterReplies =
        listRequiredPeers(best).stream().filter(this::hasRecentReply).map(replies::get).toList();
    LogPosition last =
        voterReplies.stream()
            .map(RecoveryReply::log)
            .reduce(summarizeOwnLog(), LogSummary::selectLater)
            .position();
    if (tickNumber - pollStartTick >= node.timing.getVetoTimeoutTicks()
        && isMembershipConfirmed(best, listVetoNodeIds())
        && !vetoes.hasCommitAfter(last)
        && guard.allowsTrust()) {
      recordAdmission(voterReplies.stream().mapToLong(RecoveryReply::term).max().orElse(0), last);
    }
  }

  /** No other voter can supply what an old disk lacks, but a learner may know of it. */
  private boolean isSoleVoterConfirmed() {
    return !vetoes.hasCommitAfter(summarizeOwnLog().position());
  }

  /** A group that has only its founding entry was permitted to start by other means. */
  private boolean isMembershipConfirmed(LogSummary best, List<Integer> vetoNodeIds) {
    return !vetoes.hasLaterVoters(best)
        && (best.position().index() <= 1
            || (guard.isTargetConfirmed() && vetoes.haveAnswered(vetoNodeIds, tickNumber)));
  }

  /** Polled voters on old disks agree with each other, so silence elsewhere proves nothing. */
  private boolean mayHaveBeenReplaced(LogSummary best) {
    return best.position().index() > 1
        && (!guard.isTargetCurrent() || !listSilentSuccessors(best).isEmpty());
  }

  /**
   * Returns the target's new voters that have not answered, if it replaces several voters of {@code
   * best}. A single replacement is known to a remaining voter (journal/membership-changes.md).
   */
  private List<Integer> listSilentSuccessors(LogSummary best) {
    Configuration configuration = best.configuration();
    return replica.getGoal().map(MembershipGoal::target).stream()
        .filter(
            target ->
                configuration.getVoters().stream().filter(id -> !target.contains(id)).count() > 1)
        .flatMap(target -> target.voters().stream())
        .filter(
            id ->
                id != node.nodeId
                    && !configuration.getPossibleVoters().contains(id)
                    && !replyTicksByPeer.containsKey(id))
        .toList();
  }

  private List<Integer> listVetoNodeIds() {
    return Stream.concat(
            log.getLastConfiguration().membership().learners().stream(),
            replica.getGoal().stream().flatMap(goal -> goal.target().voters().stream()))
        .filter(id -> id != node.nodeId)
        .toList();
  }

  /** Disregards the entries of an earlier incarnation or an abandoned timeline. */
  private RecoveryReply filterReply(RecoveryReply reply) {
    LogSummary summary = clearIfObsolete(reply.log());
    LogSummary committed = summarizeCommitted();
    if (committed.position().isBehind(summary.position())
        && replica.timelines.lacksCommittedTimeline(summary.configuration().timelines())) {
      summary = committed;
    }
    return new RecoveryReply(
        reply.groupId(),
        reply.pollId(),
        reply.nonce(),
        reply.term(),
        summary,
        Collections.min(List.of(reply.committed(), summary.position())),
        reply.peerLineageId());
  }

  private LogSummary summarizeCommitted() {
    return log.getSummary(replica.applier.getCommitIndex());
  }

  /** Every floor is sufficient by itself, so the lowest is kept. */
  private void recordAdmission(long term, LogPosition newFloor) {
    if (floor == null) {
      floor = newFloor;
      replica.onAdmitted(Math.max(term, newFloor.term()));
    } else if (newFloor.isBehind(floor)) {
      floor = newFloor;
    }
  }

  /**
   * A node with no replica may have left the group long ago. Its reply counts only if the owner's
   * target excludes it, and the target's voters had the chance to report a later membership.
   */
  private boolean hasUsableReply(int peerId) {
    if (!replies.containsKey(peerId)) {
      return false;
    }
    return hasReplica(peerId)
        || replica
            .getGoal()
            .map(MembershipGoal::target)
            .filter(
                target ->
                    !target.contains(peerId)
                        && Quorum.hasMajority(target.voters(), this::hasReplica))
            .isPresent();
  }

  private boolean hasReplica(int nodeId) {
    RecoveryReply reply = replies.get(nodeId);
    return nodeId == node.nodeId || (reply != null && reply.nonce() != RecoveryReply.NO_REPLICA);
  }

  private boolean hasUnchangedNonce(int peerId) {
    RecoveryReply previous = previousReplies.get(peerId);
    return previous != null
        && previous.nonce() == Objects.requireNonNull(replies.get(peerId)).nonce();
  }

  private boolean hasEntries(int nodeId) {
    RecoveryReply reply = replies.get(nodeId);
    return nodeId == node.nodeId
        ? log.getLastIndex() > 0
        : reply != null && reply.log().position().index() > 0;
  }

  private LogSummary summarizeOwnLog() {
    return log.getSummary(log.getLastIndex())
        .selectLater(clearIfObsolete(replica.hardState.getRemoval()));
  }

  private LogSummary clearIfObsolete(LogSummary summary) {
    return replica.isOfEarlierIncarnation(summary.position()) ? LogSummary.EMPTY : summary;
  }

  private LogSummary findBestLog() {
    return replies.values().stream()
        .map(RecoveryReply::log)
        .reduce(summarizeOwnLog(), LogSummary::selectLater);
  }

  private List<Integer> listRequiredPeers(LogSummary best) {
    return best.configuration().getPossibleVoters().stream()
        .filter(voterId -> voterId != node.nodeId)
        .toList();
  }

  private void sendQuery(int peerId) {
    vetoes.onQuery(peerId, tickNumber);
    node.send(peerId, new RecoveryQuery(replica.groupId, pollId));
  }
}
