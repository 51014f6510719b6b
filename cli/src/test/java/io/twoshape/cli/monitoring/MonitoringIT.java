package io.twoshape.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.HttpCaller;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Peer;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.monitoring.DashboardUrl;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

class MonitoringIT {
  private static final String MARKUP_NAME = "<img src=x onerror=alert(1)>";

  @TempDir Path directory;

  @Test
  void dashboardFollowsAMigrationInChromium() {
    // The browser would log a failed request during an election.
    try (Browser browser = Browser.launch(directory.resolve("profile"));
        TestCluster cluster = TestCluster.startWithOneVoter(directory.resolve("cluster"))) {
      String url = DashboardUrl.format(cluster.getDirectory());
      browser.driver().get(url);
      browser.waitForText("[aria-current=true]", "baseline");
      browser.waitForCount("#site-a .shards .healthy", TestCluster.SHARD_COUNT);
      assertThat(browser.driver().getCurrentUrl()).doesNotContain("token");

      cluster.runCommand(
          0, "migrate start " + Installation.resolvePath("examples/split-address.yaml"));
      cluster
          .createAppCaller(Site.A)
          .writeRow("PUT", "k", "v1", "{'status': 'new'}", "Twoshape-Client", MARKUP_NAME)
          .assertOk();
      browser.waitForText("#stragglers", MARKUP_NAME);
      browser.waitForText("#next-step", "dual-shape");
      browser.waitForCount("#lag .line[d*=L]", 1);
      assertThat(browser.takeErrors()).isEmpty();

      // The control leader moves to site B, while the page keeps polling a node at site A.
      cluster.runCommand(0, "migrate advance --to site-cutover");
      List<Integer> controlIds =
          cluster.getDirectory().getConfig().listBootstrapIds(NodeInfo.Role.CONTROL, Site.B);
      cluster.waitUntil(status -> controlIds.contains(status.controlLeaderId()));
      cluster.nodes().killNode(cluster.getStoreIds(Site.B).getFirst());
      browser.waitForCount("#site-b .shards .degraded", TestCluster.SHARD_COUNT);
      browser.waitForText("#site-b h2", "primary");
      browser.waitForText("#timeline", "read-flip");

      logInWithForm(browser, cluster);
      cluster.getStoreIds(Site.B).forEach(cluster.nodes()::killNode);
      browser.waitForText("#connection", "without a leader");
      browser.waitForText("#summary", "shards are down");
      cluster.nodes().stop();
      browser.waitForText("#connection", "Stale since");
      assertThat(browser.takeErrors()).allMatch(error -> error.contains("/v1/dashboard"));
    }
  }

  @Test
  void monitorTokenReadsEveryMetricOfTheAlertRulesAndNothingElse() throws IOException {
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"))) {
      String token = cluster.getDirectory().getCredentials().readMonitorToken();
      HttpCaller store = cluster.createAppCaller(Site.A);
      HttpCaller control =
          cluster.createCaller(cluster.getStatus().controlLeaderId(), Peer.Role.APP);
      store.writeRow("PUT", "k", "v1", "{'address': '12 Oak St'}").assertOk();

      StringBuilder metrics = new StringBuilder();
      for (NodeEntry node : cluster.getDirectory().getConfig().nodes()) {
        metrics.append(scrapeMetrics(node, token));
      }

      assertThat(metrics)
          .contains(
              "twoshape_writes_total{shape=\"v1\",table=\"shipments\"} 1.0",
              "twoshape_log_covered_outage_seconds",
              "twoshape_log_erasure_waiting 0.0",
              "twoshape_phase{phase=\"baseline\"} 1.0")
          .doesNotContain("Oak");
      assertThat(listAlertMetrics())
          .hasSizeGreaterThan(10)
          .allSatisfy(
              name -> assertThat(metrics).containsPattern("(?m)^" + name + "(\\{.*})? \\d"));
      store.sendGet("/metrics").assertError(401, "UNAUTHENTICATED");
      control.sendGet("/v1/dashboard").assertError(401, "UNAUTHENTICATED");
      new HttpCaller(store.baseUrl(), token)
          .sendGet(HttpCaller.ROWS_PATH + "/k?shape=default")
          .assertError(401, "UNAUTHENTICATED");
      new HttpCaller(control.baseUrl(), token)
          .sendRequest("POST", "/v1/commands", "{}")
          .assertError(401, "UNAUTHENTICATED");
    }
  }

  private static void logInWithForm(Browser browser, TestCluster cluster) {
    browser.driver().executeScript("sessionStorage.clear()");
    browser.waitForText("#connection", "Token required");
    browser.waitForCount("main[hidden]", 1);
    browser
        .driver()
        .findElement(By.id("token"))
        .sendKeys(cluster.getDirectory().getCredentials().readMonitorToken() + "\n");
    browser.waitForText("#connection", "Live");
  }

  private static List<String> listAlertMetrics() throws IOException {
    return Pattern.compile("(twoshape|disk)_\\w+")
        .matcher(Files.readString(Installation.resolvePath("examples/prometheus-alerts.yaml")))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  static String scrapeMetrics(NodeEntry node, String token) throws IOException {
    URLConnection connection =
        URI.create(node.httpUrl() + "/metrics").toURL().openConnection(Proxy.NO_PROXY);
    connection.setReadTimeout((int) TestCluster.TIMEOUT.toMillis());
    // The scheme is case-insensitive.
    connection.setRequestProperty("Authorization", "bearer " + token);
    try (InputStream body = connection.getInputStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
