package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new term continues the scans of the last one. A round has 16,000 rows. */
final class CheckpointIT extends ShapeFixture {
  private static final long ROW_COUNT = 40_000;
  private static final String TABLE =
      "CREATE TABLE t (id int PRIMARY KEY, weight bigint, note text); INSERT INTO t SELECT generate_series(1, %s), 5"
          .formatted(ROW_COUNT);
  private static final String MOVE_PLAN = "{name: move, table: t, from: v1, target_site: b}";

  private static final String CREATE_TRIGGER =
      "CREATE TRIGGER own BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()";

  private final SqlSession blocker = shard.connect(Site.A, "admin", "public");

  CheckpointIT() throws Exception {}

  @Test
  void verificationOfShapesContinues() {
    migrateTo(Phase.BACKFILL, TABLE, GRAMS_PLAN);
    interruptAfterFirstRound(shard::startVerification);
    shard.startNextTerm();
    assertThat(shard.finishVerification())
        .extracting("checkedCount", "mismatch")
        .containsExactly(ROW_COUNT, "");
    assertThat(countScans()).isEqualTo(1);

    // Other shards may still be verifying.
    shard.startNextTerm();
    assertThat(shard.finishVerification().checkedCount()).isEqualTo(ROW_COUNT);
    assertThat(countScans()).isEqualTo(1);
    assertThat(shard.verifyRows().checkedCount()).isEqualTo(ROW_COUNT);
    assertThat(countScans()).isEqualTo(2);
  }

  @Test
  void comparisonContinuesAndChecksTheRemainingRows() {
    prepareComparison();
    interruptAfterFirstRound(shard::startVerification);
    changeStandbyRow(16_001, "");
    shard.startNextTerm();
    assertThat(shard.finishVerification().mismatch()).contains("16001", "differs");
    assertThat(countScans()).isEqualTo(1);
  }

  @Test
  void comparisonStartsAgainAfterDdlWithoutALeader() {
    prepareComparison();
    interruptAfterFirstRound(shard::startVerification);
    var _ =
        shard.queryAsAdmin(
            Site.B, "ALTER TABLE t ALTER weight TYPE bigint USING weight + (id = 7)::int");
    shard.startNextTerm();
    assertThat(shard.finishVerification().mismatch()).contains("7}", "differs");
  }

  @Test
  void restartedComparisonKeepsTheLossyRowsOfAnEarlierTable() {
    String operations = "operations: [change_type: {column: note, sql_type: int}]";
    prepareComparison(
        "CREATE TABLE u (id int PRIMARY KEY, note text); INSERT INTO u VALUES (1, '01');" + TABLE,
        "{name: move, from: v1, to: v2, target_site: b, tables: [{table: u, %1$s}, {table: t, %1$s}]}"
            .formatted(operations));
    interruptAfterFirstRound(shard::startVerification, 1);
    var _ = shard.queryAsAdmin(Site.B, CREATE_TRIGGER + "; DROP TRIGGER own ON t");
    new MoveFixture(shard).awaitNoSession("query ~ 'DROP TRIGGER own'");
    shard.startNextTerm();
    assertThat(shard.finishVerification())
        .extracting("checkedCount", "mismatch")
        .containsExactly(ROW_COUNT + 1, "");
    assertThat(shard.getStatus(Site.A).work().loss().lossyCount()).isEqualTo(1);
  }

  @Test
  void comparisonStartsAgainAfterATriggerExistedWithoutALeader() {
    prepareComparison();
    interruptAfterFirstRound(shard::startVerification);
    changeStandbyRow(7, "");
    var _ = shard.queryAsAdmin(Site.B, CREATE_TRIGGER + "; DROP TRIGGER own ON t");
    new MoveFixture(shard).awaitNoSession("query ~ 'DROP TRIGGER own'");
    shard.startNextTerm();
    assertThat(shard.finishVerification().mismatch()).contains("7}", "differs");
  }

  @Test
  void triggerThatAnInspectionHasSeenDuringAComparisonChangesTheFingerprintForGood() {
    prepareComparison();
    interruptAfterFirstRound(shard::startVerification);
    String query = "SELECT current_fingerprint FROM twoshape.list_fingerprints()";
    SqlSession driver = shard.connect(Site.A, "twoshape", "pg_catalog");
    List<String> pending =
        driver.queryTexts("SELECT pending_fingerprint FROM twoshape.verified_tables");
    assertThat(driver.queryTexts(query)).isEqualTo(pending);
    blocker.execute(
        CREATE_TRIGGER + "; SELECT twoshape.erase_outdated_fingerprints(); DROP TRIGGER own ON t");
    assertThat(driver.queryTexts(query)).hasSize(1).isNotEqualTo(pending);
  }

  @Test
  void lossScanContinues() {
    migrateTo(
        Phase.SITE_CUTOVER,
        TABLE + "; UPDATE t SET weight = 7 WHERE id IN (1, 40000)",
        GRAMS_PLAN.replace("weight * 1000", "weight / 5").replace("grams / 1000", "grams * 5"));
    interruptAfterFirstRound(shard::startLossScan);
    shard.startNextTerm();
    assertThat(shard.finishLossScan()).isEqualTo(2);
    assertThat(countScans()).isEqualTo(1);
  }

  @Test
  void disabledTriggerVoidsTheCheckpoint() {
    migrateTo(Phase.BACKFILL, TABLE, GRAMS_PLAN);
    interruptAfterFirstRound(shard::startVerification);
    owner.execute("ALTER TABLE t DISABLE TRIGGER USER; ALTER TABLE t ENABLE TRIGGER USER");
    shard.startNextTerm();
    awaitCondition("NOT EXISTS (TABLE twoshape.checkpoints)");
    assertThat(shard.finishVerification().checkedCount()).isEqualTo(ROW_COUNT);
    assertThat(countScans()).isEqualTo(2);
  }

  private void prepareComparison() {
    prepareComparison(TABLE, MOVE_PLAN);
  }

  /** The copy drops triggers of its own, which its session has reported once it has ended. */
  private void prepareComparison(String tables, String plan) {
    migrateTo(Phase.BACKFILL, tables, plan);
    shard.waitUntil(() -> shard.getStatus(Site.A).replication().peerReachable());
    new MoveFixture(shard).endTerm();
    shard.startNextTerm();
  }

  private void interruptAfterFirstRound(Runnable startScan) {
    interruptAfterFirstRound(startScan, 0);
  }

  /** Ends the term while its scan of table t waits to store the second round's position. */
  private void interruptAfterFirstRound(Runnable startScan, int earlierRowCount) {
    blocker.execute(
        """
        CREATE FUNCTION twoshape.observe_scan() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS $$
        BEGIN
          IF TG_OP = 'INSERT' THEN
            PERFORM nextval('information_schema.scan_count');
          ELSIF NEW.checked_count > 20000 THEN
            PERFORM pg_advisory_xact_lock(1);
          END IF;
          RETURN NEW;
        END $$;
        CREATE SEQUENCE information_schema.scan_count;
        CREATE TRIGGER observe_scan BEFORE INSERT OR UPDATE ON twoshape.checkpoints
        FOR EACH ROW EXECUTE FUNCTION twoshape.observe_scan();
        SELECT pg_advisory_lock(1)
        """);
    startScan.run();
    awaitLockWait("checkpoints");
    shard.endTerm();
    blocker.execute(
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory'");
    blocker.execute("SELECT pg_advisory_unlock(1)");
    assertThat(blocker.queryLong("SELECT checked_count FROM twoshape.checkpoints"))
        .isEqualTo(16_000 + earlierRowCount);
  }

  private void changeStandbyRow(int id, String note) {
    var _ =
        shard.queryAsAdmin(
            Site.B,
            "SET session_replication_role = replica; CREATE OR REPLACE VIEW twoshape.fence AS SELECT true AS is_open;"
                + " UPDATE t SET note = '%s' WHERE id = %s;".formatted(note, id)
                + " CREATE OR REPLACE VIEW twoshape.fence AS SELECT false AS is_open");
  }

  private long countScans() {
    return blocker.queryLong("SELECT last_value FROM information_schema.scan_count");
  }
}
