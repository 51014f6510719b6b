package io.twoshape.orchestrator;

import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.MirrorReport;
import io.twoshape.core.driver.MirrorStatistics;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.GatedStep;
import io.twoshape.orchestrator.log.Goal;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has the app servers mirror their requests to a cutover's target, and opens once they see both
 * sites serve the whole load in time (journal/mirrored-requests.md).
 */
final class MirrorGate {
  private static final String NAME = "mirror";

  /** Only time opens the last two, so mirroring runs meanwhile. */
  private static final Set<String> CONCURRENT_GATE_NAMES =
      Set.of(NAME, "switch-interval", "retry-delay");

  /** Mirroring can itself close another gate briefly, and must then go on warming the target. */
  private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(5);

  private static final int LISTED_CLIENT_COUNT_MAX = 5;

  /**
   * Lets any backlog from the mirroring drain, so that it adds to neither the lag nor the pause.
   */
  private static final Duration COOL_DOWN = Duration.ofMillis(500);

  private static final Duration PROOF_AGE_MAX = Duration.ofSeconds(10);

  /** For a minority of clients that the mirroring has overloaded. */
  private static final Duration OVERLOAD_COOL_DOWN = Duration.ofSeconds(2);

  /** A shorter overload may be a burst, or the mirroring's own, and must not skip the proof. */
  private static final Duration OVERLOAD_PERIOD = Duration.ofMillis(1800);

  private static final Duration OVERLOAD_GAP_MAX = Duration.ofMillis(700);

  private record Proof(String summary, long nanos, Duration coolDown) {}

  private final LeaderContext context;
  private ShardDriver.@Nullable Mirroring mirroring;
  private @Nullable Proof proof;
  private long lastDueNanos;
  private long overloadStartNanos;
  private long lastOverloadNanos;
  private boolean sourceSaturated;
  private long lastUnsaturatedMirroringNanos;
  private @Nullable MirrorEvaluator evaluator;

  MirrorGate(LeaderContext context) {
    this.context = context;
    lastOverloadNanos = context.loop().nanoTime() - OVERLOAD_GAP_MAX.toNanos();
    lastUnsaturatedMirroringNanos = context.loop().nanoTime() - OVERLOAD_PERIOD.toNanos();
  }

  /**
   * Starts, judges and stops the mirroring. It must precede each decision about {@code nextStep}.
   */
  void updateMirroring(Supplier<@Nullable GatedStep> nextStep) {
    GatedStep step = needsProof() ? nextStep.get() : null;
    if (step == null || step.gates().stream().noneMatch(gate -> gate.name().equals(NAME))) {
      proof = null;
      evaluator = null;
      stopMirroring();
    } else if (proof == null || hasElapsed(PROOF_AGE_MAX, proof.nanos)) {
      proof = null;
      followOtherGates(step.gates());
      evaluateReports(listReports());
    }
  }

  void observeSourceSaturation(boolean saturated) {
    sourceSaturated = saturated;
    if (!saturated && mirroring != null) {
      lastUnsaturatedMirroringNanos = context.loop().nanoTime();
    }
  }

  /**
   * Returns whether the source's nodes or the app servers see an overload that the mirroring does
   * not explain.
   */
  boolean isSourceOverloaded() {
    if (sourceSaturated && hasElapsed(OVERLOAD_PERIOD, lastUnsaturatedMirroringNanos)) {
      return true;
    }
    return !hasElapsed(OVERLOAD_GAP_MAX, lastOverloadNanos)
        && lastOverloadNanos - overloadStartNanos >= OVERLOAD_PERIOD.toNanos();
  }

  Gate createGate(Command.PhaseChange command, boolean leavesOverload) {
    if (command.allowSaturated()) {
      return new Gate(NAME, true, "--allow-saturated skips this gate");
    }
    if (leavesOverload) {
      return new Gate(
          NAME, true, "a rollback from a saturated site does not wait for mirrored requests");
    }

    if (proof != null) {
      return new Gate(NAME, hasElapsed(proof.coolDown, proof.nanos), proof.summary);
    }
    if (mirroring == null) {
      return new Gate(
          NAME,
          true,
          "not measured yet; app servers start to mirror when the command's other gates are open");
    }
    List<MirrorReport> reports = mirroring.listReports();
    if (reports == null) {
      return new Gate(NAME, false, "no app server has reported on its mirrored requests yet");
    }
    if (reports.isEmpty()) {
      return new Gate(NAME, true, "no app server mirrors requests");
    }
    return new Gate(
        NAME,
        false,
        summarizeReports(reports)
            + "; the target is warming up. If this lasts, reduce the load, or use --allow-saturated");
  }

  private void followOtherGates(List<Gate> gates) {
    if (isRollingBack()
        || gates.stream()
            .allMatch(gate -> gate.open() || CONCURRENT_GATE_NAMES.contains(gate.name()))) {
      lastDueNanos = context.loop().nanoTime();
      if (mirroring == null) {
        mirroring =
            context.shards().startMirroring(context.settings().cutoverLagMax()).orElse(null);
      }
      if (evaluator == null) {
        evaluator = new MirrorEvaluator(context.loop(), countTargetLeaderNodes());
      }
    } else if (hasElapsed(BLOCKED_TIMEOUT, lastDueNanos)) {
      stopMirroring();
    }
  }

  private long countTargetLeaderNodes() {
    return context.listStatuses(context.getEpoch().primarySite().getOther()).stream()
        .map(ShardStatus::leaderId)
        .distinct()
        .count();
  }

  private void evaluateReports(List<MirrorReport> reports) {
    long nowNanos = context.loop().nanoTime();
    if (MirrorEvaluator.isSourceOverloaded(reports)) {
      overloadStartNanos =
          hasElapsed(OVERLOAD_GAP_MAX, lastOverloadNanos) ? nowNanos : overloadStartNanos;
      lastOverloadNanos = nowNanos;
    }
    if (evaluator != null && evaluator.evaluateReports(reports)) {
      boolean anyOverloaded =
          reports.stream().anyMatch(report -> !report.statistics().source().isWithinLimit());
      proof =
          new Proof(
              summarizeReports(reports), nowNanos, anyOverloaded ? OVERLOAD_COOL_DOWN : COOL_DOWN);
      stopMirroring();
    }
  }

  private String summarizeReports(List<MirrorReport> reports) {
    List<MirrorReport> failing =
        reports.stream().filter(report -> MirrorEvaluator.isFailing(report.statistics())).toList();
    return "%d of %d clients have all their requests served at both sites with a delay under %d ms%s"
        .formatted(
            reports.size() - failing.size(),
            reports.size(),
            context.settings().cutoverLagMax().toMillis(),
            describeFailures(failing));
  }

  private boolean hasElapsed(Duration duration, long sinceNanos) {
    return context.loop().nanoTime() - sinceNanos >= duration.toNanos();
  }

  private boolean needsProof() {
    Goal goal = context.state().getGoal();
    return goal != null
        && !goal.paused()
        && goal.command() instanceof Command.PhaseChange change
        && !change.allowSaturated();
  }

  /**
   * A rollback mirrors at once, since the reports may show the overload that closes its other
   * gates.
   */
  private boolean isRollingBack() {
    return Objects.requireNonNull(context.state().getGoal()).command() instanceof Command.Rollback;
  }

  private void stopMirroring() {
    if (mirroring != null) {
      mirroring.stop();
      mirroring = null;
    }
  }

  private List<MirrorReport> listReports() {
    return mirroring == null
        ? List.of()
        : Objects.requireNonNullElse(mirroring.listReports(), List.of());
  }

  private static String describeFailures(List<MirrorReport> failing) {
    return failing.stream()
        .collect(
            Collectors.toMap(
                MirrorReport::clientName, report -> report, (first, _) -> first, TreeMap::new))
        .values()
        .stream()
        .limit(LISTED_CLIENT_COUNT_MAX)
        .map(report -> "; " + report.clientName() + " " + describeFailure(report.statistics()))
        .collect(Collectors.joining());
  }

  private static String describeFailure(MirrorStatistics statistics) {
    if (!statistics.source().isWithinLimit()) {
      return "times out at source node " + statistics.source().failedNodeId();
    }
    if (!statistics.target().isWithinLimit()) {
      ErrorCode refusal = statistics.target().refusal();
      return (refusal == null ? "times out" : "gets " + refusal)
          + " at target node "
          + statistics.target().failedNodeId();
    }
    return "mirrors "
        + statistics.target().requestCount()
        + " of "
        + statistics.source().requestCount()
        + " requests";
  }
}
