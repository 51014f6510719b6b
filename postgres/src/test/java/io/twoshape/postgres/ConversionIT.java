package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.row.RowProblem;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.ShapeRepairs;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Conversion and refinement, among the table's constraints and its owner's maintenance. */
final class ConversionIT extends ShapeFixture {
  private static final String READ_ADDRESS =
      "SELECT (street, unit, city, postal_code, address_unparsed) FROM t ORDER BY id";

  ConversionIT() throws Exception {}

  @Test
  void brokenRolledBackTableDoesNotStopTheRepairsOfAnother() {
    migrateTo(
        Phase.EXPAND,
        "CREATE TABLE u (id int PRIMARY KEY, weight int)",
        GRAMS_PLAN.replace("table: t", "table: u"));
    shard.rollBackTo(Phase.BASELINE);
    owner.execute("ALTER TABLE u DROP weight CASCADE");
    migrateTo(Phase.SITE_CUTOVER, ADDRESS_TABLE, readAddressPlan());
    owner.execute("ALTER TABLE t ADD city text, ADD carrier text");
    shard.waitUntil(
        () -> newApp.queryBoolean("SELECT jsonb_exists(to_jsonb(t), 'carrier') FROM t"));
    assertThat(newApp.queryTexts("SELECT city FROM t")).containsExactly("Boston");
    shard.waitUntil(() -> shard.describeBlockers().contains("has a column city"));
  }

  @Test
  void tableRewriteBetweenTheReadAndTheUpdateKeepsEachRowsAddress() {
    migrateTo(
        Phase.DUAL_SHAPE, "CREATE TABLE t (id int PRIMARY KEY, address text)", readAddressPlan());
    SqlSession driver = shard.connect(Site.A, "twoshape", "public");
    driver.execute("BEGIN; SELECT FROM twoshape.control FOR UPDATE");
    oldApp.execute(
        "INSERT INTO t SELECT id, id || ' Elm St, Boston, MA 02108' FROM generate_series(20, 1, -1) AS id");
    awaitLockWait("check_batch");
    owner.execute("CLUSTER t USING t_pkey");
    driver.execute("COMMIT");
    awaitRefinement();
    assertThat(newApp.queryLong("SELECT count(*) FROM t WHERE street = id || ' Elm St'"))
        .isEqualTo(20);
  }

  @Test
  void rowThatViolatesAConstraintIsListedAndTheOthersAreConverted() {
    shard.createTables(
        WEIGHT_TABLE
            + "; INSERT INTO t SELECT id, id FROM generate_series(2, 900) AS id; ALTER TABLE t ADD CONSTRAINT recent CHECK (id <> 7) NOT VALID");
    shard.startMigration(GRAMS_PLAN);
    assertThat(shard.awaitBlockers(blockers -> blockers.contains("1 row ({\"id\": 7})")))
        .contains("drop the CHECK");
    assertThat(listProblemKeys(RowProblem.FAILED)).containsExactly("{\"id\": 7}");
    owner.execute("ALTER TABLE t DROP CONSTRAINT recent");
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(newApp.queryLong("SELECT count(grams) FROM t")).isEqualTo(900);
  }

  @Test
  void addressThatAConstraintRejectsStaysUnparsedAlone() {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan());
    owner.execute("ALTER TABLE t ADD CHECK (twoshape_5_city <> 'Salem')");
    oldApp.execute(
        "INSERT INTO t VALUES (2, '2 Oak Ave, Salem, OR 97301'), (3, '3 Elm St, Boston, MA 02108')");
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT coalesce(city, address_unparsed) FROM t ORDER BY id"))
        .containsExactly("Boston", "2 Oak Ave, Salem, OR 97301", "Boston");
  }

  @Test
  void addressThatAForeignKeyRejectsStaysUnparsed() {
    migrateTo(Phase.DUAL_SHAPE, PARTITIONED_TABLE, readAddressPlan());
    owner.execute(
        "CREATE TABLE cities (name text PRIMARY KEY); INSERT INTO cities VALUES ('Boston'); ALTER TABLE t_low ADD FOREIGN KEY (twoshape_6_city) REFERENCES cities");
    oldApp.execute(
        "INSERT INTO t (id, address) VALUES (2, '2 Oak Ave, Salem, OR 97301'), (3, '3 Elm St, Boston, MA 02108'), (100, '2 Oak Ave, Salem, OR 97301')");
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t ORDER BY id"))
        .containsExactly("Boston", null, "Boston", "Salem");
  }

  @Test
  void refinementNeitherWaitsForAParentNorNeedsToUpdateIt() {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan());
    addCityKey("SELECT, UPDATE, DELETE");
    owner.execute("BEGIN; SELECT FROM cities WHERE name = 'Salem' FOR UPDATE");
    oldApp.execute(
        "INSERT INTO t VALUES (2, '2 Oak Ave, Salem, OR 97301'), (3, '3 Elm St, Boston, MA 02108')");
    shard.waitUntil(() -> newApp.queryBoolean("SELECT city IS NOT NULL FROM t WHERE id = 3"));
    executeAsAdmin("REVOKE UPDATE ON public.cities FROM owner");
    oldApp.execute("INSERT INTO t VALUES (4, '4 Elm St, Boston, MA 02108')");
    shard.waitUntil(() -> newApp.queryBoolean("SELECT city IS NOT NULL FROM t WHERE id = 4"));
    owner.execute("DELETE FROM cities WHERE name = 'Salem'; COMMIT");
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t WHERE id = 2")).containsOnlyNulls();
  }

  @Test
  void refinementChecksAKeyWhoseParentTheDriverCannotRead() {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan());
    addCityKey("REFERENCES");
    oldApp.execute("INSERT INTO t VALUES (2, '9 Oak Ave, Denver, CO 80202')");
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t WHERE id = 2"))
        .as("the city that the parent lacks")
        .containsOnlyNulls();
  }

  @Test
  void refinementWaitsForPrivilegesOnAParentIfTheTableHasATrigger() {
    migrateTo(Phase.SITE_CUTOVER, ADDRESS_TABLE, readAddressPlan());
    addCityKey("REFERENCES");
    owner.execute(
        "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''fired''; END'; CREATE TRIGGER refuse AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION refuse()");
    oldApp.execute(
        "INSERT INTO t VALUES (2, '9 Oak Ave, Denver, CO 80202'), (3, '2 Oak Ave, Salem, OR 97301')");
    String remedy = "GRANT SELECT, UPDATE ON public.cities TO twoshape";
    awaitProblem(remedy);
    shard.waitUntil(() -> shard.describeBlockers().contains(remedy));
    executeAsAdmin(remedy);
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t ORDER BY id"))
        .containsExactly("Boston", null, "Salem");
  }

  @Test
  void refinementChecksAKeyThatIsAddedWhileItWaitsForTheTable() {
    migrateTo(
        Phase.DUAL_SHAPE,
        ADDRESS_TABLE
            + "; CREATE TABLE cities (name text PRIMARY KEY); INSERT INTO cities VALUES ('Boston')",
        readAddressPlan());
    SqlSession driver = shard.connect(Site.A, "twoshape", "public");
    driver.execute("BEGIN; SELECT FROM twoshape.control FOR UPDATE");
    oldApp.execute("INSERT INTO t VALUES (2, '9 Oak Ave, Denver, CO 80202')");
    awaitLockWait("check_batch");
    owner.execute("BEGIN; ALTER TABLE t ADD FOREIGN KEY (twoshape_5_city) REFERENCES cities");
    driver.execute("COMMIT");
    awaitLockWait("WITH batch");
    owner.execute("COMMIT");
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t ORDER BY id")).containsExactly("Boston", null);
  }

  private void addCityKey(String privileges) {
    executeAsAdmin(
        "CREATE TABLE public.cities (name text PRIMARY KEY); INSERT INTO public.cities VALUES ('Boston'), ('Salem'); GRANT %s ON public.cities TO owner; ALTER TABLE public.t ADD FOREIGN KEY (twoshape_5_city) REFERENCES public.cities"
            .formatted(privileges));
  }

  @Test
  void amendmentChecksOnlyChangedValuesWithTheKeysOperator() {
    String plan =
        HEADER
            + "  - transform: {columns: [contact], into: [{name: email, sql_type: public.citext}], sql_up: {email: %s}, sql_down: {contact: email}}";
    executeAsAdmin("CREATE EXTENSION citext SCHEMA public");
    migrateTo(
        Phase.DUAL_SHAPE,
        "CREATE TABLE accounts (email public.citext PRIMARY KEY); INSERT INTO accounts VALUES ('ann'); CREATE TABLE t (id int PRIMARY KEY, contact text); INSERT INTO t VALUES (1, 'Ann'), (2, 'BO')",
        plan.formatted("contact"));
    owner.execute("ALTER TABLE t ADD FOREIGN KEY (twoshape_3_email) REFERENCES accounts NOT VALID");
    shard.rollBackTo(Phase.EXPAND);
    shard.amendPlan(plan.formatted("upper(contact)"));
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(newApp.queryTexts("SELECT email FROM t ORDER BY id")).containsExactly("ANN", "BO");
  }

  @Test
  void secondAttemptReplacesOneMoreColumn() {
    String addition = "  - add_column: {column: tag, type: integer}\n";
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, HEADER + addition);
    newApp.execute("UPDATE t SET tag = 7, weight = 6");
    shard.rollBackTo(Phase.BASELINE);
    shard.startMigration(GRAMS_PLAN + addition + "  - drop_column: {column: note}");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts("SELECT t::text FROM t")).containsExactly("(1,7,6000)");
  }

  @Test
  void secondAttemptSeesTheColumnsThatChangedAtBaseline() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE + "; ALTER TABLE t ADD fax text DEFAULT '1', ADD tag text",
        GRAMS_PLAN + "  - drop_column: {column: fax}");
    newApp.execute("UPDATE t SET grams = 5500");
    shard.rollBackTo(Phase.BASELINE);
    owner.execute(
        "ALTER TABLE t DROP tag CASCADE, ADD size int DEFAULT 2, ALTER fax DROP DEFAULT, ALTER fax SET NOT NULL");
    assertThatThrownBy(() -> shard.inspectPlan(GRAMS_PLAN + "  - drop_column: {column: fax}"))
        .hasMessageContaining("inserts in the new shape would fail");
    shard.startMigration(
        GRAMS_PLAN
            + """
              - drop_column: {column: fax, default: '2'}
              - add_column: {column: tag, type: integer}
              - transform: {columns: [size], into: [{name: width, type: integer}], up: {width: size * 10}, down: {size: width / 10}}
            """);
    shard.advanceTo(Phase.DUAL_SHAPE);
    newApp.execute("INSERT INTO t (id, width, tag) VALUES (2, 30, 7)");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts("SELECT (grams, width, tag) FROM t ORDER BY id"))
        .containsExactly("(5500,20,)", "(,30,7)");
  }

  @Test
  void editAtBaselineKeepsTheFieldsThatAClientWrote() {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan());
    newApp.execute("UPDATE t SET unit = 'rear dock'");
    shard.rollBackTo(Phase.BASELINE);
    oldApp.execute("UPDATE t SET address = replace(address, '02108', '02109')");
    migrateTo(
        Phase.CONTRACT,
        "CREATE TABLE u (id int PRIMARY KEY, weight int)",
        GRAMS_PLAN.replace("table: t", "table: u"));
    shard.startMigration(readAddressPlan());
    shard.advanceTo(Phase.DUAL_SHAPE);
    awaitRefinement();
    assertThat(newApp.queryTexts(READ_ADDRESS))
        .containsExactly("(\"1 Elm St\",\"rear dock\",Boston,02109,)");
  }

  @Test
  void scanThatRestartsAfterTheGateDoesNotKeepDualShapePending() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    Transition advance = new Transition.Advance(false);
    shard.awaitGates(advance);
    // The pause keeps the new scan from running before the epoch commits.
    shard.setPaused(true);
    owner.execute(
        "ALTER TABLE t DISABLE TRIGGER USER; INSERT INTO t VALUES (2, 7); ALTER TABLE t ENABLE TRIGGER USER");
    awaitCondition("(SELECT attempt = 0 FROM twoshape.progress)");
    shard.applyTransition(advance);
    assertThat(newApp.queryTexts("SELECT grams FROM t ORDER BY id"))
        .containsExactly("5000", "7000");
  }

  @Test
  void newShapeFailsWhileAnotherTableHasThePlansName() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, GRAMS_PLAN);
    owner.execute("ALTER TABLE t RENAME TO t_old; CREATE TABLE t AS TABLE t_old");
    awaitProblem("another table has replaced t");
    assertRefused(newApp, "TABLE t", "another table");
    assertRefused(newApp, "INSERT INTO t VALUES (2)", "another table");
    shard.waitUntil(() -> shard.describeBlockers().contains("another table"));

    owner.execute("DROP TABLE t; ALTER TABLE t_old RENAME TO t");
    assertThat(newApp.queryLong("SELECT grams FROM t")).isEqualTo(5000);
    owner.execute("ALTER TABLE t RENAME weight TO mass");
    awaitProblem("restore that name");
  }

  /** The driver reads a table's name and uses it in separate statements. */
  @Test
  void scriptThatWasPlannedDuringAReplacementLeavesTheOtherTableAlone() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    stopDriver();
    try (SqlSession driver =
        new SqlSession(shard.shard.getUrl(Site.A), "twoshape test", Duration.ofMinutes(1))) {
      ShapeLayout read = ShapeLayout.read(driver, shard.getEpoch().tables().getFirst());
      owner.execute("ALTER TABLE t RENAME TO t_old; CREATE TABLE t AS TABLE t_old");
      ShapeLayout mixed =
          new ShapeLayout(
              read.table(),
              read.migration(),
              read.plan(),
              CatalogTable.readTable(driver, "public.t"));
      String script = new ShapeRepairs(driver, mixed).planReinstallation(0, true, true);
      assertThatThrownBy(() -> driver.execute("SELECT twoshape.run_script(?)", script))
          .hasMessageContaining("another table has replaced");
      assertThatThrownBy(
              () ->
                  driver.execute(
                      "SELECT FROM public.t WHERE " + mixed.stored().formatKeyMatch("'{}'::jsonb")))
          .hasMessageContaining("has no primary key");
    }
    assertRefused(newApp, "TABLE t", "another table");
  }

  @Test
  void newShapeFailsBeforeTheDriverHasSeenThatTheTableWasReplaced() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    stopDriver();
    owner.execute("ALTER TABLE t RENAME TO t_old; CREATE VIEW t AS TABLE t_old");
    newApp.execute("PREPARE read_rows AS TABLE t; EXECUTE read_rows");
    owner.execute("DROP VIEW t; CREATE TABLE t AS TABLE t_old");
    assertRefused(newApp, "EXECUTE read_rows", "another table");
    for (String sql :
        List.of("TABLE t_v2.t", "INSERT INTO t_v2.t VALUES (2)", "DELETE FROM t_v2.t")) {
      assertRefused(newApp, sql, "another table");
      assertRefused(oldApp, sql, "another table");
    }
    assertThat(owner.queryLong("UPDATE t_old SET weight = 6 RETURNING weight")).isEqualTo(6);
  }

  @Test
  void newShapeFailsIfTheTableWasReplacedAfterItLeftItsSchema() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    owner.execute(
        "CREATE SCHEMA archive; GRANT USAGE ON SCHEMA archive TO PUBLIC; ALTER TABLE t SET SCHEMA archive; ALTER TABLE archive.t ADD carrier text");
    shard.waitUntil(
        () -> newApp.queryBoolean("SELECT jsonb_exists(to_jsonb(t), 'carrier') FROM t"));
    owner.execute("CREATE TABLE t AS TABLE archive.t");
    assertRefused(newApp, "TABLE t", "another table");
    awaitProblem("the new shape still has the rows of archive.t");
  }

  @Test
  void refinementFollowsAChangedKey() {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan());
    oldApp.execute("UPDATE t SET address = '2 Oak Ave, Salem, OR 97301'; UPDATE t SET id = 2");
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t")).containsExactly("Salem");
  }

  @Test
  void oldShapeEditKeepsTheOtherFieldsThatAClientWrote() {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan(US_ORDER_JOIN));
    newApp.execute(
        "UPDATE t SET unit = 'rear dock'; INSERT INTO t (id, street, city, postal_code, country) VALUES (2, 'Hauptstraße 5', 'Berlin', '10115', 'Germany'), (3, '3 Ash St', 'Salem', NULL, NULL)");
    oldApp.execute(
        """
        UPDATE t SET address = replace(address, '02108', '02109'); UPDATE t SET address = replace(address, '02109', '02110');
        UPDATE t SET id = 0 WHERE id = 1; UPDATE t SET address = replace(address, '10115', '10117');
        UPDATE t SET address = '9 Oak Ave, Denver, CO 80202' WHERE id = 3
        """);
    awaitRefinement();
    assertThat(newApp.queryTexts(READ_ADDRESS))
        .containsExactly(
            "(\"1 Elm St\",\"rear dock\",Boston,02110,)",
            "(\"Hauptstraße 5\",,Berlin,10117,)",
            "(\"9 Oak Ave\",,Denver,80202,)");
    assertThat(shard.verifyRows().mismatch()).isEmpty();
  }

  @Test
  void examplesJoinIsSplitIntoTheSameFields() {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan());
    newApp.execute(
        """
        DELETE FROM t; INSERT INTO t (id, street, unit, city, region, postal_code, country)
        VALUES (1, 'Hauptstraße 7', NULL, 'Berlin', NULL, '10115', 'Germany'),
          (2, '10 Rue de Rivoli', '', 'Paris', '', '75001', 'France'), (3, '9 Oak Ave', '', 'Denver', 'CO', '80202', '')
        """);
    assertThat(
            oldApp.queryTexts(
                "INSERT INTO t SELECT id + 3, address FROM t ORDER BY id RETURNING address"))
        .containsExactly(
            "Hauptstraße 7, 10115 Berlin, Germany",
            "10 Rue de Rivoli, 75001 Paris, France",
            "9 Oak Ave, Denver, CO 80202");
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t WHERE id > 3 ORDER BY id"))
        .containsExactly("Berlin", "Paris", "Denver");
  }

  @Test
  void contractSplitsTheLastOldShapeWrites() {
    migrateTo(Phase.SITE_CUTOVER, ADDRESS_TABLE, readAddressPlan());
    stopDriver();
    oldApp.execute(
        "INSERT INTO t SELECT id, id || ' Elm St, Boston, MA 02108' FROM generate_series(2, 1000) AS id");
    shard.commitTransition(new Transition.Advance(false));
    shard.startNextTerm();
    shard.awaitEpoch(Site.A);
    assertThat(newApp.queryLong("SELECT count(city) FROM t")).isEqualTo(1000);
  }

  @Test
  void triggerAndViewFollowTheOwnersDdl() {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan());
    owner.execute("CREATE VIEW report AS SELECT city FROM t_v2.t");
    assertRefused(
        owner, "ALTER TABLE t ALTER address TYPE text USING upper(address)", "cannot alter type");
    owner.execute(
        "ALTER TABLE t RENAME id TO shipment_id; ALTER TABLE t ADD carrier text DEFAULT 'rail'");
    shard.waitUntil(
        () -> newApp.queryTexts("SELECT to_json(t) FROM t").getFirst().contains("carrier"));
    oldApp.execute("UPDATE t SET address = '2 Oak Ave, Salem, OR 97301'");
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT (shipment_id, city, carrier) FROM t"))
        .containsExactly("(1,Salem,rail)");
  }

  @Test
  void refinementStopsRatherThanFireATriggerThatWasAddedLater() {
    String privilege = " SET ON PARAMETER session_replication_role ";
    executeAsAdmin("REVOKE" + privilege + "FROM twoshape");
    try {
      migrateTo(
          Phase.DUAL_SHAPE,
          ADDRESS_TABLE + "; ALTER TABLE t ADD revision int DEFAULT 0",
          readAddressPlan());
      owner.execute(
          "CREATE FUNCTION revise() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.revision := 1; RETURN NEW; END'; CREATE TRIGGER revise BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION revise()");
      oldApp.execute("INSERT INTO t VALUES (2, '2 Oak Ave, Salem, OR 97301')");
      awaitProblem("must not fire trigger revise");
    } finally {
      executeAsAdmin("GRANT" + privilege + "TO twoshape");
    }
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city || revision FROM t WHERE id = 2"))
        .containsExactly("Salem0");
  }

  @Test
  void reenabledTriggerTranslatesEveryWrite() {
    migrateTo(Phase.SITE_CUTOVER, ADDRESS_TABLE, readAddressPlan());
    owner.execute(
        "ALTER TABLE t DISABLE TRIGGER USER; INSERT INTO t VALUES (2, '9 Oak Ave, Salem, OR 97301'); ALTER TABLE t ENABLE TRIGGER USER");
    for (String street : List.of("2 Oak St", "3 Ash St")) {
      oldApp.execute("UPDATE t SET address = ? WHERE id = 1", street + ", Boston, MA 02108");
      awaitRefinement();
      assertThat(newApp.queryTexts("SELECT street FROM t WHERE id = 1")).containsExactly(street);
    }
    shard.waitUntil(() -> shard.describeBlockers().contains("run 'migrate verify'"));
    assertThat(shard.verifyRows().mismatch()).isEmpty();
    assertThat(newApp.queryTexts("SELECT city FROM t WHERE id = 2")).containsExactly("Salem");
  }
}
