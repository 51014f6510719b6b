package io.twoshape.orchestrator;

import com.google.common.collect.Comparators;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.log.Goal;
import java.time.Duration;

/**
 * Chooses how long a seal may drain. The source must commit the seal first, so one whose disks are
 * slower than the configured timeout could never be left.
 */
final class DrainTimeouts {
  /** Leaves time for the decision, or one election, within the 2 s bound on refused writes. */
  private static final Duration EXTENDED_TIMEOUT = Duration.ofMillis(1500);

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
    return timeout;
  }

  /** Returns how much longer a seal may drain once that timeout has passed. */
  Duration computeExtension() {
    Duration timeout = context.settings().drainTimeout();
    return isSourceSlow()
        ? Comparators.max(timeout, EXTENDED_TIMEOUT).minus(timeout)
        : Duration.ZERO;
  }

  /** Returns the remedy for a seal that has timed out, or an empty string. */
  String describeRemedy() {
    return isSourceSlow() && !epochs.isActive()
        ? "; the source is too slow to commit the seal: repair its disks or, to accept a longer write pause, raise drain_timeout_ms"
        : "";
  }

  private boolean isSourceSlow() {
    Goal goal = context.state().getGoal();
    if (goal == null
        || !(goal.command() instanceof Command.PhaseChange change)
        || !(change instanceof Command.Rollback || change.allowSaturated())) {
      return false;
    }
    // A site without requests reports no overload, however slow its disks are.
    return slowSealCount > (mirrorGate.isSourceOverloaded() ? 0 : TOLERATED_SLOW_SEAL_COUNT);
  }
}
