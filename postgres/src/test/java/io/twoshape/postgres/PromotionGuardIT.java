package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.promotion.PromotionGuard;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.ShardTerm;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Which answers of site B let a new control leader confirm the restarted server of site A. */
final class PromotionGuardIT {
  @AutoClose private final MoveFixture move = new MoveFixture(new DrivenShard());
  private final DrivenShard shard = move.shard();

  PromotionGuardIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
  }

  @Test
  void serverWithoutACopyNeedsAnAnswerOfAnEmptyDatabase() {
    shard.setPaused(true);
    shard.startMigration(MoveFixture.PLAN);
    shard.waitUntil(() -> !shard.queryAsAdmin(Site.A, "TABLE twoshape.timeline").isEmpty());
    simulateRestart();
    assertRefused(shard.getEpoch(), Site.A);
    checkDatabases(shard.getEpoch(), Site.B, Site.A);

    move.runSql(Site.B, "admin", "DROP SCHEMA IF EXISTS twoshape CASCADE");
    checkDatabases(shard.getEpoch(), Site.B, Site.A);

    // This is site B after a finished move, and after the removal of twoshape.
    move.runSql(Site.B, "admin", MoveFixture.NOTES);
    assertRefused(shard.getEpoch(), Site.B, Site.A);
  }

  @Test
  void databaseWithASealThatTheControlLogLacksIsNoStandby() {
    move.prepareCutover();
    Epoch restored = shard.getEpoch();
    shard.applyTransition(MoveFixture.CUTOVER);
    shard.awaitEpoch(Site.B);
    simulateRestart();

    assertRefused(restored, Site.B, Site.A);
    checkDatabases(shard.getEpoch(), Site.B, Site.A);
  }

  private void simulateRestart() {
    move.endTerm();
    move.runSql(Site.A, "admin", "UPDATE twoshape.timeline SET id = 'earlier'");
  }

  private void assertRefused(Epoch epoch, Site... answeringSites) {
    assertThatThrownBy(() -> checkDatabases(epoch, answeringSites))
        .hasMessageContaining("site b may have been promoted");
  }

  private void checkDatabases(Epoch epoch, Site... answeringSites) {
    PromotionGuard guard =
        new PromotionGuard(
            new ShardTerm(shard.shard, shard.getTerm(), () -> fail("no orders"), () -> {}));
    for (Site site : answeringSites) {
      try (SqlSession session = shard.connect(site, "twoshape", "public")) {
        var control = DriverSchema.readControlRow(session, shard.shard.formatIdentity(site));
        var _ = guard.checkDatabase(site, session, control, epoch);
      }
    }
  }
}
