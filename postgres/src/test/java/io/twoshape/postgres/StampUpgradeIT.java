package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.SqlSession;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/**
 * The resources are pg_dump's output for databases of release 0.3.0. Row 1 has the weight 5. Row 2
 * was written in the new shape with 1750 grams and a null tag or, in expand, cannot be translated.
 */
final class StampUpgradeIT extends ShapeFixture {
  private static final String ADDITION =
      "  - add_column: {column: tag, type: integer, default: 0}\n";
  private static final String PLAN = GRAMS_PLAN + ADDITION;
  private static final String TABLE =
      "CREATE TABLE t (id int PRIMARY KEY, weight bigint DEFAULT 1, note text)";
  private static final String READ = "SELECT (grams, tag) FROM t_v2.t ORDER BY id";
  private static final String HAS_STAMP =
      "EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'public.t'::regclass AND attname = 'twoshape_stamp')";

  StampUpgradeIT() throws Exception {}

  @Test
  void writesOfBothShapesAreRightBeforeAndAfterTheTriggersAreReplaced() throws IOException {
    migrateTo(Phase.DUAL_SHAPE, TABLE, PLAN);
    restoreDatabase("dual-shape");
    oldApp.execute("CREATE TEMP TABLE saved AS TABLE t");
    String save =
        """
        UPDATE t SET (note, twoshape_4_grams, twoshape_5_tag, twoshape_origin_4) = (
          SELECT 'saved', twoshape_4_grams, twoshape_5_tag, twoshape_origin_4 FROM saved WHERE id = 1) WHERE id = 1
        """;
    try (SqlSession reader = startTermBehindReader(Site.A)) {
      newApp.execute(
          "UPDATE t SET grams = 5400 WHERE id = 1; INSERT INTO t (id, grams) VALUES (3, 3500)");
      oldApp.execute(save + "; INSERT INTO t VALUES (4, 4, NULL, NULL)");
      assertThat(reader.queryBoolean("SELECT " + HAS_STAMP)).isFalse();
      reader.execute("COMMIT");
    }
    awaitCondition(HAS_STAMP);
    assertThat(oldApp.queryLong("SELECT count(*) FROM t WHERE twoshape_stamp = ''")).isEqualTo(4);
    assertRefused(oldApp, "SELECT twoshape.get_statement_text('')", "does not exist");

    oldApp.execute(
        save
            + """
            ; UPDATE saved SET id = 5 WHERE id = 2; INSERT INTO t SELECT * FROM saved WHERE id = 5;
            UPDATE t SET id = 102 WHERE id = 2; INSERT INTO t VALUES (6)
            """);
    newApp.execute("INSERT INTO t (id, grams) VALUES (7, NULL), (8, DEFAULT)");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts(READ))
        .containsExactly(
            "(5400,0)",
            "(3500,0)",
            "(4000,0)",
            "(1750,)",
            "(1000,0)",
            "(,0)",
            "(1000,0)",
            "(1750,)");
  }

  @Test
  void expandWithAnUntranslatableRowFinishes() throws IOException {
    migrateTo(Phase.EXPAND, TABLE, PLAN);
    restoreDatabase("expand");
    shard.startNextTerm();
    awaitCondition(HAS_STAMP);
    oldApp.execute("UPDATE t SET id = 102 WHERE id = 2");
    shard.waitUntil(() -> shard.describeBlockers().contains("migrate rows --failed"));
    oldApp.execute("UPDATE t SET weight = 6 WHERE id = 102");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts(READ)).containsExactly("(5000,0)", "(6000,0)");
  }

  @Test
  void rolledBackTableKeepsItsNewValuesForTheNextAttempt() throws IOException {
    migrateTo(Phase.DUAL_SHAPE, TABLE, PLAN);
    shard.rollBackTo(Phase.BASELINE);
    restoreDatabase("rollback");
    shard.startNextTerm();
    awaitCondition(HAS_STAMP);
    oldApp.execute("UPDATE t SET note = 'a'; INSERT INTO t VALUES (3, 3)");
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts(READ)).containsExactly("(5000,0)", "(1750,)", "(3000,0)");
  }

  @Test
  void rollbackNeedsNoLockBeforeTheTriggersAreReplaced() throws IOException {
    migrateTo(Phase.DUAL_SHAPE, TABLE, PLAN);
    restoreDatabase("dual-shape");
    shard.commitTransition(new Transition.Rollback(false, false));
    try (SqlSession reader = startTermBehindReader(Site.A)) {
      shard.awaitEpoch(Site.A);
      assertRefused(newApp, "UPDATE t SET grams = 1", "permission denied");
      oldApp.execute("UPDATE t SET weight = 6 WHERE id = 1");
      reader.execute("COMMIT");
    }
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts(READ)).containsExactly("(6000,0)", "(1750,)");
  }

  @Test
  void markerOfAPlanThatTranslatesNothingStillMarksASave() throws IOException {
    migrateTo(Phase.DUAL_SHAPE, TABLE, HEADER + ADDITION);
    restoreDatabase("addition");
    shard.startNextTerm();
    awaitCondition(HAS_STAMP);
    newApp.execute("UPDATE t SET tag = 7 WHERE id = 1");
    oldApp.execute("UPDATE t SET note = 'saved', twoshape_4_tag = 0, twoshape_origin = 0");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts("SELECT t::text FROM t ORDER BY id"))
        .containsExactly("(1,5,saved,7)", "(2,1,saved,)");
  }

  @Test
  void primaryOfAMoveWaitsForTheStandbysColumn() throws IOException {
    restoreMove();
    try (SqlSession reader = startTermBehindReader(Site.B)) {
      awaitProblem("waits until the standby has the column");
      newApp.execute("INSERT INTO t (id, grams) VALUES (3, 3500)");
      shard.waitUntil(() -> reader.queryLong("SELECT count(*) FROM t") == 3);
      reader.execute("COMMIT");
    }
    awaitCondition(HAS_STAMP);
    newApp.execute("INSERT INTO t (id, grams) VALUES (4, 4500)");
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(
            shard.queryAsAdmin(
                Site.B,
                """
                SELECT apply_error_count FROM pg_stat_subscription_stats JOIN pg_subscription ON oid = subid
                WHERE subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())
                """))
        .containsExactly("0");
    shard.connect(Site.B, "app", "t_v2").execute("UPDATE t SET grams = 5400 WHERE id = 1");
    shard.rollBackTo(Phase.READ_FLIP);
    shard.advanceTo(Phase.CONTRACT);
    assertThat(shard.queryAsAdmin(Site.B, READ))
        .containsExactly("(5400,0)", "(1750,)", "(3500,0)", "(4500,0)");
  }

  /** The current epoch then has no table that needs the column, but the stream still carries it. */
  @Test
  void standbyThatMissesTheUpgradeAndTheDiscardCatchesUp() throws Exception {
    restoreMove();
    MoveFixture move = new MoveFixture(shard);
    move.runWithoutDatabase(
        Site.B,
        () -> {
          shard.startNextTerm();
          awaitCondition(HAS_STAMP);
          oldApp.execute("INSERT INTO t (id, weight) VALUES (3, 3)");
          while (shard.getEpoch().phase() != Phase.BASELINE) {
            shard.applyTransition(new Transition.Rollback(true, true));
          }
          shard.applyTransition(new Transition.Discard(null));
        });
    shard.awaitEpoch(Site.B);
    move.assertSitesAreEqual();
  }

  /** Returns a session whose transaction keeps the driver from getting the table's lock. */
  private SqlSession startTermBehindReader(Site site) {
    SqlSession reader = shard.connect(site, "admin", "public");
    reader.execute("BEGIN; TABLE t");
    shard.startNextTerm();
    awaitCondition("format_version > 2 FROM twoshape.control");
    return reader;
  }

  private void restoreDatabase(String name) throws IOException {
    emptyDatabase();
    shard.restoreDump(Site.A, "unstamped-" + name + "-0.3.0.sql.gz");
  }

  private void restoreMove() throws IOException {
    MoveFixture move = new MoveFixture(shard);
    shard.createTables(TABLE);
    shard.setPaused(true);
    shard.startMigration("target_site: b\n" + PLAN);
    move.endTerm();
    shard.setPaused(false);
    while (shard.getEpoch().phase() != Phase.READ_FLIP) {
      shard.commitTransition(MoveFixture.CUTOVER);
    }
    for (Site site : Site.values()) {
      move.runSql(
          site,
          "admin",
          "DROP SCHEMA IF EXISTS twoshape, twoshape_table_1, t_v2 CASCADE; DROP TABLE IF EXISTS t; GRANT CONNECT ON DATABASE $DATABASE TO PUBLIC, owner, twoshape");
      shard.restoreDump(site, "unstamped-move-0.3.0-" + site + ".sql.gz");
      move.createSlot(site);
    }
    move.createSubscription(Site.A, "twoshape_heartbeats");
    move.createSubscription(Site.B, "twoshape");
    move.runSql(Site.B, "admin", "REVOKE CONNECT ON DATABASE $DATABASE FROM PUBLIC, owner");
  }
}
