package io.twoshape.store.maintenance;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.store.pacing.LatencyGovernor;
import io.twoshape.store.shard.ShardContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the progress of a shard's replicas at both sites, for the primary's leader. */
final class ReplicaPoller {
  private record CachedResponse(MaintenanceMessage.Progress progress, long arrivalNanos) {}

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /**
   * A replica that is silent for this long is not waited for. It finishes by itself when it
   * returns.
   */
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

  private final ShardContext shard;
  private final EventLoop loop;
  private final Network network;
  private final LatencyGovernor governor;
  private final Map<Integer, CachedResponse> answers = new TreeMap<>();
  private final RoundTripEstimator link;
  private long lastPollNanos;
  private long pollingSinceNanos;

  ReplicaPoller(ShardContext shard, EventLoop loop, Network network, LatencyGovernor governor) {
    this.shard = shard;
    this.loop = loop;
    this.network = network;
    this.governor = governor;
    this.link = new RoundTripEstimator(loop.nanoTime());
    this.lastPollNanos = loop.nanoTime() - ANSWER_TIMEOUT.toNanos();
  }

  void pollIfDue(boolean permit) {
    if (!loop.hasElapsed(POLL_INTERVAL, lastPollNanos)) {
      return;
    }
    if (loop.hasElapsed(ANSWER_TIMEOUT.dividedBy(2), lastPollNanos)) {
      pollingSinceNanos = loop.nanoTime();
      answers.clear();
    }
    lastPollNanos = loop.nanoTime();
    List<Integer> remoteReplicas =
        shard.state().getCommittedEpoch().replicating() ? shard.getRemoteReplicas() : List.of();
    Stream.concat(getLocalReplicas().stream(), remoteReplicas.stream())
        .forEach(
            nodeId ->
                network.send(
                    nodeId,
                    MaintenanceMessage.PROTOCOL,
                    new MaintenanceMessage.Poll(
                        shard.index(), permit, governor.getLeaderShare(), lastPollNanos)));
  }

  void onProgress(int senderId, MaintenanceMessage.Progress progress) {
    answers.put(senderId, new CachedResponse(progress, loop.nanoTime()));
    if (shard.getRemoteReplicas().contains(senderId)) {
      link.addSample(progress.pollSentNanos(), loop.nanoTime());
    }
  }

  long getLinkRoundTripMillis() {
    return link.getRoundTripMillis();
  }

  /**
   * Returns the mean of the rows that this site's answering replicas have scanned for the last
   * logged rewrite.
   */
  OptionalDouble computeMeanScannedCount() {
    return getLocalReplicas().stream()
        .map(answers::get)
        .filter(answer -> answer != null && !loop.hasElapsed(ANSWER_TIMEOUT, answer.arrivalNanos))
        .map(CachedResponse::progress)
        .mapToLong(
            progress ->
                progress.position() < shard.state().getRewritePosition()
                    ? 0
                    : progress.scannedCount())
        .average();
  }

  List<Integer> getLocalReplicas() {
    return shard.group().getStatus().membership().voters();
  }

  /**
   * Returns the answers of {@code nodeIds}, by node id, once all that answer are {@code finished}
   * and they are a majority; otherwise null.
   */
  @Nullable Map<Integer, MaintenanceMessage.Progress> collectResponses(
      List<Integer> nodeIds, Predicate<MaintenanceMessage.Progress> finished) {
    Map<Integer, MaintenanceMessage.Progress> collected = new TreeMap<>();
    for (int nodeId : nodeIds) {
      CachedResponse answer = answers.get(nodeId);
      if (answer != null && finished.test(answer.progress)) {
        collected.put(nodeId, answer.progress);
      } else if (!loop.hasElapsed(
          ANSWER_TIMEOUT, answer == null ? pollingSinceNanos : answer.arrivalNanos)) {
        return null;
      }
    }
    return 2 * collected.size() > nodeIds.size() ? collected : null;
  }
}
