package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.pacing.Pacer;
import io.twoshape.postgres.routing.PoolRouter;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class PacerIT extends ShapeFixture {
  private final SqlSession driver = shard.connect(Site.A, "twoshape", "pg_catalog");

  PacerIT() throws Exception {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
  }

  @Test
  void sampleHasTheDurationOfAClientsLastStatement() {
    shard.waitUntil(
        () -> {
          CompletableFuture<Void> statement =
              CompletableFuture.runAsync(
                  () -> oldApp.execute("SELECT pg_sleep(0.3)"), Thread::startVirtualThread);
          boolean isSampled =
              driver.queryBoolean(
                  "SELECT 300 <= ANY (latencies_ms) FROM twoshape.sample_latency(600)");
          statement.join();
          return isSampled;
        });
  }

  @Test
  void sampleHasTheWaitInAFullPool() throws Exception {
    try (TestPooler pooler = new TestPooler(shard.getServer(Site.A), "default_pool_size = 1");
        PoolRouter _ = pooler.startRouter(shard.shard);
        SqlSession first =
            SqlSession.createWithoutSettings(pooler.createUrl("shard0", "app"), Duration.ZERO);
        SqlSession second = first.createSibling()) {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreException(DatabaseException.class)
          .until(() -> first.queryBoolean("SELECT true -- " + System.nanoTime()));
      String waitQuery = "SELECT coalesce(pool_wait_ms %s, false) FROM twoshape.sample_latency(1)";
      shard.waitUntil(() -> driver.queryBoolean(waitQuery.formatted("= 0")));
      shard.waitUntil(
          () -> {
            // A repeated text would be prepared, which this pool mode does not support.
            String sleep = "SELECT pg_sleep(0.3) -- " + System.nanoTime();
            CompletableFuture<Void> statement =
                CompletableFuture.runAsync(() -> first.execute(sleep), Thread::startVirtualThread);
            second.execute(sleep);
            statement.join();
            return driver.queryBoolean(waitQuery.formatted("BETWEEN 50 AND 30000"));
          });
      shard.waitUntil(() -> driver.queryBoolean(waitQuery.formatted("= 0")));
    }
  }

  @Test
  void priorityLatencyStartsWithOneWorkerAndAddsMore() {
    Pacer pacer = new Pacer(8);
    assertThat(pacer.countWorkers(WorkPriority.LATENCY)).isEqualTo(1);
    shard.waitUntil(
        () -> {
          pacer.paceBatch(driver, Duration.ofMillis(1));
          return pacer.countWorkers(WorkPriority.LATENCY) > 1;
        });
  }

  /** A stall of the server stops the workers, and must still be sampled. */
  @Test
  void samplesNeedNoWorkersSessionAndEndAfterTheWork() {
    shard.endTerm();
    String samplers =
        " FROM pg_stat_activity WHERE datname = current_database() AND query ^@ 'SELECT * FROM twoshape.sample_latency'";
    Pacer pacer = new Pacer(8);
    shard.waitUntil(
        () -> {
          pacer.paceBatch(driver, Duration.ofMillis(1));
          return driver.queryBoolean("SELECT count(*) = 1" + samplers);
        });
    shard.waitUntil(() -> driver.queryBoolean("SELECT count(*) = 0" + samplers));
  }

  @Test
  void workersLeaveAQuarterOfAConnectionLimit() {
    shard.endTerm();
    awaitCondition(
        "count(*) = 5 FROM pg_stat_activity WHERE datname = current_database() AND usesysid IS NOT NULL");
    executeAsAdmin("ALTER DATABASE %s CONNECTION LIMIT 12".formatted(driver.getUrl().database()));
    // The limit leaves 9 connections, and the test has 4, one of which is the first worker's.
    shard.waitUntil(() -> new Pacer(8).countWorkers(WorkPriority.SPEED, driver) == 6);
  }
}
