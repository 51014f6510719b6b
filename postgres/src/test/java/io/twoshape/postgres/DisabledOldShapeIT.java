package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.row.RowProblem;
import io.twoshape.postgres.catalog.ServerVersion;
import io.twoshape.postgres.shape.ReadGuards;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reversible trial of contract. */
final class DisabledOldShapeIT extends ShapeFixture {
  private static final Transition DISABLE = new Transition.DisableOldShape();
  private static final Transition ENABLE = new Transition.EnableOldShape();
  private static final String CLOSED = "the old shape of this table is closed";

  /** Part of the server's own error for a value in a generated column. */
  private static final String GENERATED = "DEFAULT";

  DisabledOldShapeIT() throws Exception {}

  @Test
  void stragglerFailsAsAfterContractAndLaterSeesEveryWrite() {
    migrateTo(Phase.SITE_CUTOVER, PARTITIONED_TABLE, SAME_NAME_PLAN);
    shard.takeStep(DISABLE);
    SqlSession admin = shard.connect(Site.A, "admin", "public");
    admin.execute("SET session_replication_role = replica");
    for (SqlSession straggler : List.of(oldApp, admin)) {
      assertThat(straggler.queryTexts("SELECT weight FROM t_low")).containsExactly("5");
      assertRefused(straggler, "INSERT INTO t VALUES (2, 7)", CLOSED);
      assertRefused(straggler, "INSERT INTO t_low (id) VALUES (2)", CLOSED);
      assertRefused(straggler, "UPDATE t SET weight = 7", CLOSED);
    }
    newApp.execute("INSERT INTO t (id, weight) VALUES (2, 2000)");
    newApp.execute("UPDATE t SET id = 101, weight = 6000 WHERE id = 1");
    assertThat(shard.verifyRows().mismatch()).isEmpty();
    shard.takeStep(ENABLE);
    oldApp.execute("INSERT INTO t VALUES (3, 7)");
    assertThat(oldApp.queryTexts("SELECT weight FROM t ORDER BY id"))
        .containsExactly("2", "7", "6");
    assertThat(newApp.queryLong("SELECT weight FROM t WHERE id = 3")).isEqualTo(7000);
  }

  @Test
  void readOfTheOldShapeFailsOnVersion18() {
    migrateTo(
        Phase.SITE_CUTOVER,
        WEIGHT_TABLE
            + """
            ; ALTER TABLE t ADD fax varchar(9) COLLATE "C", ADD status text; CREATE INDEX ON t (weight);
            CREATE TABLE pickups AS SELECT 7 AS weight, 'a' AS note, 'b' AS fax;
            CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.status := ''seen''; RETURN NEW; END';
            CREATE TRIGGER touch BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION touch()
            """,
        SAME_NAME_PLAN
            + "  - rename_column: {from: note, to: remark}\n  - drop_column: {column: fax}\n");
    assumeTrue(ServerVersion.readVersion(owner).hasVirtualColumns());
    oldApp.execute("PREPARE read_weight AS SELECT id FROM t WHERE weight::text = '5'");
    oldApp.execute("PREPARE reset_fax AS UPDATE t SET fax = DEFAULT");
    for (Runnable reopening :
        List.<Runnable>of(() -> shard.takeStep(ENABLE), () -> shard.advanceTo(Phase.CONTRACT))) {
      shard.takeStep(DISABLE);
      assertThat(listWarnings()).isEmpty();
      assertRefused(oldApp, "EXECUTE read_weight", CLOSED);
      assertRefused(oldApp, "EXECUTE reset_fax", CLOSED);
      oldApp.execute("PREPARE find_weight AS SELECT weight, fax FROM t WHERE weight = $1");
      assertRefused(oldApp, "EXECUTE find_weight (5)", CLOSED);
      for (SqlSession straggler : List.of(oldApp, shard.connect(Site.A, "admin", "public"))) {
        for (String sql :
            List.of(
                "SELECT weight FROM t",
                "TABLE t",
                "SELECT to_jsonb(t) FROM t",
                "DELETE FROM pickups WHERE note IN (SELECT note FROM t)",
                "DELETE FROM pickups WHERE fax IN (SELECT fax FROM t)",
                "INSERT INTO t VALUES (3, 7)",
                "UPDATE t SET weight = DEFAULT",
                "UPDATE t SET (fax, status) = (DEFAULT, 'a')",
                "DO $$ BEGIN EXECUTE 'UPDATE t SET note = DEF' || 'AULT'; END $$")) {
          assertRefused(straggler, sql, CLOSED);
        }
        assertRefused(straggler, "UPDATE t SET weight = 7", GENERATED);
        assertRefused(straggler, "INSERT INTO t (id, note) VALUES (3, 'a')", GENERATED);
        assertThat(straggler.queryTexts("SELECT id FROM t WHERE id = 1")).containsExactly("1");
      }
      newApp.execute(
          "INSERT INTO t (id, weight, remark) VALUES (2, 2000, 'c') ON CONFLICT (id) DO UPDATE SET remark = excluded.remark");
      newApp.execute(
          "DO $$ BEGIN UPDATE t SET status = NULL /* fax = DEFAULT */; UPDATE pickups SET note = DEFAULT; END $$");
      newApp.execute("BEGIN; UPDATE t SET remark = DEFAULT, weight = DEFAULT; ROLLBACK");
      assertThat(newApp.queryTexts("SELECT weight FROM t ORDER BY id FOR UPDATE"))
          .containsExactly("5000", "2000");
      assertThat(shard.verifyRows().mismatch()).isEmpty();
      assertThat(listProblemKeys(RowProblem.FAILED)).isEmpty();

      reopening.run();
      assertThat(oldApp.queryTexts("EXECUTE find_weight (5)")).containsExactly("5");
      oldApp.execute("DEALLOCATE find_weight; UPDATE pickups SET note = 'a'");
      assertThat(oldApp.queryTexts("EXECUTE read_weight")).containsExactly("1");
      assertThat(oldApp.queryTexts("SELECT (weight, note, fax) FROM t ORDER BY id"))
          .containsExactly("(5,,)", "(2,c,)");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE PUBLICATION changes FOR TABLE t",
        "CREATE VIEW totals AS SELECT count(t.*) FROM t",
        "CREATE FUNCTION count_rows() RETURNS bigint RETURN (SELECT count(t.*) FROM t)",
        "CREATE PROCEDURE load_row() LANGUAGE plpgsql AS 'DECLARE r record; BEGIN SELECT * INTO r FROM public.t; END'",
        "CREATE PROCEDURE load_row() LANGUAGE plpgsql SET search_path = public AS 'BEGIN PERFORM * FROM t; END'",
        "CREATE POLICY visible ON t USING (t IS NOT NULL)",
        "CREATE TRIGGER audit AFTER UPDATE ON t FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION do_nothing()",
        "CREATE TRIGGER audit AFTER UPDATE ON t REFERENCING NEW TABLE AS saved EXECUTE FUNCTION do_nothing()",
        "CREATE TRIGGER audit AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION record_row()"
      })
  void tableWhoseWholeRowIsUsedStaysReadable(String ddl) {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, GRAMS_PLAN);
    owner.execute(
        """
        CREATE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE FUNCTION record_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM to_jsonb(NEW); RETURN NEW; END';
        """
            + ddl);
    shard.takeStep(DISABLE);
    newApp.execute("UPDATE t SET grams = 6000");
    assertThat(oldApp.queryLong("SELECT weight FROM t")).isEqualTo(6);
    assertThat(listWarnings()).singleElement().asString().contains("reveals only its writers");
  }

  @Test
  void oldColumnOfAUserDefinedTypeStaysReadable() {
    migrateTo(
        Phase.SITE_CUTOVER,
        "CREATE TYPE size AS ENUM ('s'); CREATE TABLE t (id int PRIMARY KEY, size size); INSERT INTO t VALUES (1, 's')",
        HEADER + "  - drop_column: {column: size}");
    shard.takeStep(DISABLE);
    assertThat(oldApp.queryTexts("SELECT size FROM t")).containsExactly("s");
  }

  @Test
  void renamedGeneratedColumnPassesTheTrialAndContract() {
    migrateTo(
        Phase.SITE_CUTOVER,
        WEIGHT_TABLE + "; ALTER TABLE t ADD doubled bigint GENERATED ALWAYS AS (weight * 2) STORED",
        HEADER + "  - rename_column: {from: doubled, to: total}");
    shard.takeStep(DISABLE);
    assertThat(newApp.queryTexts("UPDATE t SET weight = 6 RETURNING total")).containsExactly("12");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts("UPDATE t SET weight = 7 RETURNING total")).containsExactly("14");
    shard.cleanUp();
    assertThat(oldApp.queryTexts("SELECT total FROM t")).containsExactly("14");
  }

  @Test
  void droppedAndRenamedColumnsComeBack() {
    migrateTo(
        Phase.SITE_CUTOVER,
        WEIGHT_TABLE,
        HEADER
            + "  - drop_column: {column: weight, default: 9}\n  - rename_column: {from: id, to: key}");
    shard.takeStep(DISABLE);
    assertOldWriteFails("UPDATE t SET id = 3");
    assertRefused(oldApp, "INSERT INTO t VALUES (2, 7)", CLOSED);
    newApp.execute("INSERT INTO t (key) VALUES (2)");
    shard.takeStep(ENABLE);
    shard.rollBackTo(Phase.BASELINE);
    discardShape();
    assertThat(oldApp.queryTexts("SELECT t FROM t ORDER BY id"))
        .containsExactly("(1,5,)", "(2,9,)");
  }

  @Test
  void refinementContinues() {
    migrateTo(Phase.SITE_CUTOVER, ADDRESS_TABLE, readAddressPlan());
    stopDriver();
    oldApp.execute("INSERT INTO t VALUES (2, '3 Oak Ave, Denver, CO 80202')");
    shard.commitTransition(DISABLE);
    shard.startNextTerm();
    shard.awaitEpoch(Site.A);
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t ORDER BY id"))
        .containsExactly("Boston", "Denver");
  }

  @Test
  void viewFollowsTheOwnersDdlMeanwhile() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, GRAMS_PLAN);
    shard.takeStep(DISABLE);
    owner.execute("ALTER TABLE t ADD rank int DEFAULT 3");
    awaitCondition("EXISTS (SELECT FROM t_v2.t WHERE to_jsonb(t) ->> 'rank' = '3')");
    assertRefused(oldApp, "INSERT INTO t VALUES (2, 7)", CLOSED);
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryLong("SELECT grams + rank FROM t")).isEqualTo(5003);
  }

  @Test
  void enableSupersedesADisableThatGetsNoLock() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, GRAMS_PLAN);
    owner.execute("BEGIN; TABLE t");
    shard.commitTransition(DISABLE);
    awaitProblem("lock timeout");
    shard.applyTransition(ENABLE);
    assertThat(oldApp.queryLong("SELECT weight FROM t")).isEqualTo(5);
  }

  private void assertOldWriteFails(String sql) {
    assertRefused(
        oldApp, sql, ServerVersion.readVersion(owner).hasVirtualColumns() ? GENERATED : CLOSED);
  }

  private List<String> listWarnings() {
    return ShapeLayout.listInstalled(owner, shard.getEpoch()).stream()
        .flatMap(layout -> new ReadGuards(layout).findWarning(owner).stream())
        .toList();
  }
}
