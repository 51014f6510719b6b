package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a seal does before its write pause, and what it must still notice inside it. */
final class SealWorkIT {
  private static final String CHECK =
      "SELECT twoshape.require_unchanged(twoshape.hash_catalog(), twoshape.hash_catalog(), 0)";

  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);

  SealWorkIT() throws Exception {
    shard.createTables(
        MoveFixture.NOTES
            + """
            CREATE SEQUENCE used; CREATE SEQUENCE unused START 7; CREATE SEQUENCE restarted;
            CREATE UNLOGGED SEQUENCE unlogged
            """);
    move.prepareCutover();
  }

  @Test
  void preparedSessionComputesNoFingerprint() {
    move.endTerm();
    SqlSession session = prepareSession();
    session.execute("SET track_functions = 'all'; BEGIN");
    session.execute(CHECK);
    assertThat(session.queryTexts("SELECT funcname FROM pg_stat_xact_user_functions"))
        .contains("hash_stream_state")
        .doesNotContain("list_fingerprints");
  }

  @Test
  void onlyRolesThatUseTheDatabaseChangeItsHash() {
    Supplier<List<String>> readHash =
        () -> shard.queryAsAdmin(Site.A, "SELECT twoshape.hash_catalog()");
    move.endTerm();
    move.runSql(Site.A, "admin", "CREATE ROLE reports");
    try {
      List<String> hash = readHash.get();
      move.runSql(
          Site.A,
          "admin",
          "CREATE ROLE rotated LOGIN VALID UNTIL 'tomorrow' IN ROLE reports; ALTER ROLE rotated SET work_mem = '5MB'");
      assertThat(readHash.get()).isEqualTo(hash);
      for (String change :
          List.of(
              "GRANT app TO reports",
              "ALTER ROLE rotated BYPASSRLS",
              "ALTER ROLE rotated SET work_mem = '6MB'",
              "REVOKE app FROM reports",
              "GRANT pg_read_all_data TO reports",
              "REVOKE pg_read_all_data FROM reports",
              "GRANT SELECT ON notes TO PUBLIC",
              "ALTER ROLE rotated NOBYPASSRLS")) {
        move.runSql(Site.A, "admin", change);
        assertThat(readHash.get()).as(change).isNotEqualTo(hash);
        hash = readHash.get();
      }
    } finally {
      move.runSql(Site.A, "admin", "DROP ROLE IF EXISTS rotated, reports");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT twoshape.invalidate_verification('notes'::regclass)",
        "SELECT setval('twoshape.origin_version', 99)",
        "CREATE INDEX notes_note ON notes (note); DROP INDEX notes_note; SELECT pg_stat_force_next_flush()",
        "ALTER PUBLICATION twoshape DROP TABLE notes",
        "ALTER TABLE notes DISABLE TRIGGER twoshape_fence",
        "SELECT pg_stat_reset_subscription_stats(srsubid) FROM pg_subscription_rel LIMIT 1"
      })
  void changeAfterThePreparationStopsTheSeal(String change) {
    move.endTerm();
    SqlSession session = prepareSession();
    session.execute(CHECK);
    move.runSql(Site.B, "admin", change);
    assertThatThrownBy(() -> session.execute(CHECK))
        .hasMessageContaining("since they were compared");
  }

  @Test
  void targetAloneDoesNotDrainASealThatTheSourceHasRefused() {
    move.endTerm();
    move.runDdl("COMMENT ON TABLE notes IS 'only here'", Site.A);
    shard.commitTransition(CUTOVER);
    shard.startNextTerm();
    String query = "SELECT drained_epoch FROM twoshape.control";
    List<String> sealEpoch = List.of(Long.toString(shard.getEpoch().number()));
    shard.waitUntil(() -> shard.queryAsAdmin(Site.B, query).equals(sealEpoch));
    shard.waitUntil(() -> shard.getStatus(Site.B) != null);
    move.assertSealDoesNotDrain();
  }

  @Test
  void everyStateOfASequenceMoves() {
    move.runSql(
        Site.A,
        "app",
        "SELECT setval('used', 41), setval('restarted', 30, false), setval('unlogged', 4)");
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(
            shard.queryAsAdmin(
                Site.B,
                "SELECT nextval(unnest('{used, unused, restarted, unlogged}'::regclass[]))"))
        .containsExactly("42", "7", "30", "5");
  }

  private SqlSession prepareSession() {
    SqlSession session = shard.connect(Site.B, "admin", "pg_catalog");
    session.execute("SELECT twoshape.prepare_seal()");
    return session;
  }
}
