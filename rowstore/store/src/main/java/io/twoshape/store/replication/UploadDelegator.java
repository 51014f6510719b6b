package io.twoshape.store.replication;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.store.pacing.LatencyGovernor;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.ShardContext;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a follower send the leader's site copy, so that a busy leader does not delay the migration
 * (journal/work-on-followers.md).
 */
final class UploadDelegator {
  private static final Duration MESSAGE_INTERVAL = Duration.ofMillis(100);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

  /** Equally loaded nodes often differ by less. */
  private static final double SHARE_RATIO_MIN = 2;

  private final ShardContext shard;
  private final EventLoop loop;
  private final LatencyGovernor governor;
  private final LeaderLog log;
  private final StreamChannel channel;
  private final Consumer<UploadProgress> onProgress;
  private StreamMessage.@Nullable UploadOffer offer;
  private StreamMessage.@Nullable UploadOrder order;
  private UploadProgress progress = UploadProgress.STARTED;
  private int followerId;
  private long sentNanos;
  private long reportNanos;

  UploadDelegator(
      ShardContext shard,
      EventLoop loop,
      LatencyGovernor governor,
      LeaderLog log,
      StreamChannel channel,
      Consumer<UploadProgress> onProgress) {
    this.shard = shard;
    this.loop = loop;
    this.governor = governor;
    this.log = log;
    this.channel = channel;
    this.onProgress = onProgress;
    this.sentNanos = loop.nanoTime();
  }

  void queryFollowersIfDue() {
    if (loop.hasElapsed(MESSAGE_INTERVAL, sentNanos)) {
      sentNanos = loop.nanoTime();
      offer = null;
      shard.group().getStatus().healthyMembers().stream()
          .filter(nodeId -> nodeId != shard.getNodeId())
          .forEach(nodeId -> channel.send(nodeId, new StreamMessage.UploadQuery(shard.index())));
    }
  }

  void onOffer(int senderId, StreamMessage.UploadOffer received) {
    if (order == null && (offer == null || received.threadShare() > offer.threadShare())) {
      offer = received;
      followerId = senderId;
    }
  }

  /** Orders an upload if a follower can start sooner than the leader, or is much less busy. */
  boolean tryDelegate(boolean leaderCanStart, int receiverId, long basePositionMin) {
    if (offer == null
        || (leaderCanStart && offer.threadShare() < SHARE_RATIO_MIN * governor.getThreadShare())) {
      return false;
    }
    order =
        new StreamMessage.UploadOrder(
            shard.index(),
            offer.offerId(),
            shard.group().getTerm(),
            receiverId,
            log.getPosition(),
            basePositionMin);
    offer = null;
    progress = UploadProgress.STARTED;
    reportNanos = loop.nanoTime();
    sendOrder(order);
    return true;
  }

  void repeatOrderIfDue() {
    if (order != null && loop.hasElapsed(REPORT_TIMEOUT, reportNanos)) {
      updateProgress(progress.withState(UploadProgress.State.FAILED));
    } else if (order != null && loop.hasElapsed(MESSAGE_INTERVAL, sentNanos)) {
      sendOrder(order);
    }
  }

  void onReport(StreamMessage.UploadReport report) {
    if (order != null
        && report.offerId() == order.offerId()
        && report.progress().sentBytes() >= progress.sentBytes()) {
      reportNanos = loop.nanoTime();
      updateProgress(report.progress());
    }
  }

  /** Returns whether the current order had accepted {@code offerId}. */
  boolean tryWithdrawOrder(long offerId) {
    if (order == null || order.offerId() != offerId) {
      return false;
    }
    order = null;
    return true;
  }

  void cancel() {
    if (order != null) {
      channel.send(
          followerId, new StreamMessage.UploadCancellation(shard.index(), order.offerId()));
    }
    offer = null;
    order = null;
  }

  private void updateProgress(UploadProgress newProgress) {
    progress = newProgress;
    if (progress.state() != UploadProgress.State.RUNNING) {
      cancel();
    }
    onProgress.accept(progress);
  }

  private void sendOrder(StreamMessage.UploadOrder message) {
    sentNanos = loop.nanoTime();
    channel.send(followerId, message);
  }
}
