package io.twoshape.store.replication;

import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.FileTransfer;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.storage.CopyBase;
import io.twoshape.store.storage.CopyCompression;
import io.twoshape.store.storage.CopyCursor;
import io.twoshape.store.storage.CopyKind;
import io.twoshape.store.storage.ShardCopies;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One transfer of this replica's rows to the standby's leader. It holds one of the node's copy
 * permits.
 */
final class LocalUpload {
  private static final Logger LOG = LoggerFactory.getLogger(LocalUpload.class);

  private final ShardContext shard;
  private final ReplicationServices services;
  private final Consumer<UploadProgress> onProgress;
  private final boolean sharedHost;
  private final ChunkSource source;
  private final FileTransfer.Handle transfer;
  private UploadProgress progress = UploadProgress.STARTED;

  /**
   * Starts the transfer, which requires {@link #canStart}. See {@link CopyHeader} for {@code
   * basePositionMin}.
   */
  LocalUpload(
      ShardContext shard,
      EventLoop loop,
      ReplicationServices services,
      int receiverId,
      long basePositionMin,
      boolean trackWrites,
      Consumer<UploadProgress> onProgress) {
    this.shard = shard;
    this.services = services;
    this.onProgress = onProgress;
    this.sharedHost = shard.sharesHostWithOtherSite();
    if (!services.copyPermits().tryAcquire()) {
      throw new IllegalStateException("no copy permit is free for shard " + shard.index());
    }
    ShardState state = shard.state();
    ShardCopies copies = state.getStorage().getCopies();
    boolean tracking = trackWrites && !state.getStorage().hasPendingRewrite();
    source =
        tracking
            ? copies.exportTrackingWrites(
                CopyKind.SITE_COPY, state::getPosition, this::selectCompression, this::moveBase)
            : copies.exportTables(CopyKind.SITE_COPY, state::getPosition, this::selectCompression);
    transfer =
        services
            .fileTransfer()
            .send(
                receiverId,
                CopyHeader.TRANSFER_KIND,
                CopyHeader.CODEC.encode(
                    new CopyHeader(
                        shard.index(), state.createImage(), basePositionMin, tracking, null)),
                new DelayedChunkSource(source, loop, this::reserveChunk),
                reply -> onAccepted(CopyHeader.Reply.CODEC.decode(reply), receiverId),
                this::onTransferDone);
  }

  static boolean canStart(ShardContext shard, ReplicationServices services, boolean trackWrites) {
    WorkOrder order = services.workOrders().get();
    ShardState state = shard.state();
    return !order.paused()
        && !state.getStorage().hasDiscardedRows()
        && services.copyPermits().availablePermits() > 0
        && (order.rewriteId() == 0
            || (state.getRewrite().id() == order.rewriteId()
                && (!state.getStorage().hasPendingRewrite()
                    || (!trackWrites && canOverlapRewrite(shard)))));
  }

  /**
   * The standby's replicas translate what the sender has not, which leaves the link fewer bytes and
   * no idle time. On a shared host that would cost the requests three more translations
   * (journal/copy-at-link-rate.md).
   */
  private static boolean canOverlapRewrite(ShardContext shard) {
    return Transitions.isMigrating(shard.state().getCommittedEpoch())
        && !shard.sharesHostWithOtherSite();
  }

  UploadProgress getProgress() {
    return progress;
  }

  boolean isTrackingWrites() {
    return source.isTrackingWrites();
  }

  void cancel() {
    if (progress.state() == UploadProgress.State.RUNNING) {
      progress = progress.withState(UploadProgress.State.FAILED);
      transfer.cancel();
      services.copyPermits().release();
    }
  }

  private void onAccepted(CopyHeader.Reply reply, int receiverId) {
    boolean resumed = CopyCursor.START.isBefore(CopyCursor.CODEC.decode(reply.cursor()));
    LOG.info(
        "{} shard {} to node {}",
        resumed ? "resuming the copy of" : "copying",
        shard.index(),
        receiverId);
    source.seek(reply.cursor());
    reportProgress(
        new UploadProgress(UploadProgress.State.RUNNING, reply.basePosition(), resumed, 0));
  }

  private CopyBase moveBase() {
    reportProgress(
        new UploadProgress(
            UploadProgress.State.RUNNING,
            shard.state().getPosition(),
            false,
            progress.sentBytes()));
    return ReceivedCopy.createBase(shard.state().createImage());
  }

  private void onTransferDone(boolean succeeded) {
    services.copyPermits().release();
    reportProgress(
        progress.withState(
            succeeded ? UploadProgress.State.SUCCEEDED : UploadProgress.State.FAILED));
  }

  private void reportProgress(UploadProgress newProgress) {
    progress = newProgress;
    onProgress.accept(progress);
  }

  private CopyCompression selectCompression() {
    // Stored sections are the larger form, so they pay only by saving a shared host's CPU time.
    return transfer.isLinkSaturated() && !(sharedHost && services.copyRate().isBottleneck())
        ? CopyCompression.COMPACT
        : CopyCompression.FAST;
  }

  private Duration reserveChunk(int byteCount) {
    reportProgress(progress.addBytes(byteCount));
    // A copy that outlasts the retained changes would have to be repeated.
    return isTrackingWrites() || services.diskStatus().get().isLogHalfFull()
        ? Duration.ZERO
        : services.copyRate().reserveChunk(byteCount, sharedHost);
  }
}
