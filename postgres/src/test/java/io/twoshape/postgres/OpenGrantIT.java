package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cutover beside an uncommitted GRANT on a database, by a session of another database. */
final class OpenGrantIT {
  @AutoClose private final MoveFixture move = new MoveFixture(new DrivenShard());
  private final DrivenShard shard = move.shard();

  OpenGrantIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void grantBeforeTheDecisionAbortsTheSeal(Site site) {
    try (SqlSession owner = beginGrant(site)) {
      long pid = owner.queryLong("SELECT pg_backend_pid()");
      shard.commitTransition(MoveFixture.CUTOVER);
      shard.waitUntil(() -> move.isDrained() || shard.findSealRefusal().isPresent());
      assertThat(shard.findSealRefusal().orElse("the seal has drained"))
          .contains("an open transaction of process " + pid, move.getDatabase(site));
      shard.applyTransition(new Transition.Abort());
      move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1)");
      owner.execute("ROLLBACK");
    }
    move.switchSite(MoveFixture.CUTOVER);
    assertThat(move.isOpen(Site.B)).isTrue();
  }

  @Test
  void grantAfterTheDrainIsTerminated() {
    shard.commitTransition(MoveFixture.CUTOVER);
    shard.awaitEpoch(Site.A);
    shard.awaitEpoch(Site.B);
    try (SqlSession owner = beginGrant(Site.B)) {
      shard.applyTransition(new Transition.HandOver());
      assertThat(move.isOpen(Site.B)).isTrue();
      assertThatThrownBy(() -> owner.execute("COMMIT")).isInstanceOf(DatabaseException.class);
    }
  }

  private SqlSession beginGrant(Site site) {
    SqlSession owner = shard.getServer(site).connect("postgres", "owner");
    owner.execute("BEGIN; GRANT TEMPORARY ON DATABASE " + move.getDatabase(site) + " TO app");
    return owner;
  }
}
