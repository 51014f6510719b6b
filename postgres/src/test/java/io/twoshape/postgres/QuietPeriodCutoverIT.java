package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** No sample has the uses around a handover, or those while the primary does not answer. */
final class QuietPeriodCutoverIT {
  private static final Duration STORED_TIME = Duration.ofHours(1);

  @AutoClose private final MoveFixture move = new MoveFixture(new DrivenShard());
  private final DrivenShard shard = move.shard();

  QuietPeriodCutoverIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    awaitCheckpoint(Site.A);
    move.endTerm();
    move.runSql(
        Site.A,
        "admin",
        "UPDATE twoshape.usage_checkpoint SET shapes = '{}', quiet_ms = '{}', sampled_ms = "
            + STORED_TIME.toMillis());
    shard.startNextTerm();
    shard.waitUntil(() -> shard.getIdleTime("notes", "v1").compareTo(STORED_TIME) >= 0);
  }

  @Test
  void handoverRestartsThePeriod() {
    move.switchSite(MoveFixture.CUTOVER);
    assertThat(shard.getIdleTime("notes", "v1")).isLessThan(STORED_TIME);
    shard.waitUntil(() -> shard.getIdleTime("notes", "v1").isPositive());
    assertThat(shard.getIdleTime("notes", "v1")).isLessThan(STORED_TIME);
  }

  @Test
  void writeBeforeTheNewPrimarysFirstSampleIsCounted() {
    shard.awaitGates(MoveFixture.CUTOVER);
    shard.commitTransition(MoveFixture.CUTOVER);
    shard.awaitEpoch(Site.A);
    shard.awaitEpoch(Site.B);
    try (SqlSession locker = shard.connect(Site.B, "admin", "public")) {
      // The sampler reads this table before its first sample.
      locker.execute("BEGIN; LOCK twoshape.usage_checkpoint");
      shard.applyTransition(new Transition.HandOver());
      move.runSql(Site.B, "app", "INSERT INTO notes VALUES (1, 'old shape')");
      move.awaitNoSession("usename = 'app'");
      move.endTerm();
    }
    shard.startNextTerm();
    awaitCheckpoint(Site.B);
    assertThat(shard.queryAsAdmin(Site.B, "SELECT unnest(shapes) FROM twoshape.usage_checkpoint"))
        .containsExactly("notes v1");
  }

  @Test
  void periodIsUnknownWhileNoSampleSucceeds() {
    move.runSql(Site.A, "admin", "ALTER TABLE twoshape.source_writes RENAME TO hidden_writes");
    shard.waitUntil(() -> shard.getIdleTime("notes", "v1").isZero());
  }

  private void awaitCheckpoint(Site site) {
    String query =
        "SELECT scope FROM twoshape.usage_checkpoint WHERE scope ^@ '%s '"
            .formatted(shard.getEpoch().number());
    shard.waitUntil(() -> !shard.queryAsAdmin(site, query).isEmpty());
  }
}
