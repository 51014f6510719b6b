package io.twoshape.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.operator.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that an operator runs while two tables await their cleanup. */
final class PostgresCleanupIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path root;

  @Test
  void noCommandFreesAnOldNameUnasked() throws Exception {
    TestServer server = TestServer.getShared(Site.A);
    String database = server.createDatabase();
    String option = " --database postgresql://twoshape@" + server.createUrl(database, "twoshape");
    try (PostgresCluster cluster = new PostgresCluster(root);
        SqlSession owner = server.connect(database, "owner")) {
      owner.execute(
          """
          SET search_path = public;
          CREATE TABLE orders (id int PRIMARY KEY, note text); CREATE TABLE notes (LIKE orders INCLUDING ALL);
          CREATE TABLE pickups (LIKE orders INCLUDING ALL)
          """);
      cluster.runCommand("cluster start --set quiet_period_ms=3600000" + option);
      OperatorClient client = new OperatorClient(ClusterDirectory.open(root.resolve("cluster")));
      for (String table : new String[] {"orders", "notes"}) {
        cluster.runCommand("migrate start " + writePlan(table));
        cluster.runCommand("migrate advance --to contract --force");
      }
      await().atMost(TIMEOUT).until(() -> !Transitions.isPurging(client.getEpochRecord()));
      assertThat(runCommand(cluster, "migrate cleanup --dry-run").output())
          .containsPattern("shape-quiet.*shape v1 is known to be unused for .* required 3600");

      Path transcript = root.resolve("terminal.txt");
      Process prompt =
          startInTerminal(cluster.buildCommand("migrate cleanup --timeout 1m"), transcript);
      try {
        await().atMost(TIMEOUT).until(() -> Files.readString(transcript).contains("[y/N]"));
        cluster.runCommand("migrate cleanup --table notes --force");
        prompt.getOutputStream().write("y\n".getBytes(UTF_8));
        prompt.getOutputStream().flush();
        assertThat(prompt.waitFor(TIMEOUT)).isTrue();
      } finally {
        prompt.destroyForcibly();
      }
      assertThat(Files.readString(transcript))
          .contains(
              "It will clean up table notes",
              "note in a subquery of table public.notes can mean the column of public.orders, public.pickups.",
              "the command expected epoch");
      cluster.runCommand("cluster stop");

      runCommand(cluster, "plan check " + writePlan("pickups") + option).assertExitStatus(0);
      assertThat(runCommand(cluster, "plan check " + writePlan("orders") + option).errors())
          .contains("the last migration of table orders is not cleaned up");
    }
  }

  private Path writePlan(String table) throws IOException {
    return Files.writeString(
        root.resolve(table + ".yaml"),
        "{name: remark, table: %s, from: v1, to: v2, operations: [{rename_column: {from: note, to: remark}}]}"
            .formatted(table));
  }

  private static CommandRun runCommand(PostgresCluster cluster, String arguments) {
    return CommandRun.runProcess(cluster.buildCommand(arguments));
  }

  /** The program script of util-linux gives a command a terminal. */
  private static Process startInTerminal(ProcessBuilder builder, Path transcript)
      throws IOException {
    String command =
        builder.command().stream()
            .map(word -> "'" + word.replace("'", "'\\''") + "'")
            .collect(Collectors.joining(" "));
    return builder
        .command("script", "--quiet", "--command", command, "/dev/null")
        .redirectErrorStream(true)
        .redirectOutput(transcript.toFile())
        .start();
  }
}
