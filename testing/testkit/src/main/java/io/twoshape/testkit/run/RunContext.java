package io.twoshape.testkit.run;

import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.measure.LoadMeasurements;
import io.twoshape.testkit.measure.MachineMonitor;
import io.twoshape.testkit.measure.RunListener;
import io.twoshape.testkit.measure.RunLog;
import io.twoshape.testkit.measure.RunRecorder;
import io.twoshape.testkit.report.GeneratorReport;
import io.twoshape.testkit.workload.ClientLoops;
import io.twoshape.testkit.workload.ToolClient;
import io.twoshape.testkit.workload.Workload;
import org.jspecify.annotations.Nullable;

/** The open resources of one generator process. */
record RunContext(
    BenchDatabase database,
    Workload workload,
    ClientLoops loops,
    ToolClient probeClient,
    RowLoader loader,
    RowAuditor auditor,
    ProgressRows progress,
    RunDeadline deadline,
    RunListener listener) {

  LocalCluster getCluster() {
    return database.getCluster();
  }

  void loadRows() {
    listener.onStageStarted(
        "load %,d rows into site a".formatted(workload.scenario().rows().count()), "");
    loader.loadRows();
  }

  /** Only a local cluster shares this machine's disk, so only there is it probed. */
  MachineMonitor startMachineMonitor(long originMicros) {
    ClusterDirectory directory = getCluster().getDirectory();
    return new MachineMonitor(
        originMicros,
        directory.getConfig().local() ? directory.getPath() : null,
        database::listRouteThreads);
  }

  GeneratorReport createReport(
      RunRecorder recorder, @Nullable RunLog log, LoadMeasurements measurements) {
    return new GeneratorReport(
        GeneratorReport.FORMAT_VERSION,
        workload.seed(),
        workload.share().index() + 1,
        workload.share().count(),
        log,
        measurements,
        recorder.getMachineSeries(),
        recorder.getFailure());
  }
}
