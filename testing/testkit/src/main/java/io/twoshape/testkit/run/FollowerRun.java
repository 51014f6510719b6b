package io.twoshape.testkit.run;

import io.twoshape.server.ClusterException;
import io.twoshape.testkit.measure.LoadMeasurements;
import io.twoshape.testkit.measure.MachineMonitor;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.measure.RunListener;
import io.twoshape.testkit.measure.RunRecorder;
import io.twoshape.testkit.report.GeneratorReport;
import io.twoshape.testkit.scenario.Action;
import io.twoshape.testkit.scenario.ScenarioStep;
import io.twoshape.testkit.workload.LoadGenerator;
import io.twoshape.testkit.workload.Workload;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * The part of each further generator, which follows the progress row of generator 1 and applies the
 * steps that concern its clients.
 */
final class FollowerRun {
  private final RunContext context;
  private final Workload workload;
  private final ProgressRows progress;
  private final RunListener listener;

  FollowerRun(RunContext context) {
    this.context = context;
    workload = context.workload();
    progress = context.progress();
    listener = context.listener();
  }

  /** Returns a report also after a failure, so that the run's other reports can be merged. */
  GeneratorReport followRun(Duration clockError) {
    RunRecorder recorder = new RunRecorder(listener, RunClock.readMicros());
    LoadMeasurements measurements = LoadMeasurements.createEmpty();
    recorder.runOrRecordFailure(
        () -> {
          runLoad(awaitStart(clockError), recorder, measurements);
          progress.publishStage(ProgressRows.STOPPING);
          var _ = progress.awaitCoordinator(ProgressRows.AUDITING);
          var _ = context.auditor().auditReadableShapes();
          progress.publishStage(ProgressRows.FINISHED);
        });
    return context.createReport(recorder, null, measurements);
  }

  /** Loads this generator's rows, and returns the time from which the measurements count. */
  private long awaitStart(Duration clockError) {
    context.loadRows();
    progress.publishStage(ProgressRows.LOADED);
    long originMicros = progress.awaitStart();
    Duration clockLag = Duration.of(originMicros - RunClock.readMicros(), ChronoUnit.MICROS);
    if (clockLag.compareTo(clockError.multipliedBy(2)) > 0) {
      throw new ClusterException(
          "this machine's clock is at least %d ms behind that of generator 1, which --clock-error does not allow"
              .formatted(clockLag.toMillis()));
    }
    RunClock.sleepFor(clockLag);
    return originMicros;
  }

  private void runLoad(long originMicros, RunRecorder recorder, LoadMeasurements measurements) {
    LoadGenerator load = new LoadGenerator(context.loops(), workload, originMicros);
    MachineMonitor machine = context.startMachineMonitor(originMicros);
    recorder.runOrRecordFailure(() -> followSteps(load));
    try {
      measurements.addAll(load.stopLoad());
    } finally {
      recorder.runOrRecordFailure(() -> recorder.setMachineSeries(machine.stopSampling()));
    }
  }

  private void followSteps(LoadGenerator load) {
    listener.onStageStarted("follow generator 1", "");
    List<ScenarioStep> steps = workload.scenario().steps();
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index).action() instanceof Action.ClientAction action
          && progress.awaitCoordinator(ProgressRows.FIRST_STEP + index) < ProgressRows.STOPPING) {
        listener.onStageStarted(steps.get(index).name(), "");
        RunClock.sleepFor(load.computeDelay(action));
        load.applyAction(action);
      }
    }
    var _ = progress.awaitCoordinator(ProgressRows.STOPPING);
  }
}
