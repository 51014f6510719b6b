package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time from contract until cleanup, and cleanup itself. */
final class CleanupIT extends ShapeFixture {
  private static final Transition CLEANUP = new Transition.Cleanup(null);
  private static final String CLOSED = "the old shape of this table is closed";

  CleanupIT() throws Exception {}

  @Test
  void stragglerThatWritesAnOldColumnFailsWhateverItsRole() {
    migrateTo(Phase.DUAL_SHAPE, PARTITIONED_TABLE, SAME_NAME_PLAN);
    oldApp.execute("PREPARE read_weight AS SELECT weight FROM t; EXECUTE read_weight");
    shard.advanceTo(Phase.CONTRACT);
    newApp.execute("UPDATE t SET weight = 6000");
    assertThat(oldApp.queryTexts("EXECUTE read_weight")).containsExactly("6");
    SqlSession admin = shard.connect(Site.A, "admin", "public");
    admin.execute("SET session_replication_role = replica");
    for (SqlSession straggler : List.of(oldApp, owner, admin)) {
      for (String table : List.of("t", "t_low")) {
        assertThat(straggler.queryTexts("SELECT weight FROM " + table)).containsExactly("6");
        assertRefused(straggler, "UPDATE " + table + " SET weight = 7", CLOSED);
        assertRefused(straggler, "INSERT INTO " + table + " VALUES (2, 7)", CLOSED);
        assertRefused(straggler, "INSERT INTO " + table + " VALUES (2, NULL)", CLOSED);
      }
    }
    admin.execute("ALTER TABLE t DISABLE TRIGGER ALL");
    assertRefused(admin, "COPY t FROM PROGRAM 'echo 2,7,a' (FORMAT csv)", "missing data");
    assertRefused(admin, "COPY t FROM PROGRAM 'echo 2,7,a,,,' (FORMAT csv)", CLOSED);
    assertThat(newApp.queryTexts("SELECT id || ' ' || weight FROM t")).containsExactly("1 6000");
  }

  /** A copy has the value that tells the view's inserts from others. */
  @ParameterizedTest
  @ValueSource(strings = {"bigint", "amount"})
  void stragglerCannotFillAnOldColumnInACopyOfARow(String type) {
    migrateTo(
        Phase.CONTRACT,
        "CREATE DOMAIN amount AS bigint DEFAULT 1;"
            + PARTITIONED_TABLE.replace("weight bigint", "weight " + type),
        HEADER + "  - drop_column: {column: weight}");
    newApp.execute("INSERT INTO t (id) VALUES (2)");
    SqlSession admin = shard.connect(Site.A, "admin", "public");
    admin.execute("SET session_replication_role = replica");
    for (SqlSession straggler : List.of(oldApp, admin)) {
      straggler.execute(
          """
          CREATE TEMP TABLE copies AS TABLE t; ALTER TABLE copies RENAME weight TO second;
          UPDATE copies SET id = id + 10, second = 7
          """);
      assertRefused(straggler, "INSERT INTO t SELECT * FROM copies WHERE id = 11", CLOSED);
      assertRefused(straggler, "INSERT INTO t_low SELECT * FROM copies WHERE id = 12", CLOSED);
    }
    newApp.execute("UPDATE t SET id = id + 100");
    assertThat(oldApp.queryTexts("SELECT id FROM t_high ORDER BY id"))
        .containsExactly("101", "102");
  }

  @Test
  void stragglerCannotFillAnOldColumnInARowCopyWhileTriggersAreDisabled() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN);
    newApp.execute("INSERT INTO t (id, grams) VALUES (2, 1000)");
    oldApp.execute(
        "CREATE TEMP TABLE copies AS SELECT * FROM t WHERE id = 2; UPDATE copies SET id = 3, weight = 7");
    assertRefused(oldApp, "INSERT INTO t TABLE copies", CLOSED);
    owner.execute("ALTER TABLE t DISABLE TRIGGER USER");
    assertRefused(oldApp, "INSERT INTO t TABLE copies", CLOSED);
    assertRefused(newApp, "UPDATE t SET grams = 9000", "needs the table's triggers");
    assertRefused(newApp, "INSERT INTO t (id, grams) VALUES (3, 1)", "needs the table's triggers");
    newApp.execute("UPDATE t SET note = 'loaded'");
  }

  @Test
  void stragglerReadsNoOutdatedValueByPosition() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN);
    String read = "SELECT second FROM t AS positions (first, second)";
    newApp.execute("UPDATE t SET note = 'a', grams = grams");
    assertThat(oldApp.queryTexts(read)).containsExactly("5");
    newApp.execute("UPDATE t SET grams = 7000");
    assertThat(oldApp.queryTexts(read)).containsExactly("7");
    assertThat(newApp.queryTexts("SELECT t::text FROM t")).containsExactly("(1,a,7000)");
  }

  @Test
  void oldNameInASubqueryDoesNotBindToTheOuterQuery() {
    migrateTo(
        Phase.CONTRACT,
        WEIGHT_TABLE + "; CREATE TABLE limits (weight bigint); INSERT INTO limits VALUES (5), (9)",
        GRAMS_PLAN);
    oldApp.execute("DELETE FROM limits WHERE weight IN (SELECT weight FROM t)");
    assertThat(oldApp.queryTexts("TABLE limits"))
        .as("the rows that the straggler's statement has kept")
        .containsExactly("9");
  }

  @Test
  void statementThatIsValidInBothShapesSucceeds() {
    migrateTo(Phase.CONTRACT, PARTITIONED_TABLE, GRAMS_PLAN);
    oldApp.execute("UPDATE t SET id = 101, address = 'moved'");
    assertThat(oldApp.queryTexts("SELECT grams || address FROM t_high"))
        .containsExactly("5000moved");
  }

  @Test
  void contractRefusesAStragglerThatUsesItsOwnView() {
    migrateTo(
        Phase.CONTRACT,
        WEIGHT_TABLE + "; CREATE VIEW notes AS SELECT note FROM t",
        HEADER + "  - rename_column: {from: note, to: remark}");
    assertRefused(oldApp, "UPDATE notes SET note = 'old'", CLOSED);
    assertRefused(
        oldApp,
        "INSERT INTO t SELECT * FROM json_populate_record(NULL::t, '{\"id\": 2, \"note\": \"old\"}')",
        CLOSED);
  }

  @Test
  void renameBesideAReplacedTriggerKeepsBothNames() {
    String function =
        "CREATE OR REPLACE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.%1$s := NEW.%1$s + 1; RETURN NEW; END'";
    migrateTo(
        Phase.CONTRACT,
        WEIGHT_TABLE
            + ";"
            + function.formatted("weight")
            + "; CREATE TRIGGER bump BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION bump()",
        HEADER
            + """
              - rename_column: {from: weight, to: mass}
              - replace_dependents: {triggers: [bump], sql: "%s"}
            access: view
            """
                .formatted(function.formatted("mass")));
    newApp.execute("INSERT INTO t (id, mass) VALUES (2, 7)");
    assertThat(oldApp.queryTexts("SELECT weight FROM t ORDER BY id")).containsExactly("5", "8");
    assertRefused(oldApp, "UPDATE t SET weight = 1", CLOSED);
    shard.cleanUp();
    assertThat(newApp.queryTexts("SELECT mass FROM t ORDER BY id")).containsExactly("5", "8");
  }

  @Test
  void nameIsNotReusedAtContractForATypeWithAnotherMeaning() {
    shard.createTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, due timestamp, rank int, code varchar(9), price numeric(5, 2));
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER keep BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION keep()
        """);
    String plan = HEADER + "  - change_type: {%s}\n  - replace_dependents: {triggers: [keep]}";
    for (String change :
        List.of(
            "column: due, sql_type: timestamptz, time_zone: Asia/Tokyo",
            "column: rank, sql_type: numeric")) {
      assertThatThrownBy(() -> shard.inspectPlan(plan.formatted(change)))
          .hasMessageContaining("give the new column another name");
    }
    for (String change :
        List.of(
            "column: rank, sql_type: int8",
            "column: code, sql_type: text",
            "column: price, sql_type: 'decimal(9,2)'")) {
      assertThat(describePlanBlockers(plan.formatted(change))).isEmpty();
    }
  }

  @Test
  void oldInsertOfNullIsNotTakenForAnOmission() {
    migrateTo(
        Phase.CONTRACT,
        """
        CREATE TABLE t (id int PRIMARY KEY, discount int DEFAULT 10) PARTITION BY RANGE (id);
        CREATE TABLE t_all PARTITION OF t DEFAULT
        """,
        HEADER
            + "  - set_not_null: {column: discount, to: percent, null_value: 0}\n"
            + TABLE_ACCESS);
    newApp.execute(
        "INSERT INTO t (id) VALUES (1), (2); INSERT INTO t_all (id, percent) VALUES (3, 7)");
    assertRefused(oldApp, "INSERT INTO t (id, discount) VALUES (4, NULL)", CLOSED);
    assertRefused(oldApp, "INSERT INTO t (id, discount) VALUES (4, DEFAULT), (5, NULL)", CLOSED);
    assertThat(oldApp.queryTexts("SELECT discount FROM t ORDER BY id"))
        .containsExactly("10", "10", "7");
  }

  @Test
  void rowThatChangesItsPartitionKeepsANullInADroppedColumn() {
    migrateTo(
        Phase.CONTRACT,
        PARTITIONED_TABLE
            + "; ALTER TABLE t ALTER weight SET DEFAULT 2; UPDATE t SET weight = NULL",
        HEADER + "  - drop_column: {column: weight}\n" + TABLE_ACCESS);
    newApp.execute("UPDATE t SET id = 101; INSERT INTO t (id) VALUES (102)");
    assertThat(oldApp.queryTexts("SELECT weight FROM t ORDER BY id")).containsExactly(null, "2");
  }

  @Test
  void narrowColumnHasEachValueThatFits() {
    migrateTo(
        Phase.CONTRACT,
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)",
        HEADER + "  - widen_integer: {column: id}");
    oldApp.execute("UPDATE t SET id = 2; INSERT INTO t (id) VALUES (3), (3000000000)");
    assertThat(oldApp.queryTexts("SELECT first FROM t AS positions (first) ORDER BY id"))
        .containsExactly("2", "3", null);
  }

  @Test
  void swappedNamesAreWithheldUntilCleanup() {
    migrateTo(
        Phase.CONTRACT,
        "CREATE TABLE t (id int PRIMARY KEY, a text, b text); INSERT INTO t VALUES (1, 'a', 'b')",
        HEADER + "  - rename_column: {from: a, to: b}\n  - rename_column: {from: b, to: a}");
    assertThat(oldApp.queryTexts("SELECT a || b FROM t")).containsExactly("ab");
    assertRefused(oldApp, "UPDATE t SET a = 'c'", CLOSED);
    assertThat(newApp.queryTexts("SELECT a || b FROM t")).containsExactly("ba");
    shard.cleanUp();
    assertThat(newApp.queryTexts("SELECT a || b FROM t")).containsExactly("ba");
  }

  @Test
  void newVersionHasNoFailedStatement() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, SAME_NAME_PLAN);
    newApp.execute("PREPARE read_row (int) AS SELECT * FROM t WHERE id = $1");
    AtomicBoolean stopped = new AtomicBoolean();
    AtomicInteger lastId = new AtomicInteger(1);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              while (!stopped.get()) {
                int id = lastId.get() + 1;
                newApp.execute("INSERT INTO t VALUES (?, 'note', 1500)", id);
                newApp.execute("UPDATE t SET weight = weight + 1 WHERE id = ?", id);
                newApp.execute("EXECUTE read_row (" + id + ")");
                lastId.set(id);
              }
            },
            task -> Thread.ofPlatform().start(task));
    for (Runnable step :
        List.<Runnable>of(
            () -> shard.takeStep(new Transition.DisableOldShape()),
            () -> shard.takeStep(new Transition.EnableOldShape()),
            () -> shard.advanceTo(Phase.CONTRACT),
            shard::cleanUp)) {
      step.run();
      int id = lastId.get();
      shard.waitUntil(() -> writer.isDone() || lastId.get() > id + 10);
    }
    stopped.set(true);
    writer.join();
    assertThat(oldApp.queryLong("SELECT count(*) FROM t WHERE weight = 1501 AND note = 'note'"))
        .isEqualTo(lastId.get() - 1);
  }

  @Test
  void noNameIsReservedAndNoTableCanBeHidden() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE + "; CREATE TABLE orders (id int)", GRAMS_PLAN);
    owner.execute("DROP TABLE orders; CREATE TABLE invoices (id int); CREATE INDEX ON t (grams)");
    SqlSession newOwner = shard.connect(Site.A, "owner", "t_v2, public");
    assertRefused(newOwner, "CREATE TABLE IF NOT EXISTS invoices ()", "permission denied");
    shard.cleanUp();
    newOwner.execute("CREATE TABLE IF NOT EXISTS invoices (); SELECT id FROM invoices");
  }

  @Test
  void oldColumnThatRejectsNullDoesNotStopInserts() {
    migrateTo(
        Phase.CONTRACT,
        """
        CREATE DOMAIN required AS text NOT NULL;
        CREATE TABLE t (id int PRIMARY KEY, weight bigint, note required DEFAULT 'none') PARTITION BY RANGE (id);
        CREATE TABLE t_all PARTITION OF t (weight NOT NULL) DEFAULT
        """,
        GRAMS_PLAN + "  - drop_column: {column: note}");
    newApp.execute("INSERT INTO t VALUES (1, 1500)");
    assertThat(oldApp.queryLong("SELECT grams FROM t")).isEqualTo(1500);
  }

  @Test
  void tableWithRetiredValuesMovesBeforeItsCleanup() {
    migrateTo(Phase.CONTRACT, PARTITIONED_TABLE, GRAMS_PLAN);
    shard.startMigration("{name: move, table: t, from: v2, target_site: b}");
    shard.advanceTo(Phase.CONTRACT);
    shard.connect(Site.B, "app", "t_v2, public").execute("UPDATE t SET id = 101");
    assertRefused(shard.connect(Site.B, "app", "public"), "INSERT INTO t VALUES (2, 7)", CLOSED);
    shard.cleanUp();
    for (Site site : Site.values()) {
      shard.awaitEpoch(site);
      assertThat(shard.queryAsAdmin(site, "SELECT (id, grams) FROM t"))
          .containsExactly("(101,5000)");
    }
  }

  @Test
  void nextPlanRequiresCleanup() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN);
    String plan =
        HEADER.replace("v2", "v3").replace("v1", "v2") + "  - rename_column: {from: grams, to: g}";
    assertThatThrownBy(() -> shard.inspectPlan(plan)).hasMessageContaining("migrate cleanup");
    shard.cleanUp();
    shard.startMigration(plan);
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    assertThat(oldApp.queryTexts("SELECT to_jsonb(t) FROM t"))
        .containsExactly("{\"g\": 5000, \"id\": 1, \"note\": null}");
  }

  @Test
  void dependentsOfTheViewHoldOnlyCleanup() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    owner.execute(
        """
        CREATE VIEW report AS SELECT grams FROM t_v2.t;
        CREATE FUNCTION get_total() RETURNS numeric LANGUAGE sql AS 'SELECT sum(grams) FROM t_v2.t'
        """);
    shard.advanceTo(Phase.CONTRACT);
    executeAsAdmin("CREATE TABLE t_v2.stray ()");
    awaitCleanupBlocker("report depends on view t_v2.t");
    owner.execute("CREATE OR REPLACE VIEW report AS SELECT grams FROM public.t");
    awaitCleanupBlocker("get_total() seems to need schema t_v2");
    owner.execute("DROP FUNCTION get_total");
    awaitCleanupBlocker("table t_v2.stray is in schema t_v2");
    executeAsAdmin("DROP TABLE t_v2.stray");
    shard.cleanUp();
    assertThat(owner.queryLong("TABLE report")).isEqualTo(5000);
  }

  @Test
  void cleanupFollowsTheOwnersDdl() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, SAME_NAME_PLAN);
    executeAsAdmin("ALTER VIEW t_v2.t ALTER weight SET DEFAULT 250; ALTER TABLE t RENAME TO items");
    shard.cleanUp();
    assertThat(newApp.queryLong("INSERT INTO items (id) VALUES (2) RETURNING weight"))
        .isEqualTo(250);
  }

  @Test
  void defaultThatAColumnGetsAfterContractAppliesToTheView() {
    migrateTo(
        Phase.CONTRACT,
        """
        CREATE DOMAIN label AS text DEFAULT 'none';
        CREATE TABLE t (
          id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, weight bigint, notes text[], kind label,
          doubled int GENERATED ALWAYS AS (id * 2) STORED)
        """,
        GRAMS_PLAN);
    newApp.execute(
        """
        PREPARE insert_row AS INSERT INTO t DEFAULT VALUES RETURNING (doubled, grams, notes, kind);
        PREPARE reset_row AS UPDATE t SET grams = DEFAULT, notes = DEFAULT, kind = DEFAULT WHERE id = 1
        RETURNING (doubled, grams, notes, kind)
        """);
    assertThat(newApp.queryTexts("EXECUTE insert_row")).containsExactly("(2,,,none)");
    assertThat(newApp.queryTexts("EXECUTE reset_row")).containsExactly("(2,,,none)");
    owner.execute(
        """
        ALTER TABLE t RENAME notes TO remarks;
        ALTER TABLE t ALTER grams SET DEFAULT 7, ALTER remarks SET DEFAULT '{a}', ALTER kind SET DEFAULT 'b'
        """);
    assertThat(newApp.queryTexts("EXECUTE reset_row")).containsExactly("(2,7,{a},b)");
    assertThat(newApp.queryTexts("EXECUTE insert_row")).containsExactly("(4,7,{a},b)");
  }

  @Test
  void columnThatHasTakenAFinalNameHoldsCleanup() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, HEADER + "  - rename_column: {from: weight, to: mass}");
    owner.execute("ALTER TABLE t ADD IF NOT EXISTS mass bigint");
    awaitCleanupBlocker("[final-name-taken]");
    owner.execute("ALTER TABLE t DROP mass");
    shard.cleanUp();
    assertThat(newApp.queryLong("SELECT mass FROM t")).isEqualTo(5);
  }

  @Test
  void cleanupOpensDetachedPartitionsAndCopiesButNoOtherContractedTable() {
    migrateTo(
        Phase.CONTRACT, PARTITIONED_TABLE + ";" + WEIGHT_TABLE.replace(" t ", " u "), GRAMS_PLAN);
    shard.startMigration(GRAMS_PLAN.replace("table: t", "table: u"));
    shard.advanceTo(Phase.CONTRACT);
    owner.execute(
        "ALTER TABLE t DETACH PARTITION t_low; CREATE TABLE staged (LIKE t INCLUDING ALL)");
    shard.takeStep(new Transition.Cleanup("t"));
    owner.execute(
        "INSERT INTO t_low (id, grams) VALUES (2, 7); INSERT INTO staged (id) VALUES (2)");
    assertThat(owner.queryLong("SELECT weight FROM t_low WHERE id = 1")).isEqualTo(5);
    assertRefused(oldApp, "INSERT INTO u VALUES (2, 7)", CLOSED);
  }

  @Test
  void droppedTableDoesNotStopCleanup() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN);
    owner.execute("DROP TABLE t CASCADE");
    shard.cleanUp();
    shard.awaitNoProblem();
    assertThat(owner.queryTexts("SELECT to_regnamespace('t_v2')")).containsOnlyNulls();
  }

  @Test
  void ownersCallCleansUpAndTheCommandThenChangesNothing() throws Exception {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, SAME_NAME_PLAN);
    owner.execute("CALL twoshape.move_table_back('t_v2.t')");
    List<String> dump = SchemaDumps.dumpSchema(shard, Site.A);
    assertThat(dump).noneMatch(line -> line.matches(".*(twoshape_|t_v2).*"));
    shard.cleanUp();
    assertThat(SchemaDumps.dumpSchema(shard, Site.A)).isEqualTo(dump);
    assertThat(newApp.queryLong("SELECT weight FROM t")).isEqualTo(5000);
  }

  @Test
  void anotherClusterAdvisesDroppingTheDriversSchemaOnlyAfterCleanup() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN);
    stopDriver();
    owner.execute("CREATE TABLE staged (LIKE t INCLUDING ALL)");
    SqlSession driver = shard.connect(Site.A, "twoshape", "pg_catalog");
    assertThatThrownBy(() -> DriverSchema.readControlRow(driver, "another cluster"))
        .hasMessageContaining("run CALL twoshape.move_table_back('public.t'), and try again")
        .hasMessageNotContaining("DROP SCHEMA");
    owner.execute("CALL twoshape.move_table_back('public.t')");
    assertThatThrownBy(() -> DriverSchema.readControlRow(driver, "another cluster"))
        .hasMessageEndingWith("run DROP SCHEMA twoshape CASCADE");
  }

  private void awaitCleanupBlocker(String text) {
    shard.waitUntil(() -> shard.describeBlockers(CLEANUP).contains(text));
  }
}
