package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

/** The rate limit of a move's copy. */
final class CopyThrottleIT extends ShapeFixture {
  CopyThrottleIT() throws Exception {}

  @Test
  @ExpectedFailure("the rows copied at one row per second")
  void throttleSlowsTheCopy() {
    shard.createTables(WEIGHT_TABLE + "; INSERT INTO t SELECT generate_series(2, 1000)");
    shard.setRateLimit(1);
    shard.startMigration("{name: move, table: t, from: v1, target_site: b}");
    SqlSession standby = shard.connect(Site.B, "admin", "public");
    shard.waitUntil(
        () ->
            standby.queryBoolean("SELECT to_regclass('t') IS NOT NULL")
                && standby.queryBoolean("SELECT EXISTS (TABLE t)"));
    assertThat(standby.queryLong("SELECT count(*) FROM t"))
        .as("the rows copied at one row per second")
        .isLessThan(1000);
  }
}
