package io.twoshape.store.upgrade;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.raft.GroupStatus;
import io.twoshape.raft.Membership;
import io.twoshape.raft.RaftHost;
import io.twoshape.store.maintenance.MaintenanceMessage;
import io.twoshape.store.maintenance.MaintenanceMessage.ComparisonMessage;
import io.twoshape.store.maintenance.MaintenanceMessage.ComparisonRequest;
import io.twoshape.store.maintenance.MaintenanceMessage.ComparisonResult;
import io.twoshape.store.maintenance.MaintenanceMessage.SummaryQuery;
import io.twoshape.store.maintenance.MaintenanceMessage.SummaryReply;
import io.twoshape.store.maintenance.RowSummary;
import io.twoshape.store.shard.ShardContext;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares <em>unverified</em> rows with those of the group's other replicas before a leader uses
 * them. Release 0.1.0 bound no rows to their checkpoint, so its files may be of different ages,
 * also after release 0.2.0 has run on them (journal/restored-files-of-0.1.0.md). An unverified
 * leader proposes nothing meanwhile. A verified one continues to serve while it compares a
 * follower.
 */
public final class RowComparison {
  record Candidate(RowSummary summary, boolean verified) {}

  /** A leader's comparison, with one follower or, if that is {@code NO_NODE}, with all members. */
  private record Round(
      int followerId,
      long position,
      long startNanos,
      Map<Integer, Long> replyNanosByNode,
      Map<Integer, Candidate> candidatesByNode,
      Runnable onVerified) {}

  private static final Logger LOG = LoggerFactory.getLogger(RowComparison.class);

  /** A minority that is silent for this long is not awaited. Its rows stay unverified. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(3);
  private static final long NO_POSITION = -1;

  private final ShardContext shard;
  private final EventLoop loop;
  private final Network network;
  private final RaftHost raft;
  private final Runnable onOutdated;
  private boolean unverified;
  private long queriedPosition = NO_POSITION;
  private long lastExchangeNanos;
  private @Nullable RowSummaryScan scan;
  private @Nullable Round round;

  /** {@code onOutdated} must discard the rows. */
  public RowComparison(
      ShardContext shard, EventLoop loop, Network network, RaftHost raft, Runnable onOutdated) {
    this.shard = shard;
    this.loop = loop;
    this.network = network;
    this.raft = raft;
    this.onOutdated = onOutdated;
    this.lastExchangeNanos = loop.nanoTime() - REQUEST_INTERVAL.toNanos();
  }

  public boolean hasUnverifiedRows() {
    return unverified;
  }

  public void onRowsReplaced(boolean rowsUnverified) {
    unverified = rowsUnverified;
    round = null;
    cancelScan();
  }

  /** Call it on a new leader. {@code onVerified} never runs if its rows are outdated. */
  public void runWhenVerified(Runnable onVerified) {
    if (unverified) {
      startRound(NodeInfo.NO_NODE, onVerified);
    } else {
      onVerified.run();
    }
  }

  public void onLeadershipLost() {
    round = null;
  }

  /** Returns whether this replica leads a comparison of its own rows, or scans them for one. */
  public boolean isRunning() {
    return unverified && (round != null || (scan != null && scan.getSummary() == null));
  }

  public boolean isComparingFollower(int nodeId) {
    return round != null && round.followerId == nodeId;
  }

  /** Must follow each command, because a follower passes the queried position while it applies. */
  public void startScanIfDue() {
    if (scan == null && shard.state().getPosition() == queriedPosition) {
      scan = new RowSummaryScan(shard.state(), loop);
    }
  }

  public void cancelScan() {
    queriedPosition = NO_POSITION;
    if (scan != null) {
      scan.cancel();
      scan = null;
    }
  }

  public void onTick() {
    if (round != null) {
      advanceRound(round);
    } else if (unverified && loop.hasElapsed(REQUEST_INTERVAL, lastExchangeNanos)) {
      requestComparison();
    }
  }

  public void onMessage(int senderId, ComparisonMessage message) {
    // The result of an earlier term could discard the only rows that a later one has selected.
    if (message.term() != shard.group().getTerm()
        || shard.state().getStorage().hasDiscardedRows()) {
      return;
    }
    switch (message) {
      case SummaryQuery query -> answerQuery(senderId, query);
      case SummaryReply reply -> recordReply(senderId, reply);
      case ComparisonResult result -> applyResult(result);
      case ComparisonRequest _ -> acceptRequest(senderId);
    }
  }

  /**
   * A majority does not decide between rows with matching counts, because a snapshot may have
   * spread the outdated ones. No count may match if those have led under an earlier release.
   */
  static RowSummary selectCurrent(Collection<Candidate> candidates) {
    return Collections.max(
            candidates,
            Comparator.comparing(Candidate::verified)
                .thenComparing(
                    candidate ->
                        candidates.stream()
                            .noneMatch(other -> candidate.summary.isSupersededBy(other.summary)))
                .thenComparingInt(
                    candidate ->
                        candidate.summary.countsMatch()
                            ? Integer.MAX_VALUE
                            : Collections.frequency(candidates, candidate))
                .thenComparingLong(candidate -> candidate.summary.versionSum()))
        .summary;
  }

  private void requestComparison() {
    int leaderId = shard.group().getLeaderId();
    if (leaderId != NodeInfo.NO_NODE && shard.state().isReadable() && canAnswer()) {
      lastExchangeNanos = loop.nanoTime();
      sendMessage(leaderId, new ComparisonRequest(shard.index(), shard.group().getTerm()));
    }
  }

  private void acceptRequest(int followerId) {
    if (!unverified
        && round == null
        && shard.group().getLeaderId() == shard.getNodeId()
        && !shard.group().isElecting()
        && shard.state().isReadable()) {
      startRound(followerId, () -> {});
    }
  }

  private void startRound(int followerId, Runnable onVerified) {
    long position = shard.state().getPosition();
    moveScanTo(position);
    round =
        new Round(
            followerId, position, loop.nanoTime(), new HashMap<>(), new TreeMap<>(), onVerified);
    // The query must precede the commit of a later position.
    advanceRound(round);
  }

  private void advanceRound(Round running) {
    Membership members = shard.group().getStatus().membership();
    List<Integer> voterIds = unverified ? members.voters() : List.of(shard.getNodeId());
    List<Integer> otherIds = unverified ? members.learners() : List.of(running.followerId);
    List<Integer> missingIds =
        Stream.of(List.of(shard.getNodeId()), voterIds, otherIds)
            .flatMap(List::stream)
            .distinct()
            .filter(id -> !running.candidatesByNode.containsKey(id))
            .toList();
    if (missingIds.contains(running.followerId) && !isAwaited(running, running.followerId)) {
      round = null;
      cancelScan();
      return;
    }
    long term = shard.group().getTerm();
    if (2 * missingIds.stream().filter(voterIds::contains).count() >= voterIds.size()
        || missingIds.stream().anyMatch(id -> isAwaited(running, id))) {
      var query = new SummaryQuery(shard.index(), term, running.position);
      missingIds.forEach(id -> sendMessage(id, query));
      return;
    }
    round = null;
    RowSummary current = selectCurrent(running.candidatesByNode.values());
    running.candidatesByNode.forEach(
        (id, candidate) ->
            sendMessage(
                id,
                new ComparisonResult(
                    shard.index(), term, candidate.summary, !candidate.summary.equals(current))));
    if (!unverified) {
      running.onVerified.run();
    }
  }

  private boolean isAwaited(Round running, int nodeId) {
    return nodeId == shard.getNodeId()
        || !loop.hasElapsed(
            REPLY_TIMEOUT, running.replyNanosByNode.getOrDefault(nodeId, running.startNanos));
  }

  private boolean canAnswer() {
    return !shard.group().getStatus().recovering() && !raft.isDiskHung();
  }

  private void moveScanTo(long position) {
    if (position != queriedPosition) {
      cancelScan();
      queriedPosition = position;
    }
    startScanIfDue();
  }

  private void answerQuery(int leaderId, SummaryQuery query) {
    if (!canAnswer()) {
      return;
    }
    lastExchangeNanos = loop.nanoTime();
    moveScanTo(query.position());
    GroupStatus group = shard.group().getStatus();
    if (scan != null
        || (shard.state().isReadable()
            && shard.state().getPosition() < query.position()
            && group.appliedIndex() < group.commitIndex())) {
      RowSummary summary = scan == null ? null : scan.getSummary();
      sendMessage(leaderId, new SummaryReply(shard.index(), query.term(), summary, !unverified));
    }
  }

  private void recordReply(int nodeId, SummaryReply reply) {
    if (round != null) {
      round.replyNanosByNode.put(nodeId, loop.nanoTime());
      if (reply.summary() != null) {
        round.candidatesByNode.put(nodeId, new Candidate(reply.summary(), reply.verified()));
      }
    }
  }

  private void applyResult(ComparisonResult result) {
    if (!unverified || scan == null || !result.summary().equals(scan.getSummary())) {
      return;
    }
    if (result.outdated()) {
      onOutdated.run();
    } else {
      LOG.info("the rows of shard {} are current after the upgrade", shard.index());
      unverified = false;
      shard.group().requestCheckpoint();
    }
  }

  private void sendMessage(int nodeId, ComparisonMessage message) {
    if (nodeId == shard.getNodeId()) {
      onMessage(nodeId, message);
    } else {
      network.send(nodeId, MaintenanceMessage.PROTOCOL, message);
    }
  }
}
