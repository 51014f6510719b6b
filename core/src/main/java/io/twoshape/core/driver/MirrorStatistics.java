package io.twoshape.core.driver;

import io.twoshape.core.row.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * What one client measured in one interval before a cutover.
 *
 * @param clientId distinguishes clients that have the same name
 * @param source its real requests
 * @param target the copies of them that it sent to the standby
 * @param diskReadCount the copies whose rows were not in memory
 * @param partialRateAccepted whether the client keeps its rate low, because the target has just
 *     served its load or because the copies delayed its real requests
 */
public record MirrorStatistics(
    long clientId,
    Latencies source,
    Latencies target,
    int diskReadCount,
    boolean partialRateAccepted) {
  /**
   * The requests to one site.
   *
   * @param failedCount those that were not served within the latency limit
   * @param failedNodeId the node of one of those
   * @param refusal that node's answer; null if it had none in time
   * @param meanDelayMicros by how much the others' mean latency exceeds their lowest
   */
  public record Latencies(
      int requestCount,
      int failedCount,
      int failedNodeId,
      @Nullable ErrorCode refusal,
      long meanDelayMicros) {
    /** Returns whether the 99th percentile is within the limit. */
    public boolean isWithinLimit() {
      return failedCount <= requestCount / 100;
    }
  }

  /** Returns whether the client has reached the rate that it needs to. */
  public boolean isFullyMirrored() {
    return partialRateAccepted || target.requestCount >= source.requestCount;
  }
}
