package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A new term continues the quiet period. Each test extends the stored one, instead of waiting. */
final class QuietPeriodIT extends ShapeFixture {
  private static final Duration STORED_TIME = Duration.ofHours(1);

  QuietPeriodIT() throws Exception {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    awaitCondition(
        "EXISTS (SELECT FROM twoshape.usage_checkpoint WHERE scope ^@ '%s ')"
            .formatted(shard.getEpoch().number()));
    stopDriver();
    executeAsAdmin(
        "UPDATE twoshape.usage_checkpoint SET shapes = '{}', quiet_ms = '{}', sampled_ms = "
            + STORED_TIME.toMillis());
  }

  @Test
  void writeWithoutALeaderRestartsOnlyItsShapesPeriod() {
    try (SqlSession writer = shard.connect(Site.A, "app", "t_v2, public")) {
      writer.execute("UPDATE t SET grams = 1000");
    }
    awaitCondition("pg_stat_get_numscans('twoshape.target_writes'::regclass) > 0");
    startSampling();
    assertThat(shard.getIdleTime("t", "v1")).isGreaterThanOrEqualTo(STORED_TIME);
    assertThat(shard.getIdleTime("t", "v2")).isLessThan(STORED_TIME);
  }

  @Test
  void sampledReadIsRememberedByTheNextTerm() {
    startSampling();
    oldApp.execute("BEGIN; SELECT weight FROM t");
    awaitCondition("EXISTS (SELECT FROM twoshape.usage_checkpoint WHERE 't v1' = ANY (shapes))");
    stopDriver();
    oldApp.close();
    startSampling();
    assertThat(shard.getIdleTime("t", "v1")).isLessThan(STORED_TIME);
    assertThat(shard.getIdleTime("t", "v2")).isGreaterThanOrEqualTo(STORED_TIME);
  }

  @Test
  void longTimeWithoutALeaderRestartsThePeriod() {
    executeAsAdmin("UPDATE twoshape.usage_checkpoint SET write_time = now() - interval '61 s'");
    startSampling();
    assertThat(shard.getIdleTime("t", "unused")).isLessThan(STORED_TIME);
  }

  private void startSampling() {
    shard.startNextTerm();
    shard.waitUntil(() -> shard.getIdleTime("t", "unused").isPositive());
  }
}
