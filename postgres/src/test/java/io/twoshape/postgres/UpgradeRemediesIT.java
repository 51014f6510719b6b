package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.row.RowProblem;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.shape.UpdateGuards;
import org.junit.jupiter.api.Test;

/** The states that release 0.2.0 can leave are repaired, by the driver or by the upgrade steps. */
final class UpgradeRemediesIT extends ShapeFixture {
  /** Leaves a contracted table without triggers, as release 0.2.0 did. */
  static final String DROP_REQUIRED_TRIGGERS =
      """
      SELECT twoshape.run_script(format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass)) FROM pg_trigger WHERE tgname ~ '^twoshape_required_' AND tgparentid = 0;
      UPDATE twoshape.control SET has_required_triggers = DEFAULT
      """;

  private final MoveFixture move = new MoveFixture(shard);

  UpgradeRemediesIT() throws Exception {}

  @Test
  void rowsWithAnotherRowsFieldsAreListedAndEachRemedyCorrectsThem() {
    migrateTo(
        Phase.DUAL_SHAPE,
        ADDRESS_TABLE
            + "; INSERT INTO t SELECT id, id || ' Elm St, Boston, MA 02108' FROM generate_series(2, 4) AS id; INSERT INTO t VALUES (5, 'barn'), (6, NULL)",
        readAddressPlan());
    String origin =
        owner
            .queryTexts(
                "SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass AND attname ~ 'origin'")
            .getFirst();
    // The conversion's own update, applied to other rows.
    owner.execute(
        UpdateGuards.EXEMPTION
            + "UPDATE t SET twoshape_3_street = '1 Elm St', %s = 0 WHERE id BETWEEN 2 AND 4"
                .formatted(origin));
    assertThat(listProblemKeys(RowProblem.FAILED))
        .containsExactlyInAnyOrder("{\"id\": 2}", "{\"id\": 3}", "{\"id\": 4}");
    assertThat(shard.verifyRows().mismatch()).contains("migrate rows --failed", "migrate amend");

    newApp.execute("UPDATE t SET street = '2 Elm St' WHERE id = 2");
    oldApp.execute(
        "UPDATE t SET address = address || ' ' WHERE id = 3; UPDATE t SET address = left(address, -1) WHERE id = 3");
    awaitRefinement();
    assertThat(listProblemKeys(RowProblem.FAILED)).containsExactly("{\"id\": 4}");

    shard.rollBackTo(Phase.EXPAND);
    shard.setPaused(true);
    shard.amendPlan(readAddressPlan());
    assertThat(listProblemKeys(RowProblem.FAILED)).as("rows that await conversion").isEmpty();
    shard.setPaused(false);
    shard.advanceTo(Phase.READ_FLIP);
    assertThat(newApp.queryTexts("SELECT street FROM t WHERE id <= 4 ORDER BY id"))
        .containsExactly("1 Elm St", "2 Elm St", "3 Elm St", "4 Elm St");
  }

  @Test
  void rowWithAnotherRowsFieldsKeepsItsAddressWhenAClientWritesIt() {
    migrateWithWrongStreet("1 Elm St", "9 Oak Ave");
    assertRefused(newApp, "UPDATE t SET unit = 'Apt 4'", "migrate rows --failed");
    newApp.execute("UPDATE t SET street = '1 Elm St'; UPDATE t SET unit = 'Apt 4'");
    assertThat(oldApp.queryTexts("SELECT address FROM t"))
        .containsExactly("1 Elm St, Apt 4, Boston, MA 02108");

    oldApp.execute(
        "INSERT INTO t VALUES (2, 'Gartenstraße 8,80331 München; Germany'), (3, 'Flat 2, 9 High Street, Leeds LS1 4AP'), (4, NULL), (5, 'barn')");
    awaitRefinement();
    assertThat(
            newApp.queryTexts(
                "UPDATE t SET street = '5 Ash St', city = 'Salem', (unit, region, postal_code, country) = (unit, region, postal_code, country), address_unparsed = NULL RETURNING id"))
        .hasSize(5);
  }

  @Test
  @ExpectedFailure("the address after a write of its unit")
  void rowWhoseWrongFieldsHaveItsAsciiWordsKeepsItsAddress() {
    migrateWithWrongStreet("1 Möller St", "1 Müller St");
    var _ = catchThrowable(() -> newApp.execute("UPDATE t SET unit = 'Apt 4'"));
    assertThat(oldApp.queryTexts("SELECT address FROM t").getFirst())
        .as("the address after a write of its unit")
        .startsWith("1 Möller St");
  }

  private void migrateWithWrongStreet(String street, String wrongStreet) {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE.replace("1 Elm St", street), readAddressPlan());
    owner.execute(
        UpdateGuards.EXEMPTION + "UPDATE t SET twoshape_3_street = ?, twoshape_origin_3 = 0",
        wrongStreet);
  }

  @Test
  void contractedTableGetsTheMissingRequiredFieldTriggers() {
    migrateTo(
        Phase.CONTRACT,
        PARTITIONED_TABLE + "; INSERT INTO t VALUES (2, 1, 'barn')",
        readAddressPlan());
    awaitContractUpgrade();
    stopDriver();
    owner.execute("ALTER TABLE public.t RENAME unit TO suite");
    String triggers =
        " FROM pg_trigger WHERE tgrelid = 'public.t'::regclass AND tgname ~ '^twoshape_required_' ORDER BY tgname";
    var expected = owner.queryTexts("SELECT pg_get_triggerdef(oid)" + triggers);
    executeAsAdmin(DROP_REQUIRED_TRIGGERS);

    shard.startNextTerm();
    awaitContractUpgrade();
    assertThat(owner.queryTexts("SELECT pg_get_triggerdef(oid)" + triggers)).isEqualTo(expected);
    assertRefused(
        newApp,
        "UPDATE public.t SET address_unparsed = NULL, suite = '1' WHERE id = 2",
        "must supply");
  }

  @Test
  void renamedTableGetsTheMissingRequiredFieldTriggers() {
    migrateTo(
        Phase.CONTRACT, ADDRESS_TABLE + "; INSERT INTO t VALUES (2, 'barn')", readAddressPlan());
    stopDriver();
    executeAsAdmin(DROP_REQUIRED_TRIGGERS);
    owner.execute("ALTER TABLE public.t RENAME TO shipments");
    shard.startNextTerm();
    awaitContractUpgrade();
    assertRefused(
        newApp,
        "UPDATE public.shipments SET address_unparsed = NULL, unit = '1' WHERE id = 2",
        "must supply");
  }

  @Test
  void copyPassesAnUnvalidatedConstraintThatTheStandbyAlreadyHas() {
    shard.createTables(MoveFixture.NOTES);
    shard.startMigration(MoveFixture.PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    String creation =
        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE t_all PARTITION OF t DEFAULT; %s; ALTER TABLE t ADD CONSTRAINT positive CHECK (id > 0) NOT VALID";
    move.runDdl(creation.formatted("INSERT INTO t VALUES (-1)"), Site.A);
    move.runDdl(creation.formatted(""), Site.B);
    shard.waitUntil(() -> !shard.queryAsAdmin(Site.B, "TABLE t").isEmpty());
    shard.waitUntil(
        () ->
            shard
                    .queryAsAdmin(
                        Site.B,
                        "SELECT conrelid FROM pg_constraint WHERE conname = 'positive' AND NOT convalidated")
                    .size()
                == 2);
    assertThat(shard.verifyRows()).extracting("checkedCount", "mismatch").containsExactly(1L, "");
  }

  @Test
  void moveCanBeAmendedAfterItsStandbyIsDetached() {
    String plan = "target_site: b\n" + GRAMS_PLAN;
    migrateTo(Phase.READ_FLIP, WEIGHT_TABLE, plan);
    shard.applyTransition(new Transition.Detach());
    shard.rollBackTo(Phase.EXPAND);
    String amended = plan.replace("1000", "100");
    assertThat(describePlanBlockers(amended)).isEmpty();
    shard.amendPlan(amended);
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(shard.getEpoch().replicating()).isFalse();
    assertThat(newApp.queryTexts("SELECT grams FROM t")).containsExactly("500");
  }
}
