package io.twoshape.store.replication;

import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.ShardImage;
import io.twoshape.store.storage.CopyCursor;
import org.jspecify.annotations.Nullable;

/**
 * The newest site copy that a standby replica is receiving or has received, as leader or as
 * follower. It outlives a term, so an election does not repeat the transfer.
 */
public final class ReceivedCopy {
  private final ShardContext shard;
  private @Nullable PartialCopy partial;
  private @Nullable ShardImage image;
  private Runnable listener = () -> {};

  public ReceivedCopy(ShardContext shard) {
    this.shard = shard;
  }

  /**
   * Returns the sink for a transfer, or null to refuse it. {@code leaderPosition} is the position
   * of the standby's leader.
   */
  public @Nullable ChunkSink acceptCopy(CopyStart start, long leaderPosition) {
    return switch (start) {
      case CopyStart.Initial initial -> {
        forgetCopy();
        partial = new PartialCopy(shard, initial.image(), leaderPosition, this::onCopyEnded);
        yield partial.createSink();
      }
      case CopyStart.Resumed resumed ->
          partial == null ? null : partial.resumeCopy(resumed, leaderPosition);
    };
  }

  /** Drops the copy if the replica's state includes it. */
  public void forgetCopyThrough(long position) {
    ShardImage newest = getNewestImage();
    if (newest != null && newest.position() <= position) {
      forgetCopy();
    }
  }

  boolean isReceiving() {
    return partial != null && partial.isReceiving();
  }

  /** Returns the state of the copy if it was received completely. */
  @Nullable ShardImage getImage() {
    return image;
  }

  /** Returns the state of the copy, whether or not it is complete. */
  @Nullable ShardImage getNewestImage() {
    return partial == null ? image : partial.getImage();
  }

  @Nullable CopyCursor findResumeCursor(long leaderPosition) {
    return partial == null ? null : partial.findResumeCursor(leaderPosition);
  }

  void setListener(Runnable onReceived) {
    listener = onReceived;
  }

  private void forgetCopy() {
    PartialCopy abandoned = partial;
    partial = null;
    image = null;
    if (abandoned != null) {
      abandoned.abandonCopy();
    }
  }

  private void onCopyEnded(PartialCopy ended) {
    if (ended.equals(partial)) {
      partial = null;
      if (ended.isStaged()) {
        image = ended.getImage();
        listener.run();
      }
    }
  }
}
