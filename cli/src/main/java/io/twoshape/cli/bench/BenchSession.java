package io.twoshape.cli.bench;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.Installation;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.LocalClusterOptions;
import io.twoshape.server.monitoring.DashboardUrl;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.fault.LinkControl;
import io.twoshape.testkit.fault.NodeFaults;
import io.twoshape.testkit.postgres.Logins;
import io.twoshape.testkit.postgres.PostgresDatabase;
import io.twoshape.testkit.postgres.Route;
import io.twoshape.testkit.postgres.local.LocalDeployment;
import io.twoshape.testkit.report.BenchReport;
import io.twoshape.testkit.report.GeneratorReport;
import io.twoshape.testkit.report.ReportBuilder;
import io.twoshape.testkit.rowstore.StoreDatabase;
import io.twoshape.testkit.run.BenchRun;
import io.twoshape.testkit.run.RunDeadline;
import io.twoshape.testkit.run.RunOptions;
import io.twoshape.testkit.scenario.PostgresSetup;
import io.twoshape.testkit.scenario.Scenario;
import io.twoshape.testkit.task.ExitGuard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * One run in a work directory. A temporary work directory is deleted afterwards, and after Ctrl-C;
 * after a failed run, its logs and history stay.
 */
final class BenchSession implements AutoCloseable {
  private static final Path SCHEMA_FILE = Installation.resolvePath("examples/shipments.yaml");
  private static final Path PLAN_FILE = Installation.resolvePath("examples/split-address.yaml");

  private static final Path POSTGRES_PLAN_FILE =
      Installation.resolvePath("examples/postgres/split-address.yaml");

  private final ConsoleProgress progress = new ConsoleProgress();
  private final Scenario scenario;
  private final Path workDirectory;
  private final RunOptions options;
  private final ExitGuard cleanup;
  private final boolean temporary;
  private volatile boolean passed;

  BenchSession(Scenario scenario, GeneratorOptions arguments) throws IOException {
    this.scenario = scenario;
    temporary = arguments.workDirectory == null;
    workDirectory =
        arguments.workDirectory == null
            ? Files.createTempDirectory("twoshape-bench-")
            : createEmptyDirectory(arguments.workDirectory);
    options =
        new RunOptions(
            arguments.seed,
            arguments.share,
            arguments.threadCount,
            arguments.getClockError(),
            scenario.postgres() == null ? PLAN_FILE : POSTGRES_PLAN_FILE,
            Objects.requireNonNullElse(arguments.historyFile, workDirectory.resolve("history.bin")),
            new RunDeadline(arguments.deadline, arguments.stopFile));
    cleanup = new ExitGuard(this::cleanWorkDirectory);
  }

  /** On PostgreSQL, clients reach that cluster's databases through {@code pgbouncers}. */
  GeneratorReport runOnRunningCluster(Path clusterDirectory, List<DatabaseUrl> pgbouncers)
      throws IOException {
    LocalCluster cluster = LocalCluster.attach(clusterDirectory);
    if (scenario.postgres() == null
        && cluster.getDirectory().getConfig().database().equals(PostgresSetup.DATABASE_NAME)) {
      throw CommandException.forBadInput(
          "the cluster's database is PostgreSQL, but the scenario has no section 'postgres'");
    }
    BenchDatabase database =
        scenario.postgres() == null
            ? new StoreDatabase(cluster, SCHEMA_FILE)
            : new PostgresDatabase(
                cluster,
                Route.createForPgbouncers(
                    pgbouncers, cluster.getDirectory().getConfig().shardCount()),
                new Logins(null),
                options.planFile());
    GeneratorReport report = BenchRun.runScenario(scenario, options, database, progress);
    progress.printLine("");
    return report;
  }

  GeneratorReport runOnNewCluster() throws IOException {
    return scenario.postgres() == null ? runOnNewStore() : runOnNewPostgres();
  }

  private GeneratorReport runOnNewPostgres() throws IOException {
    progress.onStageStarted("start the servers, the control nodes and the route", "");
    LocalDeployment deployment =
        new LocalDeployment(workDirectory, scenario, createRouterCommand());
    try (var _ = new ExitGuard(() -> stopDeployment(deployment));
        var _ = new ExitGuard(this::stopCluster)) {
      return runOnDatabase(deployment.start(getClusterDirectory(), options.planFile()));
    }
  }

  private static List<String> createRouterCommand() {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-Xmx256m",
        "-cp",
        System.getProperty("java.class.path"),
        "io.twoshape.cli.TwoshapeCommand",
        "route");
  }

  private void stopDeployment(LocalDeployment deployment) {
    deployment.close();
    if (temporary) {
      deployment.deleteData();
    }
  }

  private GeneratorReport runOnDatabase(BenchDatabase database) throws IOException {
    progress.onMessage("cluster directory: " + getClusterDirectory());
    progress.onMessage("dashboard: " + DashboardUrl.format(database.getCluster().getDirectory()));
    return BenchRun.runScenario(scenario, options, database, progress);
  }

  private GeneratorReport runOnNewStore() throws IOException {
    Scenario.ClusterSize size = scenario.cluster();
    progress.onStageStarted(
        "start two sites, each with %d store nodes and %d control nodes"
            .formatted(size.storeNodesPerSite(), size.controlNodesPerSite()),
        "");
    try (var _ = new ExitGuard(this::stopCluster)) {
      LocalCluster cluster =
          LocalCluster.start(
              getClusterDirectory(),
              new LocalClusterOptions(
                  size.shardCount(),
                  size.storeNodesPerSite(),
                  size.controlNodesPerSite(),
                  size.replicationFactor(),
                  SCHEMA_FILE,
                  LinkControl.convertLink(scenario.link(), size.storeNodesPerSite()),
                  size.settings(),
                  true));
      return runOnDatabase(new StoreDatabase(cluster, SCHEMA_FILE));
    }
  }

  BenchReport checkHistory(GeneratorReport generatorReport) throws IOException {
    progress.onStageStarted("check the history against every promise", "");
    BenchReport report =
        new ReportBuilder(List.of(generatorReport)).checkAndBuild(List.of(options.historyFile()));
    progress.printLine("");
    passed = report.passed();
    return report;
  }

  @Override
  public void close() {
    cleanup.close();
  }

  private Path getClusterDirectory() {
    return workDirectory.resolve("cluster");
  }

  private void stopCluster() {
    if (ClusterDirectory.containsCluster(getClusterDirectory())) {
      LocalCluster cluster = LocalCluster.attach(getClusterDirectory());
      cluster.stop();
      if (temporary) {
        cluster
            .getDirectory()
            .getConfig()
            .nodes()
            .forEach(node -> new NodeFaults(cluster).wipeDisk(node.id()));
      }
    }
  }

  private void cleanWorkDirectory() {
    if (temporary
        && (passed || ExitGuard.isExiting() || FileTrees.listChildren(workDirectory).isEmpty())) {
      FileTrees.deleteTree(workDirectory);
    } else {
      progress.printLine("The files of this run are in " + workDirectory);
    }
  }

  private static Path createEmptyDirectory(Path directory) throws IOException {
    if (!FileTrees.listChildren(Files.createDirectories(directory)).isEmpty()) {
      throw CommandException.forBadInput("--work-dir " + directory + " is not empty");
    }
    return directory;
  }
}
