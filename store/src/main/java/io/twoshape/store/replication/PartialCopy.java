package io.twoshape.store.replication;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.ShardImage;
import io.twoshape.store.storage.CopyCursor;
import io.twoshape.store.storage.CopySink;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A site copy that a standby replica is staging. It outlives its transfer, so that another transfer
 * can complete it.
 */
final class PartialCopy {
  private enum Stage {
    RECEIVING,
    INTERRUPTED,
    ENDED
  }

  private static final Duration RESUME_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  private final ShardContext shard;
  private final ShardImage image;
  private final long standbyPosition;
  private final CopySink staging;
  private final Consumer<PartialCopy> onEnded;
  private Stage stage = Stage.RECEIVING;
  private boolean resumable = true;
  private boolean staged;
  private EventLoop.Timer expiryTimer = () -> {};

  /** {@code standbyPosition} is the position of the standby's leader. */
  PartialCopy(
      ShardContext shard, ShardImage image, long standbyPosition, Consumer<PartialCopy> onEnded) {
    this.shard = shard;
    this.image = image;
    this.standbyPosition = standbyPosition;
    this.onEnded = onEnded;
    staging = shard.state().getStorage().stageCopy(image.position(), standbyPosition);
  }

  ShardImage getImage() {
    return image;
  }

  boolean isReceiving() {
    return stage == Stage.RECEIVING;
  }

  boolean isStaged() {
    return staged;
  }

  /** Returns null unless the copy is interrupted and can continue. */
  @Nullable CopyCursor findResumeCursor(long leaderPosition) {
    // A leader that has advanced may have logged another staged copy, which this one would delete.
    return stage == Stage.INTERRUPTED && leaderPosition == standbyPosition
        ? staging.findResumeCursor()
        : null;
  }

  /**
   * Returns the sink for a transfer from {@code start}, or null if that cannot complete the copy.
   */
  @Nullable ChunkSink resumeCopy(CopyStart.Resumed start, long leaderPosition) {
    if (start.position() != image.position()
        || findResumeCursor(leaderPosition) == null
        || !staging.tryResume(start.cursor())) {
      return null;
    }
    expiryTimer.cancel();
    stage = Stage.RECEIVING;
    return createSink();
  }

  /** Deletes the rows now if no transfer is running, or else if that transfer fails. */
  void abandonCopy() {
    resumable = false;
    if (stage == Stage.INTERRUPTED) {
      deleteCopy();
    }
  }

  /** Returns the sink for the running transfer. */
  ChunkSink createSink() {
    return new ChunkSink() {
      private boolean aborted;

      @Override
      public void write(byte[] chunk, Runnable onWritten) {
        staging.write(
            chunk,
            () -> {
              if (!aborted) {
                onWritten.run();
              }
            });
      }

      @Override
      public void finish(Runnable onDurable) {
        staging.finish(
            () -> {
              staged = true;
              endCopy();
              onDurable.run();
            });
      }

      @Override
      public void abort() {
        aborted = true;
        interruptCopy();
      }
    };
  }

  private void interruptCopy() {
    if (!resumable || staging.findResumeCursor() == null) {
      deleteCopy();
      return;
    }
    stage = Stage.INTERRUPTED;
    checkExpiry(shard.node().loop().nanoTime());
  }

  private void checkExpiry(long interruptedNanos) {
    if (isObsolete() || shard.node().hasElapsed(RESUME_TIMEOUT, interruptedNanos)) {
      deleteCopy();
    } else {
      expiryTimer =
          shard.node().loop().schedule(CHECK_INTERVAL, () -> checkExpiry(interruptedNanos));
    }
  }

  private boolean isObsolete() {
    Epoch latest = shard.node().control().getEpoch();
    return shard.state().getPosition() > standbyPosition
        || (latest.number() > image.epoch().number() && !latest.replicating());
  }

  private void deleteCopy() {
    expiryTimer.cancel();
    staging.abort();
    endCopy();
  }

  private void endCopy() {
    stage = Stage.ENDED;
    onEnded.accept(this);
  }
}
