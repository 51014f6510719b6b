package io.twoshape.testkit.run;

import io.twoshape.orchestrator.api.Command;
import io.twoshape.server.operator.OperatorClient;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.fault.NodeFaults;
import io.twoshape.testkit.measure.LoadMeasurements;
import io.twoshape.testkit.measure.MachineMonitor;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.measure.RunListener;
import io.twoshape.testkit.measure.RunLog;
import io.twoshape.testkit.measure.RunRecorder;
import io.twoshape.testkit.report.GeneratorReport;
import io.twoshape.testkit.scenario.Fault;
import io.twoshape.testkit.scenario.Scenario;
import io.twoshape.testkit.workload.LoadGenerator;
import io.twoshape.testkit.workload.Workload;
import java.time.Duration;
import java.util.Map;

/**
 * The part of generator 1, which runs the steps and announces each stage to the other generators.
 */
final class CoordinatorRun {
  private final RunContext context;
  private final Workload workload;
  private final ProgressRows progress;
  private final RunListener listener;

  CoordinatorRun(RunContext context) {
    this.context = context;
    workload = context.workload();
    progress = context.progress();
    listener = context.listener();
  }

  GeneratorReport coordinateRun(Command.Start startCommand) {
    long startMicros = RunClock.readMicros();
    RunRecorder loadRecorder = new RunRecorder(listener, startMicros);
    if (!loadRecorder.runOrRecordFailure(this::loadRows)) {
      double seconds = loadRecorder.measureElapsedSeconds();
      return context.createReport(
          loadRecorder,
          loadRecorder.buildLog(describeParameters(), seconds, seconds, 0),
          LoadMeasurements.createEmpty());
    }
    double loadSeconds = RunClock.measureSecondsSince(startMicros);
    saveDisks();

    long originMicros = RunClock.readMicros();
    progress.publishStart(originMicros);
    LoadGenerator load = new LoadGenerator(context.loops(), workload, originMicros);
    RunRecorder recorder = new RunRecorder(listener, originMicros);
    MachineMonitor machine = context.startMachineMonitor(originMicros);
    recorder.runOrRecordFailure(
        () -> new StepRunner(context, startCommand, load, recorder).runSteps());
    progress.publishStage(ProgressRows.STOPPING);
    LoadMeasurements measurements = LoadMeasurements.createEmpty();
    recorder.runOrRecordFailure(() -> measurements.addAll(load.stopLoad()));
    double durationSeconds = recorder.measureElapsedSeconds();
    recorder.runOrRecordFailure(() -> recorder.setMachineSeries(machine.stopSampling()));

    recorder.runOrRecordFailure(this::coordinateAudit);
    progress.publishStage(ProgressRows.FINISHED);
    OperatorClient operator = new OperatorClient(context.getCluster().getDirectory());
    recorder.runOrRecordFailure(() -> recorder.setControlHistory(operator.getHistory()));
    return context.createReport(
        recorder,
        recorder.buildLog(
            describeParameters(),
            loadSeconds,
            durationSeconds,
            recorder.measureElapsedSeconds() - durationSeconds),
        measurements);
  }

  private void loadRows() {
    context.loadRows();
    progress.awaitFollowers(ProgressRows.LOADED);
    context.database().finishLoading();
  }

  private void coordinateAudit() {
    progress.awaitFollowers(ProgressRows.STOPPING);
    long startMicros = RunClock.readMicros();
    progress.publishStage(ProgressRows.AUDITING);
    Map<Integer, BenchDatabase.TableShape> shapesByAuditId =
        context.auditor().auditReadableShapes();
    progress.awaitFollowers(ProgressRows.FINISHED);
    shapesByAuditId.forEach(
        (auditId, shape) -> context.auditor().completeAudit(auditId, shape, startMicros));
  }

  // Copying a disk freezes its node, so it happens before the load starts.
  private void saveDisks() {
    if (workload.scenario().hasFault(kind -> kind == Fault.Kind.RESTORE_DISK)) {
      listener.onStageStarted("save every node's disk", "");
      context
          .getCluster()
          .getDirectory()
          .getConfig()
          .nodes()
          .forEach(node -> new NodeFaults(context.getCluster()).saveDisk(node.id()));
      context.getCluster().awaitReady(Duration.ofMinutes(3));
    }
  }

  private RunLog.Parameters describeParameters() {
    Scenario scenario = workload.scenario();
    return new RunLog.Parameters(
        scenario.name(),
        workload.seed(),
        scenario.rows().count(),
        scenario.clients().count(),
        workload.shardCount(),
        context.database().countServers(),
        scenario.load().writesPerSecond(),
        scenario.load().readsPerSecond(),
        workload.roundTrip().toNanos() / 1e6,
        scenario.pauseLimit().toMillis(),
        scenario.expectedFailures());
  }
}
