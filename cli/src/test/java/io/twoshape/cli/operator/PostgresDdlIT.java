package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code twoshape ddl} and {@code migrate recopy} on two shards. */
final class PostgresDdlIT {
  @TempDir Path root;

  @Test
  void fileThatFailsOnOneShardIsFinishedOnceAndSurvivesANewCopy() throws Exception {
    TestServer serverA = TestServer.getShared(Site.A);
    TestServer serverB = TestServer.getShared(Site.B);
    List<String> sources = List.of(serverA.createDatabase(), serverA.createDatabase());
    List<String> targets = List.of(serverB.createDatabase(), serverB.createDatabase());
    try (PostgresCluster cluster = new PostgresCluster(root);
        SqlSession secondSource = serverA.connect(sources.getLast(), "owner")) {
      cluster.runCommand(
          "cluster start --database %s --database %s --target-database %s --target-database %s"
              .formatted(
                  formatUrl(serverA, sources.getFirst()),
                  formatUrl(serverA, sources.getLast()),
                  formatUrl(serverB, targets.getFirst()),
                  formatUrl(serverB, targets.getLast())));
      Path schema = root.resolve("schema.sql");
      Files.writeString(schema, "\uFEFFCREATE TABLE notes (id int PRIMARY KEY, note text)\r\n");
      cluster.runCommand("ddl --single-transaction --lock-timeout 1s " + schema);
      Path plan = root.resolve("plan.yaml");
      Files.writeString(
          plan,
          "{name: move, table: notes, from: v1, to: v2, target_site: b, operations: [rename_column: {from: note, to: remark}]}");
      cluster.runCommand("migrate start " + plan);
      cluster.runCommand("migrate advance --to read-flip");

      secondSource.execute("INSERT INTO public.notes (id) VALUES (1)");
      Path change = root.resolve("change.sql");
      Files.writeString(
          change,
          """
          CREATE TABLE tags (id serial PRIMARY KEY); INSERT INTO tags DEFAULT VALUES;
          INSERT INTO notes (id) VALUES (1);
          """);
      CommandRun failure = CommandRun.runProcess(cluster.buildCommand("ddl " + change));
      assertThat(failure.assertExitStatus(1).errors()).contains("shard 1", "line 2: duplicate key");
      secondSource.execute("DELETE FROM public.notes");
      assertThat(
              CommandRun.runProcess(cluster.buildCommand("ddl " + change))
                  .assertExitStatus(0)
                  .output())
          .contains("shard 0: change.sql has already run", "shard 1: ran 1 of the 3 statements");

      try (SqlSession standby = serverB.connect(targets.getLast(), "twoshape")) {
        standby.execute("SELECT twoshape.abandon_copy()");
      }
      assertThat(
              CommandRun.runProcess(cluster.buildCommand("migrate recopy --yes"))
                  .assertExitStatus(0)
                  .output())
          .contains("shard 1 at site b")
          .doesNotContain("shard 0 at site b");
      cluster.runCommand("migrate advance --to site-cutover");
      for (String target : targets) {
        try (SqlSession owner = serverB.connect(target, "owner")) {
          assertThat(
                  owner.queryTexts(
                      "SELECT id FROM public.tags UNION ALL SELECT id FROM public.notes"))
              .containsExactly("1", "1");
        }
      }
      cluster.runCommand("migrate detach --yes");
    }
  }

  private static String formatUrl(TestServer server, String database) {
    DatabaseUrl url = server.createUrl(database, "twoshape");
    return "postgresql://twoshape@" + url;
  }
}
