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

/** A table change that release 0.4.0 began continues in this release. */
final class Format3UpgradeIT extends Format3Fixture {
  Format3UpgradeIT() throws Exception {}

  @ParameterizedTest
  @CsvSource({
    "expand, true, false",
    "dual-shape, true, true",
    "backfill, true, true",
    "read-flip, true, true",
    "disabled, false, true",
    "purge, false, true",
    "contract, false, true"
  })
  void migrationFinishesWithEveryRowAndTheOfflineSchema(
      String state, boolean hasQueuedRow, boolean hasNewShapeRow) throws Exception {
    restoreDatabase(state);
    shard.startNextTerm();
    shard.awaitEpoch(Site.A);
    shard.advanceTo(Phase.CONTRACT);
    newApp.execute("INSERT INTO t (id, grams, city) VALUES (103, 1500, 'Reno')");
    assertRefused(oldApp, "INSERT INTO t (id, weight) VALUES (4, 4)", "");
    shard.cleanUp();

    List<String> expected = new ArrayList<>(List.of(CONVERTED_ROW));
    expected.addAll(hasQueuedRow ? List.of(QUEUED_ROW) : List.of());
    expected.addAll(hasNewShapeRow ? List.of(NEW_SHAPE_ROW) : List.of());
    expected.add("103|1500|Reno|0");
    assertThat(readRows(Site.A)).isEqualTo(expected);
    assertThat(SchemaDumps.dumpSchema(shard, Site.A))
        .containsExactlyElementsOf(SchemaDumps.dumpOfflineSchema(TABLES + OFFLINE_DDL));
  }

  /** A routine whose signature has changed must be dropped in state-4.sql. */
  @ParameterizedTest
  @ValueSource(strings = {"expand", "dual-shape", "disabled"})
  void upgradedSchemaEqualsThatOfANewDatabase(String state) throws Exception {
    migrateTo(Phase.DUAL_SHAPE, TABLES, PLAN);
    if (state.equals("disabled")) {
      shard.advanceTo(Phase.SITE_CUTOVER);
      shard.takeStep(new Transition.DisableOldShape());
    } else if (state.equals("expand")) {
      // As in an upgrade, the triggers are then generated for columns that exist.
      shard.rollBackTo(Phase.EXPAND);
      // Dual-shape leaves this grant, which that to PUBLIC includes.
      executeAsAdmin("REVOKE USAGE ON SCHEMA t_v2 FROM twoshape");
    }
    List<String> expected = dumpDefinitions();

    restoreDatabase(state);
    shard.startNextTerm();
    awaitCondition(IS_REGENERATED);
    assertThat(dumpDefinitions()).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void disabledOldShapeCanBeEnabledAndRolledBack() throws Exception {
    restoreDatabase("disabled");
    shard.startNextTerm();
    awaitCondition(IS_REGENERATED);
    assertThat(oldApp.queryTexts("SELECT weight FROM t ORDER BY id")).containsExactly("5", "2");
    assertRefused(oldApp, "UPDATE t SET weight = 6", "the old shape of this table is closed");
    shard.takeStep(new Transition.EnableOldShape());
    oldApp.execute("UPDATE t SET weight = 6 WHERE id = 1");
    shard.rollBackTo(Phase.BASELINE);
    discardShape();
    assertThat(oldApp.queryTexts("SELECT weight FROM t ORDER BY id")).containsExactly("6", "2");
    owner.execute("DROP SCHEMA t_v2 CASCADE");
    assertThat(SchemaDumps.dumpSchema(shard, Site.A))
        .containsExactlyElementsOf(SchemaDumps.dumpOfflineSchema(TABLES));
  }

  @Test
  void viewOfAContractedTableFollowsDdl() throws Exception {
    restoreDatabase("contract");
    owner.execute("ALTER TABLE t RENAME tag TO label; ALTER TABLE t ADD tag int DEFAULT 4");
    shard.startNextTerm();
    awaitCondition("EXISTS (SELECT FROM t_v2.t WHERE to_jsonb(t) ->> 'tag' = '4')");
    newApp.execute("INSERT INTO t (id, grams, city) VALUES (103, 1500, 'Reno')");
    assertRefused(oldApp, "INSERT INTO t (id) VALUES (4)", "the old shape of this table is closed");
    shard.cleanUp();
    assertThat(newApp.queryTexts("SELECT (label, tag) FROM t ORDER BY id"))
        .containsExactly("(0,4)", "(7,4)", "(0,4)");
  }

  @Test
  void rolledBackMigrationStartsAgainWithItsWrittenFields() throws Exception {
    restoreDatabase("rollback");
    shard.startNextTerm();
    awaitCondition(IS_REGENERATED);
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.CONTRACT);
    assertThat(readRows(Site.A)).containsExactly(CONVERTED_ROW, QUEUED_ROW, NEW_SHAPE_ROW);
  }

  /** pg_dump holds such locks until it ends. */
  @ParameterizedTest
  @ValueSource(strings = {"twoshape.control", "public.t"})
  void upgradeRequestsNoLockBesideALastingHolder(String table) throws Exception {
    restoreDatabase("dual-shape");
    // A request would now last long enough for each poll below to see it.
    executeAsAdmin("UPDATE twoshape.control SET lock_timeout_ms = 800");
    try (SqlSession holder = shard.connect(Site.A, "admin", "public")) {
      long pid = holder.queryLong("BEGIN; TABLE " + table + " LIMIT 0; SELECT pg_backend_pid()");
      shard.startNextTerm();
      shard.waitUntil(
          () -> {
            assertThat(
                    holder.queryTexts(
                        "SELECT mode FROM pg_locks WHERE relation = ?::regclass AND mode = 'AccessExclusiveLock'",
                        table))
                .isEmpty();
            return shard.listProblems().toString().contains("oldest holder is process " + pid);
          });
      oldApp.execute("UPDATE t SET address = '2 Elm St, Boston, MA 02108' WHERE id = 1");
      newApp.execute("UPDATE t SET grams = 7000 WHERE id = 102");
      holder.execute("COMMIT");
    }
    shard.advanceTo(Phase.READ_FLIP);
    assertThat(readRows(Site.A))
        .containsExactly(
            CONVERTED_ROW.replace("1 Elm", "2 Elm"),
            QUEUED_ROW,
            NEW_SHAPE_ROW.replace("2000", "7000"));
  }

  @Test
  void databaseOfAnotherClusterIsNotLocked() throws Exception {
    restoreDatabase("dual-shape");
    try (SqlSession holder = shard.connect(Site.A, "admin", "public")) {
      holder.execute("BEGIN; TABLE twoshape.control");
      DriverSchema.upgradeSchema(shard.connect(Site.A, "twoshape", "public"), "another identity");
    }
    awaitCondition("format_version = 3 FROM twoshape.control");
  }

  /** The table's lock is taken, so the earlier release's triggers stay behind the fence. */
  @Test
  void rollbackBeforeTheRegenerationClosesTheNewShape() throws Exception {
    restoreDatabase("dual-shape");
    try (SqlSession holder = shard.connect(Site.A, "admin", "public")) {
      holder.execute("BEGIN; TABLE t");
      shard.startNextTerm();
      shard.awaitEpoch(Site.A);
      shard.rollBackTo(Phase.EXPAND);
      assertRefused(newApp, "UPDATE t SET grams = 7000", "permission denied");
      oldApp.execute("UPDATE t SET weight = 6 WHERE id = 1");
      holder.execute("COMMIT");
    }
    awaitCondition(IS_REGENERATED);
    shard.advanceTo(Phase.READ_FLIP);
    assertThat(readRows(Site.A))
        .containsExactly(CONVERTED_ROW.replace("5000", "6000"), QUEUED_ROW, NEW_SHAPE_ROW);
  }

  /** The comment of a trigger function has object ids, and a default has the cluster's name. */
  private List<String> dumpDefinitions() throws InterruptedException {
    return SchemaDumps.dumpStatements(shard, Site.A).stream()
        .filter(statement -> !statement.startsWith("COMMENT ON FUNCTION"))
        .map(statement -> statement.replaceFirst(" of cluster \\w+", ""))
        .toList();
  }
}
