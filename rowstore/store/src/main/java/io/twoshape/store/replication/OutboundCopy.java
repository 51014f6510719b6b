package io.twoshape.store.replication;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.ShardContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a primary shard's files to the standby's leader, from this replica or a follower, and waits
 * for that leader to install them. It completes an interrupted copy, also another leader's
 * (journal/durable-transfer.md).
 */
final class OutboundCopy {
  private enum Stage {
    UNNEEDED,
    WAITING,
    SENDING,
    INSTALLING
  }

  private static final Logger LOG = LoggerFactory.getLogger(OutboundCopy.class);

  /**
   * A deposed standby leader can report an old position. The retained changes outlive that mistake.
   */
  private static final Duration TRIM_DELAY = Duration.ofSeconds(1);

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration INSTALL_TIMEOUT_MAX = Duration.ofSeconds(15);

  /**
   * Lets a backfill that follows expand at once start first, so the standby gets finished files.
   */
  private static final Duration START_DELAY = Duration.ofMillis(500);

  private final ShardContext shard;
  private final EventLoop loop;
  private final RetainedChanges retained;
  private final ReplicationServices services;
  private final Runnable onSent;
  private final UploadDelegator delegator;
  private Stage stage = Stage.UNNEEDED;
  private long waitingSinceNanos;
  private long transferStartNanos;
  private Duration delay = START_DELAY;
  private @Nullable LocalUpload upload;

  /** The follower may be cut off from the standby, so the leader makes the next attempt. */
  private boolean delegationFailed;

  /** The next attempts track writes, which only the leader does. */
  private boolean outlastedLog;

  private long uploadStartNanos;
  private long earlierBytes;
  private long position;
  private long catchUpPosition;
  private long copiedBytes;
  private int receiverId;
  private CopyStatus standby = CopyStatus.NONE;

  OutboundCopy(
      ShardContext shard,
      EventLoop loop,
      LeaderLog log,
      RetainedChanges retained,
      ReplicationServices services,
      Runnable onSent) {
    this.shard = shard;
    this.loop = loop;
    this.retained = retained;
    this.services = services;
    this.transferStartNanos = loop.nanoTime();
    this.onSent = onSent;
    this.delegator =
        new UploadDelegator(
            shard, loop, services.governor(), log, services.channel(), this::onUploadProgress);
  }

  void startIfPossible(int standbyLeaderId, boolean reachable) {
    if (stage == Stage.UNNEEDED) {
      startWaiting(START_DELAY);
    } else if (stage == Stage.SENDING && !hasProgress()) {
      LOG.warn(
          "the copy of shard {} has outlasted the retained changes; the next one includes later writes",
          shard.index());
      outlastedLog = true;
      cancelTransfer();
      startWaiting(RETRY_DELAY);
    }
    delegator.repeatOrderIfDue();
    if (stage != Stage.WAITING || !reachable || standby.running()) {
      return;
    }
    if (loop.hasElapsed(delay, waitingSinceNanos) && tryStartUpload(standbyLeaderId)) {
      stage = Stage.SENDING;
      receiverId = standbyLeaderId;
      uploadStartNanos = loop.nanoTime();
      earlierBytes = copiedBytes;
    } else if (!delegationFailed) {
      delegator.queryFollowersIfDue();
    }
  }

  /** No transfer has started, so any replica may make the next attempt at once. */
  void onOrderDeclined(long offerId) {
    if (delegator.tryWithdrawOrder(offerId)) {
      stage = Stage.WAITING;
    }
  }

  UploadDelegator getDelegator() {
    return delegator;
  }

  /** Returns the position up to which no change will be streamed after this copy. */
  long getTrimPosition() {
    if (isRunning()) {
      return position;
    }
    if (isStandbyCopyUsable()) {
      return standby.position();
    }
    return loop.hasElapsed(TRIM_DELAY, waitingSinceNanos) ? shard.state().getPosition() : 0;
  }

  /** Returns whether the standby has rows of a copy that the retained changes can follow. */
  boolean hasProgress() {
    return isRunning()
        ? retained.covers(position) || (upload != null && upload.isTrackingWrites())
        : isStandbyCopyUsable();
  }

  /**
   * Follows the standby's leader. If a new one has a part of the copy, the transfer moves to it. If
   * it has none, the previous leader has some time to return and install the copy.
   */
  void onStandbyStatus(int standbyLeaderId, CopyStatus status) {
    standby = status;
    boolean resumable = isStandbyCopyUsable() && !status.running();
    if (stage == Stage.SENDING && standbyLeaderId != receiverId && resumable) {
      cancelTransfer();
      startWaiting(RETRY_DELAY);
    } else if (stage == Stage.INSTALLING && status.running()) {
      waitingSinceNanos = loop.nanoTime();
    } else if (stage == Stage.INSTALLING
        && (resumable || loop.hasElapsed(delay, waitingSinceNanos))) {
      startWaiting(RETRY_DELAY);
    }
  }

  /** Reacts to a standby that the retained changes reach. */
  void finish() {
    if (stage != Stage.UNNEEDED) {
      catchUpPosition = shard.state().getPosition();
    }
    cancel();
  }

  /** Returns whether the standby still lacks changes that were committed during its copy. */
  boolean isCatchingUp(long acknowledgedPosition) {
    return acknowledgedPosition < catchUpPosition;
  }

  private boolean isRunning() {
    return stage == Stage.SENDING || stage == Stage.INSTALLING;
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  void cancel() {
    cancelTransfer();
    stage = Stage.UNNEEDED;
    outlastedLog = false;
    standby = CopyStatus.NONE;
  }

  private boolean tryStartUpload(int standbyLeaderId) {
    position = isStandbyCopyUsable() ? standby.position() : shard.state().getPosition();
    boolean leaderCanStart = LocalUpload.canStart(shard, services, outlastedLog);
    if (!delegationFailed
        && !outlastedLog
        && delegator.tryDelegate(leaderCanStart, standbyLeaderId, position)) {
      return true;
    }
    if (leaderCanStart) {
      upload =
          new LocalUpload(
              shard,
              loop,
              services,
              standbyLeaderId,
              position,
              outlastedLog,
              this::onUploadProgress);
    }
    return leaderCanStart;
  }

  private void onUploadProgress(UploadProgress progress) {
    if (progress.basePosition() != 0) {
      // A follower can apply an entry before its leader does.
      position = Math.min(progress.basePosition(), shard.state().getPosition());
      copiedBytes = progress.sentBytes() + (progress.resumed() ? earlierBytes : 0);
      transferStartNanos = progress.resumed() ? transferStartNanos : uploadStartNanos;
    }
    if (progress.state() != UploadProgress.State.RUNNING) {
      delegationFailed = upload == null && progress.state() == UploadProgress.State.FAILED;
      upload = null;
      onTransferDone(progress.state() == UploadProgress.State.SUCCEEDED);
    }
  }

  private boolean isStandbyCopyUsable() {
    // Replaying a later rewrite would translate the rows of a resumed transfer a second time.
    return standby.position() != 0
        && (standby.running() || shard.state().getRewritePosition() <= standby.position())
        && standby.position() <= shard.state().getPosition()
        && retained.covers(standby.position());
  }

  private void cancelTransfer() {
    delegator.cancel();
    if (upload != null) {
      upload.cancel();
      upload = null;
    }
  }

  private void onTransferDone(boolean succeeded) {
    LOG.info(
        "the copy of shard {} {} after {} bytes",
        shard.index(),
        succeeded ? "finished" : "failed",
        copiedBytes);
    if (succeeded) {
      stage = Stage.INSTALLING;
      // Waiting for longer than the transfer took would cost more than repeating it.
      delay =
          Duration.ofNanos(
              Math.min(
                  loop.computeElapsedNanos(transferStartNanos), INSTALL_TIMEOUT_MAX.toNanos()));
      waitingSinceNanos = loop.nanoTime();
      onSent.run();
    } else {
      startWaiting(RETRY_DELAY);
    }
  }

  private void startWaiting(Duration newDelay) {
    stage = Stage.WAITING;
    delay = newDelay;
    waitingSinceNanos = loop.nanoTime();
  }
}
