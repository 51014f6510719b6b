package io.twoshape.store.replication;

import io.twoshape.core.driver.WorkOrder;
import io.twoshape.raft.FileTransfer;
import io.twoshape.store.shard.NodeContext;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.storage.CopyCompression;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a primary shard's files to the standby's leader, and waits for that leader to install them.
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
  private final NodeContext node;
  private final ReplicationServices services;
  private final Runnable onSent;
  private Stage stage = Stage.UNNEEDED;
  private long waitingSinceNanos;
  private long transferStartNanos;
  private Duration delay = START_DELAY;
  private FileTransfer.@Nullable Handle transfer;
  private long position;
  private long catchUpPosition;
  private long copiedBytes;

  OutboundCopy(ShardContext shard, ReplicationServices services, Runnable onSent) {
    this.shard = shard;
    this.node = shard.node();
    this.services = services;
    this.onSent = onSent;
  }

  void startIfPossible(int standbyLeaderId, boolean reachable) {
    if (stage == Stage.UNNEEDED) {
      startWaiting(START_DELAY);
    }
    if (stage == Stage.WAITING
        && reachable
        && node.hasElapsed(delay, waitingSinceNanos)
        && !isDeferred()
        && services.copyPermits().tryAcquire()) {
      LOG.info("copying shard {} to node {}", shard.index(), standbyLeaderId);
      stage = Stage.SENDING;
      transferStartNanos = node.loop().nanoTime();
      position = shard.state().getPosition();
      copiedBytes = 0;
      byte[] header =
          CopyHeader.CODEC.encode(
              new CopyHeader(shard.index(), shard.state().createImage(), false, 0));
      transfer =
          node.raft()
              .getFileTransfer()
              .send(
                  standbyLeaderId,
                  CopyHeader.TRANSFER_KIND,
                  header,
                  new DelayedChunkSource(
                      shard.state().getStorage().exportCompressedCopy(this::selectCompression),
                      node.loop(),
                      this::reserveChunk),
                  this::onTransferDone);
    }
  }

  /** Returns the position up to which no change will be streamed after this copy. */
  long getTrimPosition() {
    if (isRunning()) {
      return position;
    }
    return node.hasElapsed(TRIM_DELAY, waitingSinceNanos) ? shard.state().getPosition() : 0;
  }

  /**
   * Repeats the copy if the standby has stopped installing it: its leader changed, and the one that
   * holds the files has not returned.
   */
  void onStandbyStatus(boolean installing) {
    if (stage != Stage.INSTALLING) {
      return;
    }
    if (installing) {
      waitingSinceNanos = node.loop().nanoTime();
    } else if (node.hasElapsed(delay, waitingSinceNanos)) {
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
    if (transfer != null) {
      transfer.cancel();
      releaseTransfer();
    }
    stage = Stage.UNNEEDED;
  }

  // Copying a rewritten shard saves the standby's replicas their own rewrite.
  private boolean isDeferred() {
    WorkOrder order = node.control().getWorkOrder();
    boolean rewritten =
        shard.state().getRewrite().id() == order.rewriteId()
            && !shard.state().getStorage().hasPendingRewrite();
    return order.paused() || (order.rewriteId() != 0 && !rewritten);
  }

  private void onTransferDone(boolean succeeded) {
    LOG.info(
        "the copy of shard {} {} after {} bytes",
        shard.index(),
        succeeded ? "finished" : "failed",
        copiedBytes);
    releaseTransfer();
    if (succeeded) {
      stage = Stage.INSTALLING;
      // Waiting for longer than the transfer took would cost more than repeating it.
      delay =
          Duration.ofNanos(
              Math.min(
                  node.computeElapsedNanos(transferStartNanos), INSTALL_TIMEOUT_MAX.toNanos()));
      waitingSinceNanos = node.loop().nanoTime();
      onSent.run();
    } else {
      startWaiting(RETRY_DELAY);
    }
  }

  private void releaseTransfer() {
    transfer = null;
    services.copyPermits().release();
  }

  private void startWaiting(Duration newDelay) {
    stage = Stage.WAITING;
    delay = newDelay;
    waitingSinceNanos = node.loop().nanoTime();
  }

  private CopyCompression selectCompression() {
    return services.copyRate().isBottleneck() ? CopyCompression.FAST : CopyCompression.COMPACT;
  }

  private Duration reserveChunk(int byteCount) {
    copiedBytes += byteCount;
    // A copy that outlasts the retained changes would have to be repeated.
    return services.budget().isHalfFull()
        ? Duration.ZERO
        : services.copyRate().reserveChunk(byteCount);
  }
}
