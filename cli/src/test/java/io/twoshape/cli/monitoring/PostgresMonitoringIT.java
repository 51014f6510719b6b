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
  @TempDir Path directory;

  @Test
  void dashboardStatusAndMetricsShowTheServersRates() throws Exception {
    TestServer serverA = TestServer.getShared(Site.A);
    TestServer serverB = TestServer.getShared(Site.B);
    String source = serverA.createDatabase();
    try (Browser browser = Browser.launch(directory.resolve("profile"));
        PostgresCluster nodes = new PostgresCluster(directory);
        SqlSession owner = serverA.connect(source, "owner")) {
      owner.execute("CREATE TABLE public.t (id int PRIMARY KEY); INSERT INTO public.t VALUES (1)");
      nodes.startNodes(
          serverA.createUrl(source, "twoshape"),
          serverB.createUrl(serverB.createDatabase(), "twoshape"));
      TestCluster cluster = nodes.attachNodes();
      Path plan = Files.writeString(directory.resolve("plan.yaml"), "name: move\ntarget_site: b\n");
      nodes.runCommand("migrate start " + plan);
      browser.driver().get(DashboardUrl.format(cluster.getDirectory()));
      browser.waitForText("#traffic", "no data");
      String token = cluster.getDirectory().getCredentials().readMonitorToken();

      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () -> {
                for (int index = 0; index < 100; index++) {
                  owner.execute("UPDATE public.t SET id = 1");
                }
                assertThat(browser.driver().findElement(By.id("summary")).getText())
                    .containsPattern("(?i)Writes\\s+[1-9]\\S*\\s*rows per second")
                    .containsPattern("(?i)Reads\\s+[1-9]");
                assertThat(
                        CommandRun.runProcess(nodes.buildCommand("migrate status"))
                            .assertExitStatus(0)
                            .output())
                    .containsPattern("Writes +[1-9][0-9,]* rows/s")
                    .containsPattern("Retained WAL .* its slot is lost after");
                StringBuilder metrics = new StringBuilder();
                for (NodeEntry node : cluster.getDirectory().getConfig().nodes()) {
                  metrics.append(MonitoringIT.scrapeMetrics(node, token));
                }
                assertThat(metrics)
                    .containsPattern("twoshape_database_write_rate\\{shard=\"0\",site=\"a\"} [1-9]")
                    .contains("twoshape_wal_retained_bytes{", "twoshape_wal_remaining_bytes{");
              });
      assertThat(browser.takeErrors()).isEmpty();
    }
  }
}
