package io.twoshape.orchestrator.api;

import io.twoshape.core.codec.Since;
import io.twoshape.core.epoch.EpochSummary;
import org.jspecify.annotations.Nullable;

/**
 * Who did what, and when.
 *
 * @param epoch the epoch after the action
 * @param cutover null unless the action is a cutover's decision
 */
public record HistoryEntry(
    long timeMillis,
    String operator,
    String action,
    EpochSummary epoch,
    @Since(2) @Nullable CutoverTrace cutover) {
  public HistoryEntry withCutover(CutoverTrace timeline) {
    return new HistoryEntry(timeMillis, operator, action, epoch, timeline);
  }
}
