package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The quiet period after a reset of pg_stat_statements between two terms. */
final class StatisticsResetIT {
  private static final Duration STORED_TIME = Duration.ofHours(1);

  @Test
  void resetWithoutALeaderRestartsTheQuietPeriod() throws Exception {
    try (TestServer server = TestServer.create()) {
      server.appendSettings("shared_preload_libraries = pg_stat_statements\n");
      server.crash();
      server.start();
      try (DrivenShard shard = new DrivenShard(server, TestServer.getShared(Site.B))) {
        SqlSession admin = shard.connect(Site.A, "admin", "public");
        admin.execute("CREATE EXTENSION pg_stat_statements");
        shard.createTables(ShapeFixture.WEIGHT_TABLE);
        shard.startMigration(ShapeFixture.GRAMS_PLAN);
        shard.advanceTo(Phase.DUAL_SHAPE);
        shard.waitUntil(
            () ->
                admin.queryBoolean(
                    "SELECT EXISTS (SELECT FROM twoshape.usage_checkpoint WHERE scope ^@ ? AND 'statement' = ANY (counters))",
                    shard.getEpoch().number() + " "));
        MoveFixture move = new MoveFixture(shard);
        move.endTerm();
        admin.execute(
            "UPDATE twoshape.usage_checkpoint SET shapes = '{}', quiet_ms = '{}', sampled_ms = ?",
            STORED_TIME.toMillis());
        move.runSql(Site.A, "app", "SELECT weight FROM t");
        move.awaitNoSession("usename = 'app'");
        admin.execute("SELECT pg_stat_statements_reset()");

        shard.startNextTerm();
        shard.waitUntil(() -> shard.getIdleTime("t", "unused").isPositive());
        assertThat(shard.getIdleTime("t", "v1"))
            .as("the old shape's idle time after a read and a reset")
            .isLessThan(STORED_TIME);
      }
    }
  }
}
