package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.routing.PoolRouter;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A router starts with the pool file of an earlier run, before its cluster's first migration. */
final class ForeignPoolIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final TestServer server = TestServer.getShared(Site.A);
  private final DatabaseUrl source = server.createUrl(server.createDatabase(), "twoshape");
  private final DatabaseUrl other = server.createUrl(server.createDatabase(), "twoshape");
  @AutoClose private final TestPooler pooler = new TestPooler(server);

  ForeignPoolIT() throws Exception {
    Files.writeString(
        pooler.getPoolFile(),
        "; version 91\nshard0 = host=127.0.0.1 port=%s dbname='%s'\n"
            .formatted(server.port, other.database()));
    pooler.restart();
    await().atMost(TIMEOUT).ignoreExceptions().until(this::queryDatabase, other.database()::equals);
  }

  @Test
  void poolOfAnotherClusterLeadsToTheShardOrNowhere() throws Exception {
    DatabaseUrl missing = server.createUrl("missing", "twoshape");
    try (PoolRouter _ = pooler.startRouter(new Shard("real", 0, Map.of(Site.A, missing)))) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                assertThat(pooler.getPoolFile()).content().doesNotContain(other.database());
                assertThatThrownBy(this::queryDatabase);
              });
    }
    assertPoolLeadsToSource(Map.of(Site.A, source));
  }

  @Test
  void poolLeavesATargetThatWasNeverThePrimary() throws Exception {
    assertPoolLeadsToSource(Map.of(Site.A, source, Site.B, other));
  }

  @Test
  void poolLeavesATargetThatARehearsalHasOpened() throws Exception {
    try (SqlSession session = server.connect(other.database(), "twoshape")) {
      String identity = new Shard("rehearsal", 0, Map.of()).formatIdentity(Site.B);
      session.execute(DriverSchema.formatCreation(identity, 1, 45, true));
    }
    assertPoolLeadsToSource(Map.of(Site.A, source, Site.B, other));
  }

  private void assertPoolLeadsToSource(Map<Site, DatabaseUrl> urls) throws Exception {
    try (PoolRouter _ = pooler.startRouter(new Shard("real", 0, urls))) {
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> queryDatabase().equals(source.database()));
    }
  }

  private String queryDatabase() {
    try (SqlSession app =
        SqlSession.createWithoutSettings(
            pooler.createUrl("shard0", "app"), Duration.ofSeconds(2))) {
      return app.queryTexts("SELECT current_database()").getFirst();
    }
  }
}
