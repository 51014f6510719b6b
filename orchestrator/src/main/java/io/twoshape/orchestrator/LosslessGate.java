package io.twoshape.orchestrator;

import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.GatedStep;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.orchestrator.log.Goal;
import io.twoshape.orchestrator.log.WorkState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps contract from deleting source values that cannot be recovered from the target shape.
 *
 * <p>A shard accepts source-shape writes until contract reaches its log, so a reported count of 0
 * proves nothing by itself. Once the other gates are open, every shard commits a fence after which
 * its count cannot increase, and only counts that were reported with that fence decide. The fence
 * is in the control log, so no shard removes it while a contract that relies on it can still
 * commit.
 */
final class LosslessGate {
  private static final String NAME = "lossless";

  /**
   * A new fence needs a new count, which can be a scan of the table. So a fence outlasts other
   * gates that close for less than this, as they do under load and for a new leader.
   */
  private static final Duration UNNEEDED_FENCE_TIMEOUT = Duration.ofSeconds(10);

  private final LeaderContext context;
  private final ControlState state;
  private final ShardBarrier fenceReported;
  private long lastNeededNanos;

  LosslessGate(LeaderContext context) {
    this.context = context;
    state = context.state();
    fenceReported = new ShardBarrier(context.getShardCount());
    lastNeededNanos = context.loop().nanoTime();
  }

  /** Returns whether the primary's {@code status} is the last to report the current fence. */
  boolean observeStatus(ShardStatus status) {
    fenceReported.setId(state.getWork().lossFenceId());
    return fenceReported.recordAcknowledgement(status.work().loss().fenceId(), status);
  }

  /** Returns the number of lossy rows, or {@link Status#UNKNOWN} unless every shard reports one. */
  long countLossyRows() {
    List<ShardStatus.Loss> counts = listCounts();
    return retiresShape() && counts.size() == context.getShardCount()
        ? sumCounts(counts)
        : Status.UNKNOWN;
  }

  /** Returns this gate for a contract step whose other gates are {@code otherGates}. */
  Gate createGate(boolean acceptLoss, List<Gate> otherGates) {
    if (!retiresShape()) {
      return new Gate(NAME, true, "the plan retires no shape");
    }
    long lossyCount = countLossyRows();
    if (acceptLoss) {
      return new Gate(
          NAME,
          true,
          "--accept-loss skips this gate"
              + (lossyCount > 0 ? "; " + describeLoss(lossyCount) : ""));
    }
    if (lossyCount == Status.UNKNOWN) {
      return new Gate(
          NAME,
          false,
          listCounts().size()
              + " of "
              + context.getShardCount()
              + " shards report a verified count of lossy rows");
    }
    if (lossyCount > 0) {
      return new Gate(NAME, false, describeRefusal(lossyCount));
    }
    if (state.getGoal() != null && areOthersOpen(otherGates) && !isFenced()) {
      return new Gate(NAME, false, "waiting for every shard to confirm that it has no lossy row");
    }
    return new Gate(NAME, true, "every old value can be recovered from the new shape");
  }

  /** Returns why contract is refused. Only fenced counts are known to include the last writes. */
  Optional<String> findFault() {
    long lossyCount = isFenced() ? countLossyRows() : 0;
    return lossyCount > 0 && isCheckRequested()
        ? Optional.of(NAME + ": " + describeRefusal(lossyCount))
        : Optional.empty();
  }

  /** Sets or removes the fence. {@code nextStep} evaluates the gates of the goal's next step. */
  List<Change> planChanges(Supplier<@Nullable GatedStep> nextStep) {
    WorkState work = state.getWork();
    GatedStep step = isCheckRequested() ? nextStep.get() : null;
    // A known loss is refused at once, not after a quiet period that may take an hour.
    boolean fenceNeeded = step != null && (areOthersOpen(step.gates()) || countLossyRows() > 0);
    if (fenceNeeded) {
      lastNeededNanos = context.loop().nanoTime();
      return work.lossFenceId() == 0 ? List.of(work.startLossFence()) : List.of();
    }
    // The count of an earlier fence is void after another verification.
    boolean keepsFence =
        step != null
            && work.verificationId() == 0
            && !context.loop().hasElapsed(UNNEEDED_FENCE_TIMEOUT, lastNeededNanos);
    return work.lossFenceId() == 0 || keepsFence ? List.of() : List.of(work.removeLossFence());
  }

  private boolean isCheckRequested() {
    Goal goal = state.getGoal();
    return goal != null
        && goal.command() instanceof Command.Advance advance
        && advance.to() == Phase.CONTRACT
        && !advance.acceptLoss()
        && context.getEpoch().phase() == Phase.SITE_CUTOVER
        && retiresShape();
  }

  private boolean retiresShape() {
    return Transitions.findChangingTable(context.getEpoch())
        .filter(Table::hasTwoReadableShapes)
        .isPresent();
  }

  private boolean isFenced() {
    long fenceId = state.getWork().lossFenceId();
    return fenceId != 0
        && listCounts().stream().filter(loss -> loss.fenceId() == fenceId).count()
            == context.getShardCount();
  }

  /**
   * Returns the reported counts that are based on the last verdict's verification or a later one.
   */
  private List<ShardStatus.Loss> listCounts() {
    WorkState.Verdict verdict = state.getWork().verdict();
    return verdict == null
        ? List.of()
        : context.listStatuses(context.getEpoch().primarySite()).stream()
            .map(status -> status.work().loss())
            .filter(loss -> loss.verificationId() >= verdict.id())
            .toList();
  }

  private static long sumCounts(List<ShardStatus.Loss> counts) {
    // Only a nondeterministic translator makes a count negative, which must not cancel another.
    return counts.stream().mapToLong(loss -> Math.abs(loss.lossyCount())).sum();
  }

  private static boolean areOthersOpen(List<Gate> gates) {
    return gates.stream().allMatch(gate -> gate.open() || gate.name().equals(NAME));
  }

  private static String describeLoss(long lossyCount) {
    return lossyCount
        + (lossyCount == 1 ? " row has" : " rows have")
        + " an old value that cannot be recovered from the new shape";
  }

  private static String describeRefusal(long lossyCount) {
    return describeLoss(lossyCount)
        + "; 'migrate rows --lossy' lists them; correct the rows or the plan, or pass --accept-loss";
  }
}
