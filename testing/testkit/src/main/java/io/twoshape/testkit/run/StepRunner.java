package io.twoshape.testkit.run;

import io.twoshape.orchestrator.api.Command;
import io.twoshape.server.ClusterException;
import io.twoshape.server.operator.OperatorClient;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.database.ManagedProcess;
import io.twoshape.testkit.fault.ColdRestart;
import io.twoshape.testkit.fault.FaultInjector;
import io.twoshape.testkit.fault.LinkControl;
import io.twoshape.testkit.fault.StallInjector;
import io.twoshape.testkit.measure.HeapMonitor;
import io.twoshape.testkit.measure.Interval;
import io.twoshape.testkit.measure.LatencySummary;
import io.twoshape.testkit.measure.ResourceMonitor;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.measure.RunLog;
import io.twoshape.testkit.measure.RunRecorder;
import io.twoshape.testkit.scenario.Action;
import io.twoshape.testkit.scenario.Scenario;
import io.twoshape.testkit.scenario.ScenarioStep;
import io.twoshape.testkit.task.ExitGuard;
import io.twoshape.testkit.task.TaskGroup;
import io.twoshape.testkit.workload.GeneratorShare;
import io.twoshape.testkit.workload.LoadGenerator;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Runs a scenario's steps in order while the load runs, and samples the cluster meanwhile. */
final class StepRunner {
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(200);
  private static final Duration SHARD_STATUS_INTERVAL = Duration.ofMillis(250);
  private static final Duration RESOURCE_INTERVAL = Duration.ofSeconds(1);
  private static final int STATUS_INTERVAL_MILLIS_MIN = 250;
  // During a lag injection, replication gets this share of the bandwidth that the writes need.
  private static final double INJECTION_BANDWIDTH_SHARE = 0.02;

  private final RunContext context;
  private final Scenario scenario;
  private final LoadGenerator load;
  private final RunRecorder recorder;
  private final OperatorClient operatorClient;
  private final MigrationOperator operator;
  private final StatusWaiter waiter;
  private final LinkControl link;
  private final FaultInjector faults;
  private final StallInjector stalls;
  private final HeapMonitor heaps;
  private final ResourceMonitor resources;
  private final List<Integer> localNodeIds;
  private double backlogWarningSeconds = 1;

  StepRunner(
      RunContext context, Command.Start startCommand, LoadGenerator load, RunRecorder recorder) {
    this.context = context;
    this.load = load;
    this.recorder = recorder;
    scenario = context.workload().scenario();
    operatorClient = new OperatorClient(context.getCluster().getDirectory());
    operator =
        new MigrationOperator(
            operatorClient,
            context.database().findScript().orElse(null),
            startCommand,
            context.workload().scenario().decideAt(),
            context.workload(),
            context.probeClient(),
            recorder,
            context.deadline(),
            context.listener());
    waiter =
        new StatusWaiter(
            operatorClient, scenario.stepTimeout(), context.deadline(), context.listener());
    link = new LinkControl(context.database(), recorder);
    faults =
        new FaultInjector(
            context.database(),
            operatorClient,
            link,
            context.probeClient(),
            recorder,
            context.workload().seed());
    stalls = StallInjector.createFor(context.database(), recorder, context.workload().seed());
    heaps = new HeapMonitor(context.getCluster().getDirectory(), scenario.heapSampleInterval());
    resources = new ResourceMonitor(context.database(), heaps);
    localNodeIds = resources.getResources().stream().map(RunLog.NodeResources::id).toList();
  }

  void runSteps() {
    try (TaskGroup monitors = new TaskGroup();
        stalls) {
      // The control leader reads every shard's report for each summary.
      monitors.startRepeating(
          Duration.ofMillis(Math.max(STATUS_INTERVAL_MILLIS_MIN, context.workload().shardCount())),
          () -> recorder.addStatus(operatorClient.getStatusSummary()));
      if (scenario.postgres() != null) {
        monitors.startRepeating(
            SHARD_STATUS_INTERVAL, () -> recorder.addShardStatuses(operatorClient.getStatus()));
      }
      monitors.startRepeating(
          RESOURCE_INTERVAL, () -> resources.sampleNodes(recorder.measureElapsedSeconds()));
      monitors.startRepeating(
          RESOURCE_INTERVAL, () -> heaps.sampleIfDue(recorder.measureElapsedSeconds()));
      monitors.startRepeating(RESOURCE_INTERVAL, this::reportBacklog);
      for (int index = 0; index < scenario.steps().size(); index++) {
        runStep(index, scenario.steps().get(index));
      }
      awaitCutoverWindows();
    } finally {
      recorder.setNodeResources(resources.getResources());
      operator.awaitProbes();
    }
  }

  // It warns again only when the backlog has doubled.
  private void reportBacklog() {
    double backlogSeconds = load.measureBacklogSeconds();
    if (backlogSeconds > backlogWarningSeconds) {
      backlogWarningSeconds = 2 * backlogSeconds;
      recorder.reportMessage(
          "warning: the generator is %.1f s behind schedule; it needs more --threads or free cores"
              .formatted(backlogSeconds));
    }
  }

  private void runStep(int index, ScenarioStep step) {
    context.deadline().requireNotReached();
    context.listener().onStageStarted(step.name(), step.note());
    RunLog.CpuUsage cpuBefore = resources.measureCpu();
    long startMicros = RunClock.readMicros();
    try {
      faults.runWithFaults(step, () -> runAction(index, step.action()));
    } finally {
      recordStep(step, recorder.measureInterval(startMicros), cpuBefore);
    }
    requireProcessesHealthy();
  }

  private void recordStep(ScenarioStep step, Interval interval, RunLog.CpuUsage cpuBefore) {
    RunLog.CpuUsage cpuAfter = resources.measureCpu();
    recorder.addStep(
        new RunLog.StepRecord(
            step.name(),
            classifyAction(step.action()),
            interval,
            cpuAfter.computeCoresSince(cpuBefore, interval.computeSeconds())));
  }

  private void runAction(int index, Action action) {
    switch (action) {
      case Action.Wait wait -> sleepWithProgress(wait.duration());
      case Action.Advance advance ->
          operator.advanceTo(advance.phase(), advance.force(), advance.acceptLoss());
      case Action.Rollback rollback -> operator.rollBackTo(rollback.phase(), rollback.force());
      case Action.Await await -> waiter.awaitTask(await);
      case Action.Cutover _ -> operator.runCutover();
      case Action.LaggedCutover injection -> injectLag(injection);
      case Action.ControlWindows windows -> runControlWindows(windows);
      case Action.RestartSite restart ->
          new ColdRestart(context.getCluster()).restartSite(restart.site(), recorder);
      case Action.Stall stall -> stalls.setStalls(stall);
      case Action.RunCommand run -> operator.runCommand(run.command());
      case Action.Audit audit -> {
        long startMicros = RunClock.readMicros();
        BenchDatabase.TableShape shape =
            new BenchDatabase.TableShape(ShipmentGenerator.TABLE, audit.shape());
        context.auditor().auditRows(index, shape, GeneratorShare.WHOLE);
        context.auditor().completeAudit(index, shape, startMicros);
      }
      case Action.ClientAction clientAction -> {
        sleepWithProgress(load.computeDelay(clientAction));
        context.progress().publishStage(ProgressRows.FIRST_STEP + index);
        load.applyAction(clientAction);
      }
    }
  }

  private void runControlWindows(Action.ControlWindows windows) {
    awaitCutoverWindows();
    double lengthSeconds =
        LatencySummary.summarize(
                    recorder.listCutoverWindows().stream()
                        .map(window -> 1e3 * window.computeSeconds())
                        .toList())
                .p50Ms()
            / 1e3;
    double periodSeconds = Math.max(lengthSeconds, windows.interval().toNanos() / 1e9);
    double firstStartSeconds = recorder.measureElapsedSeconds();
    for (int index = 0; index < windows.count(); index++) {
      double startSeconds = firstStartSeconds + index * periodSeconds;
      sleepUntil(startSeconds + periodSeconds);
      recorder.addControlWindow(new Interval(startSeconds, startSeconds + lengthSeconds));
    }
  }

  /** A cutover's window ends after its step does. */
  private void awaitCutoverWindows() {
    recorder.listCutoverWindows().forEach(window -> sleepUntil(window.endSeconds()));
  }

  private void sleepUntil(double elapsedSeconds) {
    sleepWithProgress(
        Duration.ofNanos((long) (1e9 * (elapsedSeconds - recorder.measureElapsedSeconds()))));
  }

  private void injectLag(Action.LaggedCutover injection) {
    double writeMbitPerSecond =
        Math.max(1, scenario.load().writesPerSecond())
            * scenario.rows().bytesMax()
            * Byte.SIZE
            / 1e6;
    try (ExitGuard slowLink =
            new ExitGuard(
                link.slowLink(
                    new Scenario.Link(
                        link.getNormalRoundTrip(),
                        writeMbitPerSecond * INJECTION_BANDWIDTH_SHARE)));
        TaskGroup timer = new TaskGroup()) {
      waiter.awaitLag(injection.lag());
      recorder.reportMessage("asking for the cutover while the standby is behind");
      timer.startTask(
          () -> {
            RunClock.sleepFor(injection.hold());
            recorder.reportMessage("restoring the link");
            slowLink.close();
          });
      operator.runCutover();
    }
  }

  private void sleepWithProgress(Duration duration) {
    long startNanos = System.nanoTime();
    for (Duration remaining = duration;
        remaining.isPositive();
        remaining = duration.minusNanos(System.nanoTime() - startNanos)) {
      RunClock.sleepFor(Collections.min(List.of(remaining, PROGRESS_INTERVAL)));
      context.loops().requireHealthy();
      context.deadline().requireNotReached();
      context
          .listener()
          .onProgress((double) (System.nanoTime() - startNanos) / duration.toNanos(), "");
    }
  }

  // Every injected fault is undone by now, so a missing process has crashed.
  private void requireProcessesHealthy() {
    context.loops().requireHealthy();
    for (ManagedProcess process : context.database().listProcesses()) {
      if (process.findProcess().isEmpty()) {
        throw new ClusterException("a process has exited; see " + process.getLogFile());
      }
    }
    for (int nodeId : localNodeIds) {
      if (!context.getCluster().isRunning(nodeId)) {
        throw new ClusterException(
            "node %d has exited; see %s"
                .formatted(nodeId, context.getCluster().getDirectory().getLogFile(nodeId)));
      }
    }
  }

  private static RunLog.StepKind classifyAction(Action action) {
    return switch (action) {
      case Action.Wait wait when wait.baseline() -> RunLog.StepKind.BASELINE;
      case Action.Advance _, Action.Await _ -> RunLog.StepKind.MIGRATION;
      case Action.LaggedCutover _ -> RunLog.StepKind.LAG_INJECTION;
      default -> RunLog.StepKind.OTHER;
    };
  }
}
