package io.twoshape.orchestrator;

import com.google.common.collect.Comparators;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.log.Goal;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how long a seal may drain. The source must commit the seal first, so one whose disks are
 * slower than the configured timeout could never be left (journal/slow-disk-rollback-pause.md).
 */
final class DrainTimeouts {
  /** Leaves time for the decision, or one election, within the 2 s bound on refused writes. */
  private static final Duration EXTENDED_TIMEOUT = Duration.ofMillis(1500);

  /** Commands wait during a seal, so one on hung disks must end too. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(15);

  /** Above the interval of a node's reports, and below the default drain timeout. */
  private static final Duration SOURCE_SILENCE_MAX = Duration.ofMillis(400);

  /** Above the gaps between the elections that follow the loss of a rack. */
  private static final Duration DRAIN_GAP_MAX = Duration.ofMillis(150);

  /** An election delays a seal too, but rarely more often than this in succession. */
  private static final int TOLERATED_SLOW_SEAL_COUNT = 2;

  private final LeaderContext context;
  private final EpochTracker epochs;
  private final MirrorGate mirrorGate;
  private int slowSealCount;

  /** Holds for the rest of a seal, during which clients stop reporting the overload. */
  private boolean sourceSlow;

  /** The seal's highest observed age at which no source shard had committed it. */
  private Duration firstCommitAge = Duration.ZERO;

  /** The same, at which some source shard had not. */
  private Duration lastCommitAge = Duration.ZERO;

  DrainTimeouts(LeaderContext context, EpochTracker epochs, MirrorGate mirrorGate) {
    this.context = context;
    this.epochs = epochs;
    this.mirrorGate = mirrorGate;
  }

  /** Returns the timeout of the seal that has just committed. */
  Duration startSeal() {
    sourceSlow = false;
    firstCommitAge = Duration.ZERO;
    lastCommitAge = Duration.ZERO;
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

  /** Returns whether a seal may drain on at {@code age}. Poll it once its timeout has passed. */
  boolean tryExtendSeal(Duration age) {
    Command.PhaseChange command = findEligibleCommand();
    if (command == null) {
      return false;
    }

    sourceSlow |= isSourceSlow();
    boolean awaitsCommits = isSourceCommitting() && age.compareTo(COMMIT_TIMEOUT) < 0;
    if (awaitsCommits && !epochs.isActive()) {
      lastCommitAge = age;
      firstCommitAge = epochs.isCommittedByAnyShard() ? firstCommitAge : age;
    }
    return (sourceSlow && age.compareTo(EXTENDED_TIMEOUT) < 0)
        || (awaitsCommits
            && age.compareTo(computeCommitTime(command).plus(context.settings().drainTimeout()))
                < 0);
  }

  /**
   * Returns whether shards still drain in quick succession at {@code age}, for at most half a
   * timeout more. An abort would then end the pause hardly sooner, and cause a second one.
   */
  boolean isDrainEnding(Duration age) {
    Duration timeout = context.settings().drainTimeout();
    return epochs.hasStandbyProgressedWithin(DRAIN_GAP_MAX)
        && age.compareTo(timeout.plus(timeout.dividedBy(2))) < 0;
  }

  /** Returns the remedy for a seal that has timed out at {@code age}, or an empty string. */
  String describeRemedy(Duration age) {
    if (findEligibleCommand() == null || epochs.isActive()) {
      return "";
    }
    boolean needsSetting =
        age.compareTo(COMMIT_TIMEOUT) >= 0 || !context.shards().isAbortOrderedAfterSeal();
    return sourceSlow || age.compareTo(COMMIT_TIMEOUT) >= 0
        ? "; the source is too slow to commit the seal: repair its disks or, to accept a longer write pause, "
            + (needsSetting ? "raise drain_timeout_ms" : "pass --allow-saturated")
        : "";
  }

  /**
   * Returns the time that does not count against the drain timeout. Until a shard has committed the
   * seal, an abort would only add a commit to every shard's pause. On equal disks the last shard
   * takes up to twice as long as the first, since it waits for an fsync in progress. Waiting for a
   * still slower one would prolong the pause of healthy shards, which the operator must accept.
   */
  private Duration computeCommitTime(Command.PhaseChange command) {
    return command.allowSaturated() && sourceSlow
        ? lastCommitAge
        : Comparators.min(lastCommitAge, firstCommitAge.multipliedBy(2));
  }

  /** Without a report, a shard may have committed the seal long ago. */
  private boolean isSourceCommitting() {
    return context.shards().isAbortOrderedAfterSeal()
        && epochs.hasPrimaryReportedWithin(SOURCE_SILENCE_MAX)
        && context.listStatuses(context.getEpoch().primarySite()).size() == context.getShardCount();
  }

  /** Returns the goal's command, if it may leave a slow source. */
  private Command.@Nullable PhaseChange findEligibleCommand() {
    Goal goal = context.state().getGoal();
    return goal != null
            && goal.command() instanceof Command.PhaseChange change
            && (change instanceof Command.Rollback || change.allowSaturated())
        ? change
        : null;
  }

  private boolean isSourceSlow() {
    // A site without requests reports no overload, however slow its disks are.
    return slowSealCount > (mirrorGate.isSourceOverloaded() ? 0 : TOLERATED_SLOW_SEAL_COUNT);
  }
}
