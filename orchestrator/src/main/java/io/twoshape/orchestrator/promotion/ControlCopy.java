package io.twoshape.orchestrator.promotion;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.orchestrator.log.WorkState;
import io.twoshape.raft.log.LogPosition;
import java.util.Comparator;

/**
 * What one control node of the surviving site holds.
 *
 * @param position the log's last entry, which may be uncommitted
 * @param voterCount that of the committed membership
 * @param loggedEpoch the epoch after that entry
 * @param committedEpoch the newest epoch that the node knows to be committed
 * @param mismatch the difference that the last verification found; empty if none
 */
public record ControlCopy(
    LogPosition position,
    boolean leading,
    int voterCount,
    Epoch loggedEpoch,
    Epoch committedEpoch,
    String mismatch) {
  /** The last in this order continues the control log. */
  public static final Comparator<ControlCopy> ORDER =
      Comparator.comparing(ControlCopy::leading).thenComparing(ControlCopy::position);

  /** {@code state} is the one after the log's last entry. */
  public static ControlCopy of(
      LogPosition position,
      boolean leading,
      int voterCount,
      ControlState state,
      Epoch committedEpoch) {
    WorkState.Verdict verdict = state.getWork().verdict();
    // A row that the plan cannot translate is the same at both sites.
    boolean differs = verdict != null && verdict.untranslatableCount() <= 0;
    return new ControlCopy(
        position,
        leading,
        voterCount,
        state.getEpoch(),
        committedEpoch,
        differs ? state.getWork().getMismatch() : "");
  }
}
