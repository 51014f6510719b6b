package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.expectedfailure.ExpectedFailure;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Contract, cleanup and discard give a closed gate or an active epoch, and never a pending one. */
final class IrreversibleStepIT extends ShapeFixture {
  private static final String MOVE_PLAN = GRAMS_PLAN + "target_site: b\n";
  private static final String RENAME_PLAN =
      HEADER + "  - rename_column: {from: note, to: remark}\n";
  private static final Transition CONTRACT = new Transition.Advance(true);

  enum Step {
    CONTRACT,
    CLEANUP,
    DISCARD
  }

  enum Obstacle {
    EVENT_TRIGGER(
        """
        CREATE FUNCTION refuse_drop() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no drop'; END $$;
        CREATE EVENT TRIGGER refuse_drop ON sql_drop EXECUTE FUNCTION refuse_drop()
        """,
        "no drop",
        "DROP EVENT TRIGGER refuse_drop"),
    STORED_ROW("CREATE TABLE history (old_row t)", "history", "DROP TABLE history"),
    VIEW("CREATE VIEW report AS SELECT grams FROM t_v2.t", "report", "DROP VIEW report"),
    OLD_COLUMN_VIEW("CREATE VIEW report AS SELECT weight FROM t", "report", "DROP VIEW report");

    private final String creation;
    private final String expectedReason;
    private final String remedy;

    Obstacle(String creation, String expectedReason, String remedy) {
      this.creation = creation;
      this.expectedReason = expectedReason;
      this.remedy = remedy;
    }
  }

  private final MoveFixture move = new MoveFixture(shard);

  IrreversibleStepIT() throws Exception {}

  @ParameterizedTest
  @CsvSource({
    "CONTRACT, EVENT_TRIGGER, false",
    "CLEANUP, EVENT_TRIGGER, false",
    "DISCARD, EVENT_TRIGGER, false",
    "CONTRACT, STORED_ROW, true",
    "CLEANUP, VIEW, true",
    "CLEANUP, OLD_COLUMN_VIEW, true"
  })
  void gateNamesTheObstacleUntilItIsRemoved(Step step, Obstacle obstacle, boolean isAtStandby) {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, isAtStandby ? MOVE_PLAN : GRAMS_PLAN);
    Transition transition = prepareStep(step);
    shard.awaitEpoch(Site.A);
    executeAsAdmin(obstacle.creation);

    assertThat(awaitResult(transition, obstacle.expectedReason))
        .contains("at site a", obstacle.expectedReason);

    executeAsAdmin(obstacle.remedy);
    shard.takeStep(transition);
    shard.awaitEpoch(Site.A);
  }

  @Test
  void eventTriggerThatLogsDdlHoldsNoStep() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE + "; CREATE TABLE ddl_log (tag text)", GRAMS_PLAN);
    executeAsAdmin(
        """
        CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
        AS $$ BEGIN INSERT INTO public.ddl_log VALUES (tg_tag); END $$;
        CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()
        """);
    assertThat(awaitResult(prepareStep(Step.CONTRACT), "has failed")).isEmpty();
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    assertThat(owner.queryTexts("TABLE ddl_log")).contains("DROP VIEW");
  }

  @Test
  void planCheckRefusesATableThatCannotGetAColumn() {
    shard.createTables(
        """
        CREATE TYPE parcel AS (id int, note text); CREATE TABLE t OF parcel (PRIMARY KEY (id));
        CREATE TABLE history (old_row t)
        """);
    assertThat(describePlanBlockers(RENAME_PLAN)).contains("[stored-row-type]", "[typed-table]");

    owner.execute(
        "ALTER TABLE public.t NOT OF; ALTER TABLE history ALTER old_row TYPE jsonb USING to_jsonb(old_row)");
    shard.startMigration(RENAME_PLAN);
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
  }

  @Test
  void requiredCompositeValueMayHaveANullField() {
    migrateTo(
        Phase.SITE_CUTOVER,
        """
        CREATE TYPE price AS (amount numeric, currency text);
        CREATE TABLE t (id int PRIMARY KEY, amount numeric NOT NULL, currency text, note text);
        INSERT INTO t VALUES (1, 1, NULL)
        """,
        HEADER
            + """
              - transform:
                  columns: [amount, currency]
                  into: [{name: price, sql_type: public.price, nullable: false}]
                  sql_up: {price: "ROW(amount, currency)::public.price"}
                  sql_down: {amount: (price).amount, currency: (price).currency}
            """);
    shard.takeStep(new Transition.Advance(false));
    newApp.execute("UPDATE t SET note = 'sent'");
    shard.finishPurge();
    shard.cleanUp();
    assertRefused(newApp, "UPDATE t SET price = NULL", "not-null constraint");
  }

  @Test
  void contractWaitsForTheCopyOfAnotherTable() throws Exception {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, MOVE_PLAN);
    shard.setRateLimit(0.001);
    move.runDdl(MoveFixture.NOTES + "INSERT INTO notes SELECT generate_series(1, 2000)", Site.B);
    move.runDdl(MoveFixture.NOTES, Site.A);
    awaitCondition(
        "EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = 'notes'::regclass AND srsubstate = 'd')");

    assertThat(awaitResult(CONTRACT, "notes")).contains("table public.notes is being copied");

    shard.setRateLimit(0);
    shard.takeStep(CONTRACT);
    shard.awaitEpoch(Site.A);
    move.assertSitesAreEqual();
  }

  @Test
  void trialAtTheStandbyKeepsItsCopyVerified() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, MOVE_PLAN);
    shard.awaitGates(MoveFixture.ROLLBACK);
    List<String> invalidationCounts = move.listInvalidationCounts();
    shard.awaitGates(CONTRACT);
    executeAsAdmin("SELECT twoshape.check_dropped_objects()");
    assertThat(move.listInvalidationCounts()).isEqualTo(invalidationCounts);
  }

  @Test
  void planThatCannotDisableItsOldShapeRefusesTheCommand() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, HEADER + "  - rename_table: {to: parcels}\n");
    assertThat(shard.requestGates(new Transition.DisableOldShape()))
        .startsWith("the old shape cannot be disabled");
  }

  @Test
  @ExpectedFailure("the epoch is active after DDL that followed its trial")
  void ddlAfterTheLastTrialLeavesNoEpochPending() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, GRAMS_PLAN);
    Transition contract = prepareStep(Step.CONTRACT);
    shard.awaitGates(contract);
    executeAsAdmin(Obstacle.STORED_ROW.creation);
    shard.commitTransition(contract);
    shard.waitUntil(
        () -> shard.hasEpoch(Site.A) || shard.listProblems().toString().contains("history"));
    assertThat(shard.hasEpoch(Site.A))
        .as("the epoch is active after DDL that followed its trial")
        .isTrue();
  }

  private Transition prepareStep(Step step) {
    return switch (step) {
      case CONTRACT -> new Transition.Advance(shard.getEpoch().replicating());
      case CLEANUP -> {
        shard.advanceTo(Phase.CONTRACT);
        yield new Transition.Cleanup(null);
      }
      case DISCARD -> {
        shard.rollBackTo(Phase.BASELINE);
        yield new Transition.Discard(null);
      }
    };
  }

  /** Returns the closed gates once they contain {@code text}, or nothing once all are open. */
  private String awaitResult(Transition transition, String text) {
    AtomicReference<String> reasons = new AtomicReference<>("");
    shard.waitUntil(
        () -> {
          String current = reasons.updateAndGet(_ -> shard.requestGates(transition));
          return current.isEmpty() || current.contains(text);
        });
    return reasons.get();
  }
}
