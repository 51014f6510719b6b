package io.twoshape.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.monitoring.DashboardUrl;
import java.nio.file.Files;
import java.nio.file.Path;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

class PostgresMonitoringIT {
  private static final String PLAN =
      """
      name: move
      table: t
      from: v1
      to: v2
      target_site: b
      operations:
        - split_column: {column: old, into: [head, tail], separator: ","}
      """;

  @TempDir Path directory;

  @Test
  void dashboardStatusAndMetricsShowTheServersRates() throws Exception {
    TestServer serverA = TestServer.getShared(Site.A);
    TestServer serverB = TestServer.getShared(Site.B);
    String source = serverA.createDatabase();
    // With one voter, a stall starts no election, during which the browser would log a failed
    // request.
    try (Browser browser = Browser.launch(directory.resolve("profile"));
        PostgresCluster nodes = new PostgresCluster(directory, /* controlNodesPerSite= */ 1);
        SqlSession owner = serverA.connect(source, "owner")) {
      owner.execute(
          """
          CREATE TABLE public.t (id int PRIMARY KEY, old text);
          INSERT INTO public.t SELECT generate_series(1, 5000), 'a,b'; ANALYZE public.t
          """);
      nodes.startNodes(
          serverA.createUrl(source, "twoshape"),
          serverB.createUrl(serverB.createDatabase(), "twoshape"));
      TestCluster cluster = nodes.attachNodes();
      Path plan = Files.writeString(directory.resolve("plan.yaml"), PLAN);
      nodes.runCommand("migrate throttle 20");
      nodes.runCommand("migrate start " + plan);
      browser.driver().get(DashboardUrl.format(cluster.getDirectory()));
      browser.waitForText("#latency", "no data");
      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () -> {
                assertThat(browser.driver().findElement(By.id("shard-table")).getText())
                    .containsPattern("0 – backfill \\d+% \\d");
                assertThat(readShardLines(nodes)).containsPattern("0 +- +backfill .*\\d+% +\\d");
                assertThat(scrapeMetrics(cluster))
                    .contains(
                        "twoshape_shard_task_remaining_seconds{shard=\"0\",task=\"backfill\"}",
                        "twoshape_task_running{task=\"backfill\"} 1");
              });
      nodes.runCommand("migrate throttle 0");

      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () -> {
                for (int index = 0; index < 100; index++) {
                  owner.execute("UPDATE public.t SET id = 1 WHERE id = 1");
                }
                assertThat(browser.driver().findElement(By.id("traffic")).getText())
                    .containsPattern("rows written\\s*[1-9]");
                assertThat(browser.driver().findElement(By.id("summary")).getText())
                    .containsPattern("(?i)Writes\\s+[1-9]\\S*\\s*rows per second")
                    .containsPattern("(?i)Reads\\s+[1-9]");
                assertThat(
                        CommandRun.runProcess(nodes.buildCommand("migrate status"))
                            .assertExitStatus(0)
                            .output())
                    .containsPattern("Writes +[1-9][0-9,]* rows/s")
                    .containsPattern("Retained WAL .* its slot is lost after");
                assertThat(browser.driver().findElement(By.id("shard-table")).getText())
                    .containsPattern("0 \\S+ m?s – – – [1-9]\\S* [1-9]\\S* \\S+ \\S*B \\d");
                assertThat(readShardLines(nodes))
                    .containsPattern("0 +\\S+ ms +- +- +- +[1-9]\\S* rows/s .*B +\\d");
                assertThat(scrapeMetrics(cluster))
                    .contains("twoshape_shard_lag_seconds{shard=\"0\"}")
                    .containsPattern("twoshape_database_write_rate\\{shard=\"0\",site=\"a\"} [1-9]")
                    .contains("twoshape_wal_retained_bytes{", "twoshape_wal_remaining_bytes{");
              });
      assertThat(browser.takeErrors()).isEmpty();
    }
  }

  private static String readShardLines(PostgresCluster nodes) throws Exception {
    return CommandRun.runProcess(nodes.buildCommand("migrate status --shards"))
        .assertExitStatus(0)
        .output();
  }

  private static String scrapeMetrics(TestCluster cluster) throws Exception {
    String token = cluster.getDirectory().getCredentials().readMonitorToken();
    StringBuilder metrics = new StringBuilder();
    for (NodeEntry node : cluster.getDirectory().getConfig().nodes()) {
      metrics.append(MonitoringIT.scrapeMetrics(node, token));
    }
    return metrics.toString();
  }
}
