package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An update of other columns runs no function, unless that could change a shape. */
final class OtherColumnUpdateIT extends ShapeFixture {
  private static final String PLAN = GRAMS_PLAN + TABLE_ACCESS;
  private static final String TRIGGER =
      """
      CREATE FUNCTION add_weight() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.weight := NEW.weight + 1; RETURN NEW; END';
      CREATE TRIGGER add_weight BEFORE UPDATE OF note ON t FOR EACH ROW EXECUTE FUNCTION add_weight();
      """;
  private static final String UPDATE = "UPDATE t SET note = 'a'";

  OtherColumnUpdateIT() throws Exception {}

  @Test
  void updateRunsAFunctionOnlyWhileTheApplicationHasATrigger() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, PLAN);
    assertThat(listCalledFunctions()).isEmpty();

    owner.execute(TRIGGER);
    shard.waitUntil(() -> listCalledFunctions().contains("translate_row"));
    assertThat(oldApp.queryLong(UPDATE + " RETURNING grams")).isEqualTo(6000);

    owner.execute("DROP TRIGGER add_weight ON t");
    shard.waitUntil(() -> listCalledFunctions().isEmpty());
  }

  @Test
  void contractWaitsForTheRepairOfWhatANewTriggerHasChanged() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, PLAN);
    shard.awaitGates(new Transition.Advance(false));
    stopDriver();
    owner.execute(TRIGGER + UPDATE);
    shard.commitTransition(new Transition.Advance(false));
    shard.startNextTerm();
    shard.awaitEpoch(Site.A);
    assertThat(oldApp.queryLong("SELECT grams FROM t")).isEqualTo(6000);
  }

  /** No catalog shows such a trigger, so only a scan can find its change. */
  @Test
  void lossScanReportsWhatATransientTriggerHasChanged() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, PLAN);
    owner.execute(TRIGGER + UPDATE + "; DROP TRIGGER add_weight ON t");
    shard.startLossScan();
    awaitProblem("the shapes of row {\"id\": 1} disagree");
  }

  @Test
  @ExpectedFailure("the new shape after a transient trigger's change")
  void changeOfATransientTriggerIsTranslated() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, PLAN);
    owner.execute(TRIGGER + UPDATE + "; DROP TRIGGER add_weight ON t");
    assertThat(oldApp.queryLong("SELECT grams FROM t"))
        .as("the new shape after a transient trigger's change")
        .isEqualTo(6000);
  }

  private List<String> listCalledFunctions() {
    try (SqlSession admin = shard.connect(Site.A, "admin", "public")) {
      return admin.callAndRollBack(
          () ->
              admin.queryTexts(
                  "SET track_functions = 'all'; %s; SELECT funcname FROM pg_stat_xact_user_functions"
                      .formatted(UPDATE)));
    }
  }
}
