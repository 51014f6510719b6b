package io.twoshape.orchestrator.log;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Since;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The command that each control leader pursues.
 *
 * @param command an advance or a rollback names its target phase
 * @param stepTaken whether at least one of its epochs has committed
 * @param heldByLag whether replication lag has held its cutover back
 * @param paused whether {@code migrate pause} has stopped it
 * @param deadlineMillis the wall-clock time from which it takes no step; or {@link #NO_DEADLINE}
 * @param voterSite the site to which a release before 0.5.0 moved the control voters for the
 *     cutover; otherwise null
 * @param voterMoveStartMillis unused; those releases stored the start of that move
 */
public record Goal(
    String requestId,
    String operator,
    Command.Goal command,
    boolean stepTaken,
    boolean heldByLag,
    int abortCount,
    @Since(2) boolean paused,
    @Since(2) long deadlineMillis,
    @Since(2) @Nullable Site voterSite,
    @Since(2) long voterMoveStartMillis) {
  public static final long NO_DEADLINE = 0;

  public Goal markStepTaken() {
    return new Goal(
        requestId,
        operator,
        command,
        true,
        heldByLag,
        abortCount,
        paused,
        deadlineMillis,
        voterSite,
        voterMoveStartMillis);
  }

  public Goal markHeldByLag() {
    return new Goal(
        requestId,
        operator,
        command,
        stepTaken,
        true,
        abortCount,
        paused,
        deadlineMillis,
        voterSite,
        voterMoveStartMillis);
  }

  public Goal countAbort() {
    return new Goal(
        requestId,
        operator,
        command,
        stepTaken,
        heldByLag,
        abortCount + 1,
        paused,
        deadlineMillis,
        voterSite,
        voterMoveStartMillis);
  }

  public Goal withPaused(boolean newPaused) {
    return new Goal(
        requestId,
        operator,
        command,
        stepTaken,
        heldByLag,
        abortCount,
        newPaused,
        deadlineMillis,
        voterSite,
        voterMoveStartMillis);
  }

  public boolean isExpired(long nowMillis) {
    return deadlineMillis != NO_DEADLINE && nowMillis - deadlineMillis >= 0;
  }

  /** Returns the changes that end this goal with {@code result}. */
  public List<Change> finishWith(CommandResult result) {
    return List.of(
        new Change.GoalChange(null), new Change.DeduplicationEntry(requestId, result, 0));
  }
}
