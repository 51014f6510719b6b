package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Transition;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  /** The driver may not signal a superuser, and no view shows the owner of a subtransaction. */
  @ParameterizedTest
  @CsvSource({"admin, %s", "owner, SAVEPOINT first; %s; RELEASE first"})
  @ExpectedFailure("the target is open")
  void grantThatCannotBeTerminatedDoesNotKeepTheTargetClosed(String role, String format) {
    shard.commitTransition(MoveFixture.CUTOVER);
    shard.awaitEpoch(Site.A);
    shard.awaitEpoch(Site.B);
    try (SqlSession _ = beginGrant(Site.B, role, format)) {
      shard.commitTransition(new Transition.HandOver());
      shard.waitUntil(
          () ->
              shard.hasEpoch(Site.B) || shard.listProblems().toString().contains("has run GRANT"));
      assertThat(move.isOpen(Site.B)).as("the target is open").isTrue();
    }
  }

  private SqlSession beginGrant(Site site) {
    return beginGrant(site, "owner", "%s");
  }

  private SqlSession beginGrant(Site site, String role, String format) {
    SqlSession session = shard.getServer(site).connect("postgres", role);
    session.execute(
        "BEGIN; "
            + format.replace(
                "%s", "GRANT TEMPORARY ON DATABASE " + move.getDatabase(site) + " TO app"));
    return session;
  }
}
