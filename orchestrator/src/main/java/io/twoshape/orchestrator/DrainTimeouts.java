package io.twoshape.orchestrator;

import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.log.Goal;
import java.time.Duration;

/**
 * Chooses how long a seal may drain. The source must commit the seal first, so one whose disks are
 * slower than the configured timeout could never be left.
 */
final class DrainTimeouts {
  private static final int DOUBLING_COUNT_MAX = 5;

  /** An election delays a seal too, but rarely more often than this in succession. */
  private static final int TOLERATED_SLOW_SEAL_COUNT = 2;

  private final LeaderContext context;
  private final EpochTracker epochs;
  private final MirrorGate mirrorGate;
  private int slowSealCount;

  DrainTimeouts(LeaderContext context, EpochTracker epochs, MirrorGate mirrorGate) {
    this.context = context;
    this.epochs = epochs;
    this.mirrorGate = mirrorGate;
  }

  /** Returns the timeout of the seal that has just committed. */
  Duration startSeal() {
    Duration timeout = context.settings().drainTimeout();
    context
        .loop()
        .schedule(
            timeout.dividedBy(2),
            () ->
                slowSealCount =
                    epochs.isActive() || !context.getEpoch().sealed() ? 0 : slowSealCount + 1);
    return timeout.multipliedBy(1L << Math.clamp(countDoublings(), 0, DOUBLING_COUNT_MAX));
  }

  private int countDoublings() {
    Goal goal = context.state().getGoal();
    if (goal == null
        || !(goal.command() instanceof Command.PhaseChange change)
        || !(change instanceof Command.Rollback || change.allowSaturated())) {
      return 0;
    }
    // A site without requests reports no overload, however slow its disks are.
    return Math.min(
        goal.abortCount(),
        mirrorGate.isSourceOverloaded()
            ? slowSealCount
            : slowSealCount - TOLERATED_SLOW_SEAL_COUNT);
  }
}
