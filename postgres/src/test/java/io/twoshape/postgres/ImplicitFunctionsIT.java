package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import org.junit.jupiter.api.Test;

/** Functions that a write to another table runs, in the session of whichever version writes. */
final class ImplicitFunctionsIT extends ShapeFixture {
  private static final String COUNTER =
      """
      CREATE OR REPLACE FUNCTION add_line() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN UPDATE t SET %1$s = %1$s + NEW.amount * %2$s WHERE id = 1; RETURN NULL; END $$
      """;

  private static final String TABLES =
      WEIGHT_TABLE
          + "; CREATE TABLE lines (amount int);"
          + COUNTER.formatted("weight", 1)
          + "; CREATE TRIGGER add_line AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION add_line()";

  ImplicitFunctionsIT() throws Exception {}

  @Test
  void counterTriggerIsRefusedAtTheStartAndWorksWithTheRemedy() {
    shard.createTables(TABLES);
    String remedy = "ALTER FUNCTION public.add_line() SET search_path = public";
    assertThat(describePlanBlockers(GRAMS_PLAN)).contains("trigger add_line on table", remedy);
    owner.execute(remedy);
    shard.startMigration(GRAMS_PLAN);
    shard.advanceTo(Phase.SITE_CUTOVER);
    newApp.execute("INSERT INTO lines VALUES (1)");
    owner.execute(COUNTER.formatted("grams", 1000) + " SET search_path = t_v2, public");
    oldApp.execute("INSERT INTO lines VALUES (2)");
    shard.advanceTo(Phase.CONTRACT);
    newApp.execute("INSERT INTO lines VALUES (3)");
    assertThat(newApp.queryLong("SELECT grams FROM t")).isEqualTo(11_000);
  }

  @Test
  void onlyFunctionsThatAWriteReachesWithItsOwnSearchPathAreRefused() {
    shard.createTables(
        WEIGHT_TABLE
            + """
            ; CREATE FUNCTION nested_total() RETURNS numeric LANGUAGE sql AS 'SELECT sum(weight) FROM t';
            CREATE FUNCTION harmless_caller() RETURNS numeric LANGUAGE sql AS 'SELECT nested_total()';
            CREATE FUNCTION harmless_explicit() RETURNS numeric LANGUAGE sql AS 'SELECT sum(weight) FROM t';
            CREATE FUNCTION harmless_pinned() RETURNS numeric LANGUAGE sql SET search_path = public
              AS 'SELECT harmless_explicit()';
            CREATE FUNCTION harmless_qualified() RETURNS numeric LANGUAGE sql AS 'SELECT sum(weight) FROM public.t';
            CREATE TABLE totals (
              a numeric DEFAULT harmless_caller(), b numeric DEFAULT harmless_pinned() + harmless_qualified())
            """);
    assertThat(describePlanBlockers(GRAMS_PLAN))
        .contains("nested_total")
        .doesNotContain("harmless_");
  }
}
