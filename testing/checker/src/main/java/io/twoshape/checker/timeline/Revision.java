package io.twoshape.checker.timeline;

import io.twoshape.checker.model.PlanChain;
import io.twoshape.checker.model.PlanModel;
import io.twoshape.checker.model.RowState;
import org.jspecify.annotations.Nullable;

/**
 * An expand, amendment or discard, after which a table's derived values are computed again. Each
 * row meets it at one instant between {@code sentMicros} and {@code completedMicros}.
 *
 * @param epoch the first epoch that has the new values
 * @param retainedPlan the earlier attempt whose written columns are kept, if any
 * @param raisesFloor whether each row may get one new version. A first expand gives none
 */
public record Revision(
    long epoch,
    long sentMicros,
    long completedMicros,
    PlanChain chain,
    PlanModel plan,
    @Nullable PlanModel retainedPlan,
    boolean raisesFloor) {
  public RowState applyTo(RowState row) {
    return chain.deriveAgain(row, plan, retainedPlan);
  }

  /**
   * Returns whether a row that changes from {@code before} to {@code after} must get a new version.
   */
  public boolean requiresNewVersion(RowState before, RowState after) {
    return raisesFloor
        && !(before.hasEqualValues(after, plan.getSource())
            && before.hasEqualValues(after, plan.getTarget()));
  }
}
