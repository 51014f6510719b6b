package io.twoshape.postgres.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestPooler;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class PoolRouteIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final TestServer server = TestServer.getShared(Site.A);
  @AutoClose private final TestPooler pooler = new TestPooler(server);

  @AutoClose
  private final Pooler processes =
      new Pooler(pooler.getConsoleUrl(), new PoolFile(pooler.getPoolFile()), 1);

  private final PoolRoute route =
      new PoolRoute(
          new Shard(
              "test",
              0,
              Map.of(Site.A, server.createUrl("a", "app"), Site.B, server.createUrl("b", "app"))),
          processes);

  PoolRouteIT() throws Exception {
    route.followDatabase(Site.A, 1, true);
  }

  @Test
  void poolResumesIfTheFormerPrimaryReportsTheHandoverFirst() throws InterruptedException {
    route.followDatabase(Site.A, 3, false);
    await().atMost(TIMEOUT).until(() -> listPools().contains("a paused=1"));
    route.followDatabase(Site.B, 3, true);
    route.followDatabase(Site.A, 1, true);
    assertThat(listPools()).contains("b paused=0");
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
