package io.twoshape.testkit.run;

import io.twoshape.checker.format.HistoryRecorder;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.plan.input.TextFiles;
import io.twoshape.server.affinity.CoreLayout;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.fault.LinkControl;
import io.twoshape.testkit.measure.RunListener;
import io.twoshape.testkit.report.GeneratorReport;
import io.twoshape.testkit.scenario.Scenario;
import io.twoshape.testkit.workload.ClientLoops;
import io.twoshape.testkit.workload.GeneratorShare;
import io.twoshape.testkit.workload.KeySpace;
import io.twoshape.testkit.workload.LoadGenerator;
import io.twoshape.testkit.workload.ToolClient;
import io.twoshape.testkit.workload.Workload;
import io.twoshape.testkit.workload.WorkloadConnector;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Opens a generator's resources, and runs its part of a scenario. */
public final class BenchRun {
  private BenchRun() {}

  /** Runs {@code scenario} on a running cluster and writes the history file. */
  public static GeneratorReport runScenario(
      Scenario scenario, RunOptions options, BenchDatabase database, RunListener listener)
      throws IOException {
    LocalCluster cluster = database.getCluster();
    ClusterDirectory directory = cluster.getDirectory();
    GeneratorShare share = options.share();
    KeySpace keys = new KeySpace(options.seed(), scenario.rows().count(), share);
    String planText = TextFiles.read(options.planFile());
    HistoryHeader header =
        new HistoryHeader(
            database.readSchemaText(),
            List.of(planText),
            TimeUnit.MICROSECONDS.convert(options.clockError()));
    Optional<List<Integer>> clientCores = findClientCores(directory.getConfig());
    int coreCount = clientCores.map(List::size).orElse(Runtime.getRuntime().availableProcessors());
    int loadLoopCount =
        options.loopCount() > 0
            ? options.loopCount()
            : LoadGenerator.computeLoopCount(scenario, share, coreCount);
    int rowLoopCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);
    WorkloadConnector connector = database.prepareRun(scenario);
    // Probes and bulk transfers have their own loops, so that they and the load do not delay each
    // other.
    try (ClientLoops probeLoop = new ClientLoops(connector, "probe", 1)) {
      ToolClient probeClient = probeLoop.connectTool(0, "bench-probe");
      Preconditions.requireRunnable(scenario, directory.getConfig(), probeClient.fetchEpoch());
      try (ProgressRows progress = new ProgressRows(probeClient, keys, share);
          HistoryRecorder history = HistoryRecorder.create(options.historyFile(), header);
          ClientLoops loadLoops = new ClientLoops(connector, "load", loadLoopCount);
          ClientLoops rowLoops = new ClientLoops(connector, "rows", rowLoopCount)) {
        clientCores.ifPresent(loadLoops::pinLoops);
        Workload workload =
            createWorkload(
                scenario,
                options,
                cluster,
                keys,
                database
                    .findScript()
                    .<Consumer<Event>>map(
                        script -> event -> history.record(script.removeUncheckedColumns(event)))
                    .orElse(history::record));
        RunContext context =
            new RunContext(
                database,
                workload,
                loadLoops,
                probeClient,
                new RowLoader(connectRowClients(rowLoops), workload, listener),
                new RowAuditor(database, connectRowClients(rowLoops), workload, listener),
                progress,
                options.deadline(),
                listener);
        return share.isCoordinator()
            ? new CoordinatorRun(context)
                .coordinateRun(new Command.Start(options.planFile().toString(), planText))
            : new FollowerRun(context).followRun(options.clockError());
      }
    }
  }

  private static Optional<List<Integer>> findClientCores(ClusterConfig config) {
    return config.local()
        ? CoreLayout.findLayout(config, config.nodes().getFirst().host())
            .map(CoreLayout::clientCores)
        : Optional.empty();
  }

  private static Workload createWorkload(
      Scenario scenario,
      RunOptions options,
      LocalCluster cluster,
      KeySpace keys,
      Consumer<Event> history) {
    Scenario.Rows rows = scenario.rows();
    return new Workload(
        scenario,
        options.seed(),
        options.share(),
        cluster.getDirectory().getConfig().shardCount(),
        findRoundTrip(scenario, cluster),
        keys,
        new ShipmentGenerator(options.seed(), rows.bytesMin(), rows.bytesMax(), rows.addresses()),
        history);
  }

  private static List<ToolClient> connectRowClients(ClientLoops loops) {
    return IntStream.range(0, Math.max(loops.getLoopCount(), RowAuditor.RANGE_COUNT_MIN))
        .mapToObj(index -> loops.connectTool(index % loops.getLoopCount(), "bench-rows"))
        .toList();
  }

  // Only the scenario knows the round trip of a real link.
  private static Duration findRoundTrip(Scenario scenario, LocalCluster cluster) {
    return cluster.getDirectory().getConfig().local()
        ? LinkControl.convertRoundTrip(cluster.getDirectory().readLinkConditions())
        : scenario.link().roundTrip();
  }
}
