package io.twoshape.testkit.run;

import io.twoshape.checker.history.Event;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.server.ClusterException;
import io.twoshape.server.operator.OperatorClient;
import io.twoshape.testkit.database.MigrationScript;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.measure.RunListener;
import io.twoshape.testkit.measure.RunLog;
import io.twoshape.testkit.measure.RunRecorder;
import io.twoshape.testkit.probe.EpochWatch;
import io.twoshape.testkit.probe.FenceProber;
import io.twoshape.testkit.probe.GateWatch;
import io.twoshape.testkit.scenario.Scenario;
import io.twoshape.testkit.workload.ToolClient;
import io.twoshape.testkit.workload.Workload;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives the operator's commands, and records each in the history. */
final class MigrationOperator {

  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(10);

  private final OperatorClient operator;
  private final @Nullable MigrationScript script;
  private final Command.Start startCommand;
  private final @Nullable DecisionSite decideAt;
  private final Workload workload;
  private final ToolClient probeClient;
  private final FenceProber prober;
  private final RunRecorder recorder;
  private final RunDeadline deadline;
  private final RunListener listener;
  private EpochSummary epoch;
  private volatile boolean cutoverAccepted;

  /**
   * Whether an attempt from before this run is retained, so that even the first start raises
   * versions.
   */
  private final boolean hasEarlierAttempt;

  MigrationOperator(
      OperatorClient operator,
      @Nullable MigrationScript script,
      Command.Start startCommand,
      @Nullable DecisionSite decideAt,
      Workload workload,
      ToolClient probeClient,
      RunRecorder recorder,
      RunDeadline deadline,
      RunListener listener) {
    this.operator = operator;
    this.script = script;
    this.startCommand = startCommand;
    this.decideAt = decideAt;
    this.workload = workload;
    this.probeClient = probeClient;
    this.recorder = recorder;
    this.deadline = deadline;
    this.listener = listener;
    prober = new FenceProber(probeClient, workload);
    Status status = operator.getStatus();
    epoch = new EpochSummary(status.epoch(), status.phase(), status.primarySite(), status.sealed());
    hasEarlierAttempt = status.phase() == Phase.BASELINE && status.migration() != null;
  }

  void advanceTo(Phase target, boolean force, boolean acceptLoss) {
    for (Phase next : EnumSet.range(epoch.phase(), target).stream().skip(1).toList()) {
      runCommand(
          next == Phase.EXPAND
              ? startCommand
              : new Command.Advance(next, force, false, acceptLoss, decideAt),
          next == Phase.EXPAND && hasEarlierAttempt
              ? Event.Step.Kind.AMEND
              : Event.Step.Kind.ADVANCE,
          next == Phase.SITE_CUTOVER);
    }
  }

  void rollBackTo(Phase target, boolean force) {
    for (Phase previous :
        List.copyOf(EnumSet.range(target, epoch.phase())).reversed().stream().skip(1).toList()) {
      runCommand(
          new Command.Rollback(previous, force, false, decideAt),
          Event.Step.Kind.ROLLBACK,
          epoch.phase() == Phase.SITE_CUTOVER);
    }
  }

  void runCutover() {
    if (epoch.phase() == Phase.SITE_CUTOVER) {
      rollBackTo(Phase.READ_FLIP, false);
    } else {
      advanceTo(Phase.SITE_CUTOVER, false, false);
    }
  }

  void runCommand(Command command) {
    runCommand(command, Event.Step.Kind.OTHER, false);
  }

  private void runCommand(Command command, Event.Step.Kind kind, boolean movesPrimary) {
    deadline.requireNotReached();
    EpochSummary before = epoch;
    long sentMicros = RunClock.readMicros();
    try {
      if (script != null) {
        epoch = executeScript(script, movesPrimary);
      } else {
        epoch = movesPrimary ? executeCutover((Command.Goal) command) : executeCommand(command);
      }
    } finally {
      workload
          .history()
          .accept(
              new Event.Step(
                  kind,
                  sentMicros,
                  RunClock.readMicros(),
                  movesPrimary,
                  before,
                  epoch,
                  kind == Event.Step.Kind.AMEND ? 1 : 0));
    }
    listener.onMessage(
        "epoch %d: %s, primary site %s (%,.0f ms)"
            .formatted(
                epoch.number(),
                epoch.phase(),
                epoch.primarySite(),
                1e3 * RunClock.measureSecondsSince(sentMicros)));
  }

  void awaitProbes() {
    prober.awaitIdle();
  }

  /** A script only advances. Its epochs are numbered as the cluster's would be. */
  private EpochSummary executeScript(MigrationScript script, boolean movesPrimary) {
    Phase next =
        EnumSet.range(epoch.phase(), Phase.CONTRACT).stream().skip(1).findFirst().orElseThrow();
    long sentMicros = RunClock.readMicros();
    script.enterPhase(next);
    if (!movesPrimary) {
      return new EpochSummary(epoch.number() + 1, next, epoch.primarySite(), false);
    }
    EpochSummary after = new EpochSummary(epoch.number() + 2, next, Site.B, false);
    recorder.addCutover(
        new RunLog.CutoverRecord(
            Site.B,
            true,
            epoch.number(),
            after.number(),
            0,
            recorder
                .measureInterval(sentMicros)
                .extendBy(workload.scenario().cutoverWindow().afterActivation()),
            recorder.measureInterval(sentMicros)));
    return after;
  }

  private EpochSummary executeCutover(Command.Goal command) {
    Status status = operator.getStatus();
    prober.startProbing(status, epoch);
    EpochWatch watch = new EpochWatch(probeClient, status);
    cutoverAccepted = false;
    GateWatch gates = new GateWatch(() -> hasClosedGate(command));
    long sentMicros = RunClock.readMicros();
    EpochSummary after = epoch;
    try (watch;
        gates) {
      after = executeCommand(command);
      return after;
    } finally {
      prober.stopProbing();
      // A whole aborted attempt can pass between two polls of the gates, so the first seal bounds
      // it.
      long preflightMicros =
          Math.max(sentMicros, Math.min(gates.getLastClosedMicros(), watch.getLastOpenMicros()));
      Scenario.CutoverWindow window = workload.scenario().cutoverWindow();
      long startMicros =
          window.start() == Scenario.WindowStart.COMMAND ? sentMicros : preflightMicros;
      recorder.addCutover(
          new RunLog.CutoverRecord(
              epoch.primarySite().getOther(),
              after.primarySite() != epoch.primarySite(),
              epoch.number(),
              after.number(),
              (preflightMicros - sentMicros) / 1e3,
              recorder.measureInterval(startMicros).extendBy(window.afterActivation()),
              recorder.measureInterval(sentMicros)));
    }
  }

  /** The mirror gate is not measured until the control leader has accepted the command. */
  private boolean hasClosedGate(Command.Goal command) {
    if (!cutoverAccepted) {
      cutoverAccepted = !operator.getStatusSummary().goal().isEmpty();
      return true;
    }
    return operator.previewCommand(command) instanceof CommandResult.DryRun dryRun
        && dryRun.steps().stream().anyMatch(step -> step.findBlocker().isPresent());
  }

  private EpochSummary executeCommand(Command command) {
    try {
      return operator.execute(command, workload.scenario().stepTimeout(), this::onWaiting).epoch();
    } catch (ClusterException e) {
      deadline.requireNotReached();
      throw e;
    }
  }

  /** Cancels the command at the deadline. Its own result then says whether the epoch changed. */
  private void onWaiting(CommandResult.Waiting waiting) {
    listener.onProgress(Double.NaN, "waiting: " + waiting.blocker());
    if (deadline.isReached()) {
      listener.onMessage("cancelling the command, which waits for " + waiting.blocker());
      var _ =
          operator.submitCommand(
              OperatorClient.createRequest(
                  new Command.Cancel(), CommandRequest.ANY_EPOCH, Duration.ZERO, CANCEL_TIMEOUT),
              _ -> {});
    }
  }
}
