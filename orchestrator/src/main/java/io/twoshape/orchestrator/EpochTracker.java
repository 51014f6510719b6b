package io.twoshape.orchestrator;

import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardStatus;
import java.time.Duration;

/** Tracks which shards have the current epoch. */
final class EpochTracker {
  private final LeaderContext context;
  private final ShardBarrier primary;
  private final ShardBarrier standby;
  private final long startNanos;
  private long primaryStatusNanos;
  private long standbyProgressNanos;

  EpochTracker(LeaderContext context) {
    this.context = context;
    startNanos = context.loop().nanoTime();
    primary = new ShardBarrier(context.getShardCount());
    standby = new ShardBarrier(context.getShardCount());
  }

  void onStateChanged() {
    primary.setId(context.getEpoch().number());
    standby.setId(context.getEpoch().number());
  }

  /** Returns whether {@code status} was the last one missing at its site. */
  boolean observeStatus(ShardStatus status) {
    if (status.site() == context.getEpoch().primarySite()) {
      primaryStatusNanos = context.loop().nanoTime();
    } else if (status.epoch() == context.getEpoch().number()
        && standby.findAcknowledgement(status.shard()) == null) {
      standbyProgressNanos = context.loop().nanoTime();
    }
    return (status.site() == context.getEpoch().primarySite() ? primary : standby)
        .recordAcknowledgement(status.epoch(), status);
  }

  boolean hasPrimaryReportedWithin(Duration age) {
    return !context.loop().hasElapsed(age, primaryStatusNanos);
  }

  /** Returns whether another standby shard has reported the current epoch within {@code age}. */
  boolean hasStandbyProgressedWithin(Duration age) {
    return !standby.getAcknowledgements().isEmpty()
        && !context.loop().hasElapsed(age, standbyProgressNanos);
  }

  /** Returns whether this leader's term is at least {@code age} old. */
  boolean hasTrackedFor(Duration age) {
    return context.loop().hasElapsed(age, startNanos);
  }

  boolean isCommittedByAnyShard() {
    return !primary.getAcknowledgements().isEmpty();
  }

  boolean isActive() {
    return primary.isReached();
  }

  /**
   * Returns whether every target shard has committed the current seal. The seal reaches it through
   * the stream, which proves that its source is sealed and that it holds every earlier write.
   */
  boolean isDrained() {
    return standby.isReached();
  }

  Gate createActiveGate() {
    return new Gate(
        "epoch-active",
        isActive(),
        primary.describeProgress("have epoch " + context.getEpoch().number()));
  }

  String describeDrain() {
    return standby.describeProgress("have drained");
  }
}
