package io.twoshape.postgres.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestPooler;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class PoolRouteIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final TestServer server = TestServer.getShared(Site.A);
  @AutoClose private final TestPooler pooler = new TestPooler(server);

  @AutoClose
  private final Pooler processes =
      new Pooler(pooler.getConsoleUrl(), new PoolFile(pooler.getPoolFile()));

  private final PoolRoute route =
      new PoolRoute(
          "shard0",
          processes,
          Maps.toMap(
              List.of(Site.values()),
              site -> PoolLine.createForDatabase(server.createUrl(site.toString(), "app"))),
          _ -> Duty.FRONT,
          /* mayHaveMoved= */ false);

  PoolRouteIT() throws Exception {
    route.followDatabase(Site.A, 1, true);
    processes.runSteps();
  }

  @Test
  void poolResumesIfTheFormerPrimaryReportsTheHandoverFirst() {
    route.followDatabase(Site.A, 3, false);
    await().atMost(TIMEOUT).until(() -> listPools().contains("a paused=1"));
    route.followDatabase(Site.B, 3, true);
    route.followDatabase(Site.A, 1, true);
    await().atMost(TIMEOUT).until(() -> listPools().contains("b paused=0"));
    assertThat(route.findPrimary()).contains(Site.B);
  }

  @Test
  void handoverOfAnotherShardSwitchesOnlyAPoolThatIsPausedForItsSeal() {
    route.followHandover(Site.B, 2);
    assertThat(route.findPrimary()).as("without a seal").contains(Site.A);
    route.followSeal(Site.A, 4);
    route.followHandover(Site.B, 3);
    route.followHandover(Site.A, 5);
    assertThat(route.findPrimary()).as("after an older handover, and an abort").isEmpty();
    route.followHandover(Site.B, 5);
    await().atMost(TIMEOUT).until(() -> listPools().contains("b paused=0"));
  }

  @Test
  void poolPausesOnlyAfterItsDelayIfAnotherShardAnnouncesNoSeal() {
    processes.routePool("shard1", PoolLine.createForDatabase(server.createUrl("other", "app")), 1);
    Stopwatch sealAge = Stopwatch.createStarted();
    route.followSeal(Site.A, 2);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> listPools().contains("a paused=1"));
    assertThat(sealAge.elapsed()).isGreaterThanOrEqualTo(PauseBatch.DELAY_MAX);
    assertThat(listPools()).doesNotContain("other paused=1");
  }

  @Test
  void poolPausesAfterARestartOfPgBouncer() throws Exception {
    pooler.restart();
    route.followDatabase(Site.A, 2, false);
    await().atMost(TIMEOUT).until(() -> listPools().contains("a paused=1"));
  }

  private List<String> listPools() {
    try (SqlSession console = SqlSession.createForPooler(pooler.getConsoleUrl(), TIMEOUT)) {
      return console.queryRows(
          "SHOW DATABASES", row -> row.getString("database") + " paused=" + row.getInt("paused"));
    }
  }
}
