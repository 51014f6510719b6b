package io.twoshape.store.replication;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.store.shard.ShardContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Sends a site copy from a follower, on the order of its leader's {@link UploadDelegator}. */
public final class FollowerUploader {
  /** Ends the upload of a leader that has stopped or is cut off. */
  private static final Duration ORDER_TIMEOUT = Duration.ofSeconds(1);

  private final ShardContext shard;
  private final EventLoop loop;
  private final ReplicationServices services;
  private @Nullable LocalUpload upload;
  private long offerId;
  private long orderNanos;

  public FollowerUploader(ShardContext shard, EventLoop loop, ReplicationServices services) {
    this.shard = shard;
    this.loop = loop;
    this.services = services;
  }

  /** Handles the leader's messages about uploads, and ignores all others. */
  public void onMessage(int senderId, StreamMessage message) {
    switch (message) {
      case StreamMessage.UploadQuery _ -> onQuery(senderId);
      case StreamMessage.UploadOrder order -> onOrder(senderId, order);
      case StreamMessage.UploadCancellation cancellation when cancellation.offerId() == offerId ->
          cancel();
      default -> {}
    }
  }

  private void onQuery(int leaderId) {
    if (upload == null && canStart()) {
      offerId = offerId != 0 ? offerId : loop.getRandom().nextLong(1, Long.MAX_VALUE);
      double threadShare = services.governor().getThreadShare();
      services
          .channel()
          .send(leaderId, new StreamMessage.UploadOffer(shard.index(), offerId, threadShare));
    }
  }

  private void onOrder(int leaderId, StreamMessage.UploadOrder order) {
    if (order.offerId() != offerId || order.term() != shard.group().getTerm()) {
      return;
    }
    orderNanos = loop.nanoTime();
    // After a crash the files may be ahead of the replica's position, but not of positionMin.
    if (upload == null && shard.state().getPosition() >= order.positionMin() && canStart()) {
      upload =
          new LocalUpload(
              shard,
              loop,
              services,
              order.receiverId(),
              order.basePositionMin(),
              false,
              progress -> {
                if (progress.state() != UploadProgress.State.RUNNING) {
                  sendReport(leaderId, progress);
                }
              });
    }
    if (upload != null) {
      sendReport(leaderId, upload.getProgress());
    } else if (!canStart()) {
      // An offer reserves nothing, so another shard may have taken the permit.
      services
          .channel()
          .send(leaderId, new StreamMessage.UploadCancellation(shard.index(), offerId));
      offerId = 0;
    }
  }

  public void cancelIfExpired() {
    if (upload != null && loop.hasElapsed(ORDER_TIMEOUT, orderNanos)) {
      cancel();
    }
  }

  public void cancel() {
    if (upload != null) {
      upload.cancel();
      upload = null;
    }
    offerId = 0;
  }

  private void sendReport(int leaderId, UploadProgress progress) {
    services
        .channel()
        .send(leaderId, new StreamMessage.UploadReport(shard.index(), offerId, progress));
  }

  private boolean canStart() {
    return !shard.group().getStatus().recovering()
        && shard.state().getPosition()
            >= shard.state().getStorage().getCopies().getConsistentPosition()
        && LocalUpload.canStart(shard, services, false);
  }
}
