package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A move whose control nodes have no leader, or a leader that cannot reach the databases. */
final class PostgresOutagesIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @AutoClose private final TestServer serverA = TestServer.create();
  @AutoClose private final TestServer serverB = TestServer.create();
  private final List<Process> processes = new ArrayList<>();
  private PostgresCluster cluster;

  PostgresOutagesIT() throws Exception {}

  @BeforeEach
  void startMove() throws IOException {
    for (TestServer server : List.of(serverA, serverB)) {
      runSql(server, "postgres", "admin", "CREATE DATABASE shop OWNER owner");
    }
    runSql(
        serverA,
        "shop",
        "owner",
        RecordedSqlWriters.TABLES + "; CREATE TABLE public.events (id serial PRIMARY KEY)");
    cluster = new PostgresCluster(root);
    cluster.startNodes(
        serverA.createUrl("shop", "twoshape"), serverB.createUrl("shop", "twoshape"));
    cluster.runCommand(
        "migrate start "
            + Files.writeString(
                root.resolve("plan.yaml"),
                "{name: move, table: commits, from: v1, target_site: b}"));
    cluster.runCommand("migrate advance --to read-flip");
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(Process::destroyForcibly);
    cluster.close();
  }

  @Test
  void restartedPrimaryNeedsOneControlNodeOrTheOperator() throws Exception {
    cluster.runCommand("cluster stop");
    insertRow(serverA);
    restartServerA();
    assertThatThrownBy(() -> insertRow(serverA)).hasMessageContaining("has not confirmed");
    startProcess(cluster.buildCommand("node run --id 2"));
    awaitWrite(serverA);

    serverB.crash();
    restartServerA();
    assertThatThrownBy(() -> insertRow(serverA)).hasMessageContaining("has not confirmed");
    assertThat(runCommand("cluster confirm-primary --site a", 1).errors()).contains("pass --yes");
    assertThat(runCommand("cluster confirm-primary --site b --yes", 1).errors())
        .contains("not confirmed");
    assertThatThrownBy(() -> insertRow(serverA)).hasMessageContaining("has not confirmed");
    runCommand("cluster confirm-primary --site a --yes", 0);
    insertRow(serverA);
  }

  @Test
  void leaderThatCannotConnectHandsLeadershipToAVoterThatCan() throws Exception {
    TestCluster nodes = restartWithPasswordFiles();
    int leaderId = nodes.getStatus().controlLeaderId();

    try (SqlSession blocker =
        new SqlSession(
            serverA.createUrl("shop", "twoshape"), "twoshape test", TestCluster.TIMEOUT)) {
      // The seal waits for this PgBouncer, after it has stopped the routers.
      blocker.execute(
          "LISTEN twoshape; INSERT INTO twoshape.poolers (name, duty, report_time) VALUES ('test', 'front', now() + '1 hour')");
      startProcess(cluster.buildCommand("migrate advance --to site-cutover"));
      blocker.awaitNotification(TestCluster.TIMEOUT);
      writePassword(leaderId, "wrong");
      for (TestServer server : List.of(serverA, serverB)) {
        runSql(
            server,
            "postgres",
            "admin",
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'twoshape % term %'");
      }
      blocker.execute("DELETE FROM twoshape.poolers");
    }

    awaitWrite(serverB);
    nodes.waitUntil(status -> status.controlLeaderId() != leaderId && status.active());
  }

  @Test
  void verificationLeavesTheWorkersThatCannotConnect() throws Exception {
    int leaderId = restartWithPasswordFiles().getStatus().controlLeaderId();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      if (nodeId != leaderId) {
        writePassword(nodeId, "wrong");
      }
    }
    runSql(
        serverA,
        "postgres",
        "admin",
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'twoshape % job %'");

    assertThat(runCommand("migrate verify", 0).output()).contains("verif");
  }

  @Test
  void wrongPasswordFileDoesNotReachTheSubscription() throws Exception {
    restartWithPasswordFiles();
    runCommand("migrate verify", 0);
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      writePassword(nodeId, "wrong");
    }

    try (SqlSession admin = serverB.connect("shop", "admin")) {
      await()
          .during(Duration.ofSeconds(5))
          .atMost(Duration.ofSeconds(30))
          .pollInterval(Duration.ofMillis(500))
          .untilAsserted(
              () -> {
                // A change of the catalog makes the leader inspect the stream.
                runSql(serverA, "shop", "owner", "ALTER TABLE public.events SET (fillfactor = 90)");
                assertThat(admin.queryTexts("SELECT subconninfo FROM pg_subscription"))
                    .singleElement()
                    .asString()
                    .doesNotContain("wrong");
              });
    }
  }

  /** Each node reads its own password file at each connection, so one can lose access alone. */
  private TestCluster restartWithPasswordFiles() throws IOException {
    cluster.runCommand("cluster stop");
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      ProcessBuilder node = cluster.buildCommand("node run --id " + nodeId);
      node.environment().remove("PGPASSWORD");
      node.environment().put("PGPASSFILE", writePassword(nodeId, TestServer.PASSWORD).toString());
      startProcess(node);
    }
    TestCluster nodes = cluster.attachNodes();
    await().atMost(TestCluster.TIMEOUT).ignoreExceptions().until(() -> nodes.getStatus().active());
    return nodes;
  }

  private Path writePassword(int nodeId, String password) throws IOException {
    return Files.writeString(
        root.resolve("pgpass-" + nodeId), "127.0.0.1:*:*:*:" + password.replace("\\", "\\\\"));
  }

  private void restartServerA() throws InterruptedException {
    serverA.crash();
    serverA.start();
  }

  private static void awaitWrite(TestServer server) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(100))
        .ignoreException(DatabaseException.class)
        .untilAsserted(() -> insertRow(server));
  }

  private static void insertRow(TestServer server) {
    runSql(server, "shop", "owner", "INSERT INTO public.events DEFAULT VALUES");
  }

  private static void runSql(TestServer server, String database, String user, String sql) {
    try (SqlSession session = server.connect(database, user)) {
      session.execute(sql);
    }
  }

  private CommandRun runCommand(String arguments, int expectedExitStatus) {
    return CommandRun.runProcess(cluster.buildCommand(arguments))
        .assertExitStatus(expectedExitStatus);
  }

  private void startProcess(ProcessBuilder builder) throws IOException {
    processes.add(
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(root.resolve("commands.log").toFile()))
            .start());
  }
}
