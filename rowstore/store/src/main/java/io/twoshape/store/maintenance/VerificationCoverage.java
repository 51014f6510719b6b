package io.twoshape.store.maintenance;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.VerificationResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether the shard's last verification covers its running replicas. A replica is covered
 * only while the process whose digest was compared keeps its files, because a disk may be replaced
 * between two starts. Any other replica tells the primary site, whose leader verifies the shard
 * again.
 */
public final class VerificationCoverage {
  private static final Duration NOTICE_INTERVAL = Duration.ofMillis(500);

  /** A replica that has stopped needs no verification until it returns. */
  private static final Duration NOTICE_TIMEOUT = Duration.ofSeconds(3);

  private final ShardContext shard;
  private final EventLoop loop;
  private final Network network;
  private final RestartHistory restarts = new RestartHistory();
  private final Map<Integer, Long> noticeNanosByNode = new HashMap<>();
  private boolean locallyVerified;
  private long resultPosition;
  private long noticeSentNanos;

  VerificationCoverage(ShardContext shard, EventLoop loop, Network network) {
    this.shard = shard;
    this.loop = loop;
    this.network = network;
    noticeSentNanos = loop.nanoTime() - NOTICE_INTERVAL.toNanos();
  }

  void sendNoticeIfDue() {
    if (locallyVerified || !isResultInUse() || !loop.hasElapsed(NOTICE_INTERVAL, noticeSentNanos)) {
      return;
    }
    noticeSentNanos = loop.nanoTime();
    MaintenanceMessage notice =
        new MaintenanceMessage.Unverified(shard.index(), shard.state().getPosition());
    shard
        .getReplicas(shard.state().getCommittedEpoch().primarySite())
        .forEach(nodeId -> network.send(nodeId, MaintenanceMessage.PROTOCOL, notice));
  }

  public void onNotice(int senderId, MaintenanceMessage.Unverified notice) {
    boolean member =
        shard.group().getStatus().membership().voters().contains(senderId)
            || (shard.state().getCommittedEpoch().replicating()
                && shard.getRemoteReplicas().contains(senderId));
    if (member && notice.position() >= resultPosition) {
      recordUnverifiedReplica(senderId);
    }
  }

  void recordUnverifiedReplica(int nodeId) {
    noticeNanosByNode.put(nodeId, loop.nanoTime());
  }

  void onRoundStarted() {
    restarts.startRound(loop.nanoTime());
  }

  RestartHistory getRestarts() {
    return restarts;
  }

  /** Reacts to a result that was just applied, while this replica held {@code digest}. */
  void onResultApplied(VerificationResult result, @Nullable Digest digest) {
    locallyVerified =
        digest != null && digest.complete() && !result.skippedNodeIds().contains(shard.getNodeId());
    resultPosition = shard.state().getPosition();
    noticeNanosByNode.clear();
    restarts.finishRound(loop.nanoTime());
  }

  void onRestored() {
    locallyVerified = false;
  }

  boolean hasUnverifiedReplica() {
    return hasUnverifiedReplica(_ -> true);
  }

  private boolean hasUnverifiedReplica(IntPredicate counts) {
    boolean notified =
        noticeNanosByNode.entrySet().stream()
            .anyMatch(
                notice ->
                    counts.test(notice.getKey())
                        && !loop.hasElapsed(NOTICE_TIMEOUT, notice.getValue()));
    return (notified || !locallyVerified) && isResultInUse();
  }

  /** A replica in a restart loop is still verified again, but like a stopped one closes no gate. */
  boolean hasAwaitedReplica() {
    return hasUnverifiedReplica(nodeId -> !restarts.isInRestartLoop(nodeId));
  }

  /** Returns whether the last result may still open a gate. */
  private boolean isResultInUse() {
    Epoch epoch = shard.state().getCommittedEpoch();
    return shard.state().getVerification().toStatus().isClean()
        && Transitions.isMigrating(epoch)
        && epoch.phase().compareTo(Phase.BACKFILL) >= 0;
  }
}
