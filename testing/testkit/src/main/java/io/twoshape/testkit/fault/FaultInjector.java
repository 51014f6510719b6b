package io.twoshape.testkit.fault;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.operator.OperatorClient;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.database.ManagedProcess;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.measure.RunLog;
import io.twoshape.testkit.measure.RunRecorder;
import io.twoshape.testkit.probe.EpochWatch;
import io.twoshape.testkit.scenario.Action;
import io.twoshape.testkit.scenario.Fault;
import io.twoshape.testkit.scenario.ScenarioStep;
import io.twoshape.testkit.task.ExitGuard;
import io.twoshape.testkit.task.TaskGroup;
import io.twoshape.testkit.workload.ToolClient;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** Runs a step together with its faults, and then waits until the cluster has fully recovered. */
public final class FaultInjector {
  private record ChosenFault(
      String stepName,
      Fault fault,
      Fault.Kind kind,
      String targetName,
      IntSupplier nodeFinder,
      Optional<ManagedProcess> process) {}

  private final BenchDatabase database;
  private final LocalCluster cluster;
  private final OperatorClient operator;
  private final ToolClient probeClient;
  private final FaultActions actions;
  private final RunRecorder recorder;
  private final RandomGenerator random;

  public FaultInjector(
      BenchDatabase database,
      OperatorClient operator,
      LinkControl link,
      ToolClient probeClient,
      RunRecorder recorder,
      long seed) {
    this.database = database;
    cluster = database.getCluster();
    this.operator = operator;
    this.probeClient = probeClient;
    this.recorder = recorder;
    actions = new FaultActions(cluster, operator, link);
    random = new SplittableRandom(seed);
  }

  public void runWithFaults(ScenarioStep step, Runnable action) {
    if (step.faults().isEmpty()) {
      action.run();
      return;
    }
    Status status = operator.getStatus();
    // A cutover can move the control leader before its seal. Faults of one trigger share the
    // lookup.
    Map<Fault.Trigger, Integer> controlLeaderIds = new ConcurrentHashMap<>();
    try (TaskGroup faultTasks = new TaskGroup();
        EpochWatch watch = new EpochWatch(probeClient, status)) {
      for (Fault fault : step.faults()) {
        ChosenFault chosen =
            chooseFault(
                step.name(),
                fault,
                status,
                () ->
                    controlLeaderIds.computeIfAbsent(fault.trigger(), _ -> operator.getLeaderId()));
        faultTasks.startTask(() -> runFault(chosen, watch));
      }
      if (step.action() instanceof Action.Wait) {
        // No epoch can change, and polling through a long wait would only add load.
        watch.close();
      }
      action.run();
    }
    // A replica that is still recovering counts as failed, so the next fault must wait for it.
    cluster.awaitReady(FaultActions.REPAIR_TIMEOUT);
  }

  private ChosenFault chooseFault(
      String stepName, Fault fault, Status status, IntSupplier controlLeaderId) {
    Fault.Kind kind = fault.kinds().get(random.nextInt(fault.kinds().size()));
    if (!kind.needsTarget()) {
      return new ChosenFault(
          stepName, fault, kind, "link", () -> NodeInfo.NO_NODE, Optional.empty());
    }
    Fault.Target target = fault.targets().get(random.nextInt(fault.targets().size()));
    int shardCount = cluster.getDirectory().getConfig().shardCount();
    int shard = fault.shard() == null ? random.nextInt(shardCount) : fault.shard() % shardCount;
    Optional<ManagedProcess> process = database.findProcess(target, shard, status.primarySite());
    return new ChosenFault(
        stepName,
        fault,
        kind,
        formatConstant(target),
        () ->
            process.isPresent()
                ? NodeInfo.NO_NODE
                : FaultTargets.findNodeId(target, shard, status, controlLeaderId),
        process);
  }

  private void runFault(ChosenFault chosen, EpochWatch watch) {
    Fault fault = chosen.fault();
    if (!watch.awaitEvent(fault.trigger())) {
      recorder.addFaultWarning(
          "fault %s was not injected: step '%s' ended before a %s was seen"
              .formatted(
                  formatConstant(chosen.kind()),
                  chosen.stepName(),
                  formatConstant(fault.trigger())));
      return;
    }
    int nodeId = chosen.nodeFinder().getAsInt();
    RunClock.sleepFor(fault.delay());
    Runnable undo =
        chosen
            .process()
            .map(process -> actions.injectFault(chosen.kind(), process))
            .orElseGet(() -> actions.injectFault(chosen.kind(), nodeId, fault.slowLink()));
    long injectedMicros = RunClock.readMicros();
    try (var _ = new ExitGuard(undo)) {
      RunClock.sleepFor(chosen.kind() == Fault.Kind.RESTART ? Duration.ZERO : fault.duration());
    }
    recorder.addFault(
        new RunLog.FaultRecord(
            chosen.stepName(),
            formatConstant(chosen.kind()),
            chosen.targetName(),
            nodeId,
            recorder.measureInterval(injectedMicros),
            watch.wasSealedAt(injectedMicros)));
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
