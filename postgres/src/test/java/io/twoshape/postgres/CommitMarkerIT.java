package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Writers insert commit markers only while a seal is being prepared. */
final class CommitMarkerIT {
  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);
  private final SqlSession app;

  CommitMarkerIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    awaitNoMarkers(Site.A);
    app = shard.connect(Site.A, "app", "public");
  }

  @Test
  void onlyAWaitingCutoverMakesWritersInsertMarkers() {
    assertThat(isWriteMarked(Site.A)).isFalse();
    shard.holdGates(CUTOVER);
    assertThat(isWriteMarked(Site.A)).isTrue();
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(isWriteMarked(Site.B)).isFalse();
    shard.rollBackTo(Phase.READ_FLIP);
    assertThat(isWriteMarked(Site.A)).isFalse();
    awaitNoMarkers(Site.B);
  }

  @Test
  void gateNamesAnOlderWriterUntilItCommits() {
    long pid = beginWrite();
    shard.waitUntil(() -> shard.requestGates(CUTOVER).contains("process " + pid + " of role app"));
    app.execute("COMMIT");
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(shard.queryAsAdmin(Site.B, "SELECT id FROM notes")).containsExactly("1");
  }

  @Test
  void forceEndsAnOlderWriterButNoReader() {
    var _ = beginWrite();
    SqlSession reader = shard.connect(Site.A, "app", "public");
    reader.execute("BEGIN; TABLE notes");
    shard.waitUntil(() -> shard.requestGates(CUTOVER, true).isEmpty());
    assertThatThrownBy(() -> app.execute("COMMIT")).hasMessageContaining("terminating connection");
    reader.execute("COMMIT");
    assertThat(shard.queryAsAdmin(Site.A, "SELECT id FROM notes")).isEmpty();
  }

  @Test
  void sealThatPassedNoGateSignalsNoUnmarkedWriter() {
    var _ = beginWrite();
    shard.commitTransition(CUTOVER);
    move.awaitProblem("1 sessions have not ended");
    shard.applyTransition(new Transition.Abort());
    app.execute("COMMIT");
    assertThat(shard.queryAsAdmin(Site.A, "SELECT id FROM notes")).containsExactly("1");
  }

  @Test
  void enablingThatWasRolledBackIsRepeated() {
    move.endTerm();
    long pid = beginWrite();
    SqlSession driver = shard.connect(Site.A, "twoshape", "public");
    driver.execute("BEGIN; SELECT twoshape.enable_commit_markers(); ROLLBACK");
    driver.execute("SELECT twoshape.enable_commit_markers()");
    assertThat(driver.queryLong("SELECT unnest(twoshape.list_unmarked_writers())")).isEqualTo(pid);
  }

  @Test
  void markersEndWhileTheStandbyIsUnreachable() {
    move.endTerm();
    move.runSql(Site.A, "twoshape", "SELECT twoshape.enable_commit_markers()");
    String alteration = "ALTER DATABASE " + move.getDatabase(Site.B) + " ALLOW_CONNECTIONS ";
    try (SqlSession admin = shard.getServer(Site.B).connect("postgres", "admin")) {
      admin.execute(alteration + false);
      try {
        app.execute("INSERT INTO notes VALUES (1)");
        assertThat(shard.queryAsAdmin(Site.A, "TABLE twoshape.commit_markers")).hasSize(1);
        shard.startNextTerm();
        awaitNoMarkers(Site.A);
      } finally {
        admin.execute(alteration + true);
      }
    }
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(shard.queryAsAdmin(Site.B, "SELECT id FROM notes")).containsExactly("1");
  }

  private long beginWrite() {
    return app.queryLong("BEGIN; INSERT INTO notes VALUES (1); SELECT pg_backend_pid()");
  }

  private boolean isWriteMarked(Site site) {
    try (SqlSession session = shard.connect(site, "app", "public")) {
      return session.queryBoolean(
          "DELETE FROM notes; SELECT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'twoshape.commit_markers'::regclass)");
    }
  }

  private void awaitNoMarkers(Site site) {
    shard.waitUntil(
        () -> shard.queryAsAdmin(site, "SELECT twoshape.has_commit_markers()").contains("f"));
  }
}
