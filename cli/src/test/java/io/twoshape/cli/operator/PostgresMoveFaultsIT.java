package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.postgres.TestPooler;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.server.Posix;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.driver.DriverProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Moves a database back and forth under recorded writers, with one fault during each cutover. */
final class PostgresMoveFaultsIT {
  /** Longer than the drain timeout and an election. */
  private static final Duration PAUSE_DURATION = Duration.ofMillis(1200);

  private static final int FAULT_DELAY_MILLIS_MAX = 20;

  private enum Component {
    SOURCE,
    TARGET,
    CONTROL_LEADER,
    ROUTER
  }

  private enum Fault {
    NONE,
    PAUSE,
    KILL
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @AutoClose private final TestServer serverA = TestServer.create();
  @AutoClose private final TestServer serverB = TestServer.create();
  @AutoClose private final TestPooler pooler = new TestPooler(serverA);
  private final Map<Site, TestServer> servers = Map.of(Site.A, serverA, Site.B, serverB);
  private final String pooledUrl = "jdbc:postgresql://" + pooler.createUrl("shard0", "app");
  private final String directUrl =
      "jdbc:postgresql://127.0.0.1:" + getUrl(Site.A).port() + "," + getUrl(Site.B);
  private final Random random = new Random(1);
  private @Nullable Process router;

  PostgresMoveFaultsIT() throws Exception {}

  @AfterEach
  void stopProcesses() {
    if (router != null) {
      router.destroyForcibly();
    }
    new PostgresCluster(root).close();
  }

  @Test
  void noCommitIsLostAndOneSiteReopens() throws Exception {
    startCluster();
    startRouter();
    try (RecordedSqlWriters writers =
            new RecordedSqlWriters(
                List.of(
                    pooledUrl,
                    directUrl,
                    "jdbc:postgresql://" + getUrl(Site.A),
                    "jdbc:postgresql://" + getUrl(Site.B)));
        SqlSession lastPrimary = serverB.connect("shop", "app")) {
      runCommand(
          "migrate start "
              + Files.writeString(
                  root.resolve("plan.yaml"),
                  "{name: move, table: commits, from: v1, target_site: b}"));
      runCommand("migrate advance --to read-flip");
      runCutover(writers, Fault.NONE, Component.SOURCE);
      for (Component component : Component.values()) {
        runCutover(writers, Fault.PAUSE, component);
        runCutover(writers, Fault.KILL, component);
      }
      writers.assertHistory(lastPrimary, 1 + 2 * Component.values().length);
      runCommand("migrate verify");
    }
    assertRecoveryAsksTheDatabases();
  }

  private void assertRecoveryAsksTheDatabases() {
    Status status = getCluster().getStatus();
    Site site = status.primarySite();
    ClusterConfig config = getCluster().getDirectory().getConfig();
    for (Site each : Site.values()) {
      assertThat(DriverProvider.loadProvider(config).readDatabaseEpochs(config, each))
          .singleElement()
          .returns(status.epoch(), DriverProvider.DatabaseEpoch::number)
          .returns(each == site, DriverProvider.DatabaseEpoch::serving)
          .returns(each == site, database -> database.lastInstalled().number() == status.epoch());
    }

    config.nodes().stream()
        .filter(node -> node.site() == site)
        .forEach(node -> getCluster().nodes().killNode(node.id()));
    ProcessBuilder recovery =
        new PostgresCluster(root).buildCommand("cluster recover-control --yes --lost-site " + site);
    assertThat(CommandRun.runProcess(recovery).assertExitStatus(1).errors())
        .contains("a database of site " + site + " still runs");
  }

  private void runCutover(RecordedSqlWriters writers, Fault fault, Component component)
      throws Exception {
    getCluster().waitUntil(status -> status.active() && !status.sealed());
    Site source = getCluster().getStatus().primarySite();
    int leaderId = getCluster().getStatus().controlLeaderId();
    awaitWrites(writers, source);
    long startNanos = System.nanoTime();
    List<ProcessHandle> processes = listProcesses(component, source, leaderId);
    // The first native call takes longer than a seal.
    Posix.sendSignal(processes.getFirst(), Posix.SIGCONT);
    Process command;
    try (SqlSession listener =
        new SqlSession(getUrl(source), "twoshape test", TestCluster.TIMEOUT)) {
      listener.execute("LISTEN twoshape");
      command =
          startProcess(
              source == Site.A
                  ? "migrate advance --to site-cutover"
                  : "migrate rollback --to read-flip");
      // The seal's first commit sends it.
      listener.awaitNotification(TestCluster.TIMEOUT);
    }
    try {
      Thread.sleep(random.nextInt(FAULT_DELAY_MILLIS_MAX));
      if (fault == Fault.PAUSE) {
        pauseProcesses(processes);
      } else if (fault == Fault.KILL) {
        restartComponent(component, source, leaderId);
      }
      awaitWrites(writers, source.getOther());
      await().atMost(TestCluster.TIMEOUT).until(() -> !command.isAlive());
    } finally {
      command.destroyForcibly();
    }
    System.out.printf(
        "PostgreSQL cutover, %s: writes paused for %d ms through PgBouncer, and %d ms direct%n",
        fault == Fault.NONE ? "no fault" : fault + " of " + component,
        writers.measurePause(pooledUrl, startNanos).toMillis(),
        writers.measurePause(directUrl, startNanos).toMillis());
  }

  private void awaitWrites(RecordedSqlWriters writers, Site site) {
    long startNanos = System.nanoTime();
    for (String url : List.of(pooledUrl, directUrl)) {
      await("a write at site " + site + " through " + url + "; the logs are in " + root)
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .until(() -> writers.hasWritten(url, getUrl(site).port(), startNanos));
    }
  }

  private List<ProcessHandle> listProcesses(Component component, Site source, int leaderId)
      throws IOException {
    return switch (component) {
      case SOURCE -> getServer(source).listProcesses();
      case TARGET -> getServer(source.getOther()).listProcesses();
      case CONTROL_LEADER -> List.of(getCluster().nodes().findProcess(leaderId).orElseThrow());
      case ROUTER -> List.of(Objects.requireNonNull(router).toHandle());
    };
  }

  private static void pauseProcesses(List<ProcessHandle> processes) throws InterruptedException {
    processes.stream()
        .filter(ProcessHandle::isAlive)
        .forEach(process -> Posix.sendSignal(process, Posix.SIGSTOP));
    try {
      Thread.sleep(PAUSE_DURATION);
    } finally {
      processes.stream()
          .filter(ProcessHandle::isAlive)
          .forEach(process -> Posix.sendSignal(process, Posix.SIGCONT));
    }
  }

  private void restartComponent(Component component, Site source, int leaderId) throws Exception {
    switch (component) {
      case SOURCE, TARGET -> {
        TestServer server = getServer(component == Component.SOURCE ? source : source.getOther());
        server.crash();
        server.start();
      }
      case CONTROL_LEADER -> {
        getCluster().nodes().killNode(leaderId);
        runCommand("node start --id " + leaderId);
      }
      case ROUTER -> {
        Objects.requireNonNull(router).destroyForcibly().waitFor();
        startRouter();
      }
    }
  }

  private void startCluster() throws IOException {
    for (TestServer server : servers.values()) {
      try (SqlSession admin = server.connect("postgres", "admin")) {
        admin.execute("CREATE DATABASE shop OWNER owner");
      }
    }
    try (SqlSession owner = serverA.connect("shop", "owner")) {
      owner.execute(RecordedSqlWriters.TABLES);
    }
    new PostgresCluster(root).startNodes(getUrl(Site.A), getUrl(Site.B));
  }

  private void startRouter() throws IOException {
    router =
        startProcess(
            "route --pgbouncer postgresql://twoshape@%s --file %s"
                .formatted(pooler.getConsoleUrl(), pooler.getPoolFile()));
  }

  private TestCluster getCluster() {
    return new PostgresCluster(root).attachNodes();
  }

  private TestServer getServer(Site site) {
    return Objects.requireNonNull(servers.get(site));
  }

  private DatabaseUrl getUrl(Site site) {
    return getServer(site).createUrl("shop", "twoshape");
  }

  private void runCommand(String arguments) {
    new PostgresCluster(root).runCommand(arguments);
  }

  private Process startProcess(String arguments) throws IOException {
    return new PostgresCluster(root)
        .buildCommand(arguments)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(root.resolve("commands.log").toFile()))
        .start();
  }
}
