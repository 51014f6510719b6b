package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A move that release 0.4.0 began continues in this release. */
final class Format3MoveUpgradeIT extends Format3Fixture {
  private static final String WRITTEN_ROW = "103|1500|Reno|0";

  Format3MoveUpgradeIT() throws Exception {}

  @ParameterizedTest
  @CsvSource({"backfill, true", "disabled, false", "contract, false"})
  void moveFinishesWithEveryRowAtBothSites(String state, boolean hasQueuedRow) throws Exception {
    restoreMove(state);
    writeRow();
    startUpgradedDriver();
    finishMove(hasQueuedRow);
  }

  /** The earlier release has committed the decision, and no database has installed it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sealOfTheEarlierReleaseEnds(boolean handsOver) throws Exception {
    restoreMove("seal");
    shard.commitTransition(handsOver ? new Transition.HandOver() : new Transition.Abort());
    startUpgradedDriver();
    assertThat(move.isOpen(shard.getEpoch().primarySite().getOther())).isFalse();
    writeRow();
    finishMove(false);
  }

  @Test
  void cutoverRollsBackAlthoughBothSitesHadRecordedABypass() throws Exception {
    restoreMove("site-cutover");
    for (Site site : Site.values()) {
      move.runSql(site, "twoshape", "INSERT INTO twoshape.bypassed_tables VALUES (1)");
    }
    writeRow();
    startUpgradedDriver();
    shard.rollBackTo(Phase.READ_FLIP);
    assertThat(
            shard.queryAsAdmin(
                Site.B, "SELECT srrelid::regclass FROM pg_subscription_rel WHERE srsubstate = 'r'"))
        .containsAll(DriverSchema.PUBLISHED_TABLES)
        .doesNotContain("twoshape.commit_markers");
    finishMove(true);
  }

  @Test
  void rollbackWaitsUntilTheStreamsCarryTheDriversNewTables() throws Exception {
    restoreMove("site-cutover");
    try (SqlSession standby = shard.connect(Site.A, "twoshape", "public")) {
      DriverSchema.upgradeSchema(standby, shard.shard.formatIdentity(Site.A));
      // The driver adds only an empty table to the stream.
      standby.execute("INSERT INTO twoshape.bypassed_tables VALUES (99)");
      startUpgradedDriver();
      shard.waitUntil(
          () -> shard.requestGates(MoveFixture.ROLLBACK).contains("all of twoshape's tables"));

      standby.execute("DELETE FROM twoshape.bypassed_tables");
    }
    shard.rollBackTo(Phase.READ_FLIP);
  }

  @ParameterizedTest
  @CsvSource({"site-cutover, true", "disabled, false"})
  void standbyThatMissesTheUpgradeAndTheContractCatchesUp(String state, boolean hasQueuedRow)
      throws Exception {
    restoreMove(state);
    move.runWithoutDatabase(
        Site.A,
        () -> {
          startUpgradedDriver();
          shard.waitUntil(
              () ->
                  !shard
                      .queryAsAdmin(
                          Site.B,
                          "SELECT number FROM twoshape.epochs WHERE upgrade_script IS NOT NULL")
                      .isEmpty());
          writeRow();
          shard.applyTransition(MoveFixture.CUTOVER);
        });
    finishMove(hasQueuedRow);
  }

  /** The standby then regenerates its triggers by itself, before the primary's script arrives. */
  @Test
  void streamContinuesWhileOnlyTheStandbyIsUpgraded() throws Exception {
    restoreMove("disabled");
    try (SqlSession holder = shard.connect(Site.B, "admin", "public");
        SqlSession standby = shard.connect(Site.A, "admin", "public")) {
      holder.execute("BEGIN; TABLE twoshape.control");
      shard.startNextTerm();
      shard.waitUntil(() -> standby.queryBoolean("SELECT " + IS_REGENERATED));
      writeRow();
      shard.waitUntil(() -> readRows(Site.A).contains(WRITTEN_ROW));
      holder.execute("COMMIT");
    }
    shard.awaitEpoch(Site.B);
    finishMove(false);
  }

  private void startUpgradedDriver() {
    shard.startNextTerm();
    shard.awaitEpoch(shard.getEpoch().primarySite());
  }

  private void writeRow() {
    move.runSql(
        shard.getEpoch().primarySite(),
        "app",
        "INSERT INTO t_v2.t (id, grams, city) VALUES (103, 1500, 'Reno')");
  }

  private void finishMove(boolean hasQueuedRow) throws Exception {
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    shard.awaitEpoch(Site.A);
    move.runSql(Site.B, "app", "INSERT INTO customers DEFAULT VALUES");
    move.assertSitesAreEqual();
    List<String> expected = new ArrayList<>(List.of(CONVERTED_ROW, NEW_SHAPE_ROW, WRITTEN_ROW));
    expected.addAll(1, hasQueuedRow ? List.of(QUEUED_ROW) : List.of());
    assertThat(readRows(Site.B)).isEqualTo(expected);
    shard.applyTransition(new Transition.Detach());
    shard.waitUntil(
        () ->
            shard
                .queryAsAdmin(Site.B, "SELECT tgname FROM pg_trigger WHERE tgname ~ '^twoshape_'")
                .isEmpty());
    assertThat(SchemaDumps.dumpSchema(shard, Site.B))
        .containsExactlyElementsOf(SchemaDumps.dumpOfflineSchema(TABLES + OFFLINE_DDL));
  }
}
