package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The contract of releases 0.2.0 and 0.3.0 moved the table. Cleanup brings it back. */
final class MovedTableIT extends ReleaseFixture {
  private static final String MANY_DOMAINS =
      """
      DO $$ BEGIN FOR index IN 1 .. 600 LOOP
        EXECUTE format('CREATE DOMAIN t_v2.other_%s AS bigint CONSTRAINT reserved_by_twoshape CHECK (true)', index);
      END LOOP; END $$
      """;

  MovedTableIT() throws Exception {}

  @ParameterizedTest
  @CsvSource({
    "0.2.0, SITE_CUTOVER", "0.2.0, PURGE", "0.2.0, CONTRACT", "0.2.0, NEXT_PLAN",
        "0.2.0, SECOND_CONTRACT",
    "0.3.0, SITE_CUTOVER", "0.3.0, PURGE", "0.3.0, CONTRACT", "0.3.0, NEXT_PLAN",
        "0.3.0, SECOND_CONTRACT"
  })
  void migrationFinishesWithTheOfflineSchema(String release, State state) throws Exception {
    restoreState(release, state);
    startUpgradedDriver();
    shard.advanceTo(Phase.CONTRACT);
    boolean hasNextPlan = state.compareTo(State.NEXT_PLAN) >= 0;
    SqlSession app = hasNextPlan ? shard.connect(Site.A, "app", "t_v3, public") : newApp;
    String column = hasNextPlan ? "mass" : "grams";
    app.execute("INSERT INTO t (id, %s, city) VALUES (101, 1500, 'Salem')".formatted(column));
    shard.cleanUp();
    assertThat(app.queryTexts("SELECT concat(%s, city) FROM t ORDER BY id".formatted(column)))
        .containsExactly("5000Boston", "1000", "1500Salem");
    assertOfflineSchema(release, hasNextPlan ? "ALTER TABLE t RENAME grams TO mass" : "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0"})
  void contractThatTheEarlierReleaseCommittedIsInstalledInPlace(String release) throws Exception {
    restoreState(release, State.SITE_CUTOVER);
    shard.commitTransition(new Transition.Advance(false));
    startUpgradedDriver();
    shard.finishPurge();
    assertRefused(
        oldApp, "INSERT INTO t (id, grams) VALUES (3, 7)", "the old shape of this table is closed");
    newApp.execute("INSERT INTO t (id, grams) VALUES (3, 1500)");
    owner.execute("CALL twoshape.move_table_back('t_v2.t')");
    assertOfflineSchema(release, "");
  }

  /** A lagging standby gets the script after its schema twoshape has been upgraded. */
  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0"})
  void contractScriptOfTheEarlierReleaseStillRuns(String release) throws Exception {
    restoreState(release, State.SITE_CUTOVER);
    SqlSession driver = shard.connect(Site.A, "twoshape", "pg_catalog");
    DriverSchema.upgradeSchema(driver, shard.shard.formatIdentity(Site.A));
    driver.execute("SELECT twoshape.run_script(?)", readContractScript(release));
    assertThat(newApp.queryLong("SELECT grams FROM t WHERE id = 1")).isEqualTo(5000);
    assertRefused(oldApp, "TABLE t", "does not exist");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0"})
  void ownersCallEndsInTheSameState(String release) throws Exception {
    restoreState(release, State.SECOND_CONTRACT);
    startUpgradedDriver();
    awaitContractUpgrade();
    assertRefused(
        owner, "CALL twoshape.move_table_back('t_v3.t', 't_v3')", "came from schema public");
    owner.execute("CALL twoshape.move_table_back('t_v3.t')");
    assertOfflineSchema(release, "ALTER TABLE t RENAME grams TO mass");
    shard.cleanUp();
    assertThat(oldApp.queryLong("SELECT mass FROM t WHERE id = 1")).isEqualTo(5000);
  }

  @Test
  void callNeedsTheSchemaIfNothingRecordsIt() throws Exception {
    restoreState("0.2.0", State.CONTRACT);
    executeAsAdmin("UPDATE twoshape.epochs SET script = ''");
    startUpgradedDriver();
    assertRefused(
        owner, "CALL twoshape.move_table_back('t_v2.t')", "move_table_back('t_v2.t', 'public')");
    owner.execute("CALL twoshape.move_table_back('t_v2.t', 'public')");
    assertOfflineSchema("0.2.0", "");
  }

  @Test
  void tableThatItsOwnerMovedBackBeforeTheUpgradeLosesItsRules() throws Exception {
    restoreState("0.3.0", State.CONTRACT);
    owner.execute("CALL twoshape.move_table_back('t_v2.t')");
    startUpgradedDriver();
    shard.cleanUp();
    assertOfflineSchema("0.3.0", "");
  }

  @Test
  void partitionsReturnToTheirOwnSchemas() throws Exception {
    restoreState("0.3.0", State.CONTRACT);
    startUpgradedDriver();
    owner.execute(
        """
        CREATE SCHEMA parts; ALTER VIEW public.t_low SET SCHEMA parts;
        DROP TABLE t_v2.t_high; CREATE TABLE t_v2.t_new PARTITION OF t_v2.t DEFAULT;
        CREATE TABLE t_v2.invoices ()
        """);
    shard.waitUntil(
        () -> shard.describeBlockers(new Transition.Cleanup(null)).contains("t_v2.invoices"));
    owner.execute("ALTER TABLE t_v2.invoices SET SCHEMA public");
    shard.cleanUp();
    assertThat(
            shard.queryAsAdmin(
                Site.A,
                "SELECT name FROM twoshape.user_relations WHERE relkind IN ('r', 'p', 'v')"))
        .containsExactlyInAnyOrder(
            "public.t", "parts.t_low", "public.t_new", "public.customers", "public.invoices");
  }

  @Test
  void cleanupWaitsForWhatKeepsTheTableFromMovingBack() throws Exception {
    restoreState("0.3.0", State.CONTRACT);
    startUpgradedDriver();
    String function = "FUNCTION public.count_customer(customer %s.customers)";
    String body = " RETURNS int RETURN 1";
    owner.execute("CREATE " + function.formatted("t_v2") + body);
    owner.execute("CREATE INDEX by_id ON t_v2.t (id); CREATE INDEX by_id ON public.customers (id)");
    Transition cleanup = new Transition.Cleanup(null);
    shard.waitUntil(() -> shard.describeBlockers(cleanup).contains("count_customer"));
    owner.execute(
        "DROP " + function.formatted("t_v2") + "; CREATE " + function.formatted("public") + body);
    shard.waitUntil(() -> shard.describeBlockers(cleanup).contains("cleanup moves t_v2.by_id"));
    owner.execute("ALTER INDEX t_v2.by_id RENAME TO t_by_id");
    shard.cleanUp();
  }

  /** With thousands of domains, one transaction exhausts the server's lock table. */
  @Test
  void ownerReleasesManyNamesInBatches() throws Exception {
    restoreState("0.3.0", State.CONTRACT);
    startUpgradedDriver();
    owner.execute(MANY_DOMAINS);
    assertThat(
            owner.callAndRollBack(() -> owner.queryLong("SELECT twoshape.release_names('t_v2')")))
        .isEqualTo(102);
    owner.execute("CALL twoshape.move_table_back('t_v2.t')");
    assertOfflineSchema("0.3.0", "");
  }

  @Test
  void movedTableIsCopiedAndCleanedUpAtBothSites() throws Exception {
    restoreState("0.3.0", State.CONTRACT);
    startUpgradedDriver();
    owner.execute(MANY_DOMAINS + "; ALTER TABLE customers REPLICA IDENTITY FULL");
    shard.startMigration("{name: move, table: t, from: v2, target_site: b}");
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    shard.connect(Site.B, "app", "t_v2, public").execute("UPDATE t SET grams = 7");
    for (Site site : Site.values()) {
      shard.awaitEpoch(site);
      shard.waitUntil(
          () -> shard.queryAsAdmin(site, "SELECT grams FROM public.t").equals(List.of("7", "7")));
      assertThat(shard.queryAsAdmin(site, "SELECT to_regnamespace('t_v2')")).containsOnlyNulls();
    }
  }

  @Test
  @ExpectedFailure("the second table")
  void ownerCannotHideATableBeforeCleanup() throws Exception {
    restoreState("0.3.0", State.CONTRACT);
    startUpgradedDriver();
    owner.execute("CREATE TABLE public.invoices (); SET search_path = t_v2, public");
    var _ = catchThrowable(() -> owner.execute("CREATE TABLE IF NOT EXISTS invoices ()"));
    assertThat(owner.queryTexts("SELECT to_regclass('t_v2.invoices')"))
        .as("the second table")
        .containsOnlyNulls();
  }

  @Test
  @ExpectedFailure("the error of an old version's read")
  void partitionInTheFormerSchemaRefusesAReadOfAReusedName() throws Exception {
    restoreState("0.2.0", State.CONTRACT);
    // A plan that reuses the name leaves this column.
    owner.execute("ALTER TABLE t_v2.t RENAME grams TO weight");
    startUpgradedDriver();
    awaitContractUpgrade();
    assertThat(catchThrowable(() -> oldApp.execute("SELECT weight FROM t_low")))
        .as("the error of an old version's read")
        .isNotNull();
  }

  private void startUpgradedDriver() {
    shard.startNextTerm();
    shard.awaitEpoch(Site.A);
  }

  private void assertOfflineSchema(String release, String laterDdl) throws Exception {
    assertThat(SchemaDumps.dumpSchema(shard, Site.A))
        .containsExactlyElementsOf(
            SchemaDumps.dumpOfflineSchema(
                formatTables(release) + formatOfflineDdl(release) + laterDdl));
  }
}
