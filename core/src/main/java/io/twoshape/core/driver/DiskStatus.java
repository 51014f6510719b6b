package io.twoshape.core.driver;

import io.twoshape.core.runtime.Disk;
import java.util.OptionalLong;

/**
 * A node's disk, and the log that it retains for lagging replicas and the standby.
 *
 * @param logNeededBytes the entries that a reader has not confirmed
 * @param logCapacityBytes the bound on {@code logNeededBytes}, past which a shard is copied again
 * @param logBytesPerSecond the log's write rate over about the last minute
 * @param erasureWaiting whether purged columns stay in the log because a reader needs them
 */
public record DiskStatus(
    Disk.Space space,
    long logNeededBytes,
    long logCapacityBytes,
    long logBytesPerSecond,
    boolean erasureWaiting) {
  /** Returns the free bytes beyond the 20% that the retained log leaves, which may be negative. */
  public static long computeSpareBytes(Disk.Space space) {
    return space.freeBytes() - space.totalBytes() / 5;
  }

  public boolean isLogHalfFull() {
    return logNeededBytes > logCapacityBytes / 2;
  }

  /** Returns how much longer a reader may be away, or empty if nothing is being written. */
  public OptionalLong computeCoveredOutageSeconds() {
    return logBytesPerSecond == 0
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(0, logCapacityBytes - logNeededBytes) / logBytesPerSecond);
  }
}
