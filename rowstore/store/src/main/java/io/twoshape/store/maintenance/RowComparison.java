package io.twoshape.store.maintenance;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.raft.GroupStatus;
import io.twoshape.raft.Membership;
import io.twoshape.raft.RaftHost;
import io.twoshape.store.maintenance.MaintenanceMessage.ComparisonMessage;
import io.twoshape.store.maintenance.MaintenanceMessage.ComparisonResult;
import io.twoshape.store.maintenance.MaintenanceMessage.SummaryQuery;
import io.twoshape.store.maintenance.MaintenanceMessage.SummaryReply;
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

/**
 * Compares <em>unverified</em> rows with those of the group's other replicas before a leader uses
 * them. Release 0.1.0 bound no rows to their checkpoint, so its files may be of different ages
 * (journal/restored-files-of-0.1.0.md). The leader proposes nothing meanwhile, so all replicas scan
 * at one position.
 */
public final class RowComparison {
  record Candidate(RowSummary summary, boolean verified) {}

  /** The comparison of one leader's term. */
  private record Round(
      long startNanos,
      Map<Integer, Long> replyNanosByNode,
      Map<Integer, Candidate> candidatesByNode,
      Runnable onVerified) {}

  /** A minority that is silent for this long is not awaited. Its rows stay unverified. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);

  private final ShardContext shard;
  private final EventLoop loop;
  private final Network network;
  private final RaftHost raft;
  private final Runnable onOutdated;
  private boolean unverified;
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
  }

  public boolean hasUnverifiedRows() {
    return unverified;
  }

  public void onRowsReplaced(boolean rowsUnverified) {
    unverified = rowsUnverified;
    cancelScan();
  }

  /** Call it on a new leader. {@code onVerified} never runs if its rows are outdated. */
  public void runWhenVerified(Runnable onVerified) {
    if (unverified) {
      round = new Round(loop.nanoTime(), new HashMap<>(), new TreeMap<>(), onVerified);
    } else {
      onVerified.run();
    }
  }

  public void onLeadershipLost() {
    round = null;
  }

  /** Returns whether this replica leads a comparison, or scans for one. */
  public boolean isRunning() {
    return round != null || (scan != null && scan.getSummary() == null);
  }

  public void cancelScan() {
    if (scan != null) {
      scan.cancel();
      scan = null;
    }
  }

  public void onTick() {
    if (round != null) {
      advanceRound(round);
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
    }
  }

  /**
   * A majority does not decide between rows with matching counts, because a snapshot may have
   * spread the outdated ones. No count may match if those have led under release 0.1.0.
   */
  static RowSummary selectCurrent(Collection<Candidate> candidates) {
    return Collections.max(
            candidates,
            Comparator.comparing(Candidate::verified)
                .thenComparingInt(
                    candidate ->
                        candidate.summary.countsMatch()
                            ? Integer.MAX_VALUE
                            : Collections.frequency(candidates, candidate))
                .thenComparingLong(candidate -> candidate.summary.versionSum()))
        .summary;
  }

  private void advanceRound(Round running) {
    Membership members = shard.group().getStatus().membership();
    List<Integer> missingIds =
        Stream.of(List.of(shard.getNodeId()), members.voters(), members.learners())
            .flatMap(List::stream)
            .distinct()
            .filter(id -> !running.candidatesByNode.containsKey(id))
            .toList();
    long term = shard.group().getTerm();
    if (2 * missingIds.stream().filter(members.voters()::contains).count()
            >= members.voters().size()
        || missingIds.stream().anyMatch(id -> isAwaited(running, id))) {
      var query = new SummaryQuery(shard.index(), term, shard.state().getPosition());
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

  private void answerQuery(int leaderId, SummaryQuery query) {
    GroupStatus group = shard.group().getStatus();
    if (group.recovering() || raft.isDiskHung()) {
      return;
    }
    if (scan != null && scan.getPosition() != query.position()) {
      cancelScan();
    }
    if (scan == null && shard.state().getPosition() == query.position()) {
      scan = new RowSummaryScan(shard.state(), loop);
    }
    if (scan != null
        || (shard.state().isReadable() && group.appliedIndex() < group.commitIndex())) {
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
