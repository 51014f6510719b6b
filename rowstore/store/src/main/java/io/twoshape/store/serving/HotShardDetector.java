package io.twoshape.store.serving;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.Operation;
import io.twoshape.store.shard.StoreSettings;
import java.time.Duration;

/** Detects a shard that is served so fast that its node's backlog is due to load, not slowness. */
public final class HotShardDetector {
  private static final Duration WINDOW = Duration.ofSeconds(1);

  /**
   * Of the rate above which writes queue. A shard with a full queue is served at about that rate.
   */
  private static final double HOT_SHARE = 0.75;

  private final EventLoop loop;
  private final double hotRowsPerNano;
  private long windowStartNanos;
  private long rowCount;
  private boolean hot;

  public HotShardDetector(StoreSettings settings, EventLoop loop) {
    this.loop = loop;
    hotRowsPerNano = HOT_SHARE * settings.shardRowsPerMilli() * 1e-6;
    windowStartNanos = loop.nanoTime();
  }

  public void countCall(ServerCall call) {
    rowCount +=
        call.request().operation() instanceof Operation.Write write ? write.mutations().size() : 1;
  }

  /** Ends the window if it is due, and returns the verdict of the last complete one. */
  public boolean checkHot() {
    if (loop.hasElapsed(WINDOW, windowStartNanos)) {
      hot = rowCount > hotRowsPerNano * loop.computeElapsedNanos(windowStartNanos);
      rowCount = 0;
      windowStartNanos = loop.nanoTime();
    }
    return hot;
  }
}
