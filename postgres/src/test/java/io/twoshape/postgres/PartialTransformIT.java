package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.epoch.Phase;
import org.junit.jupiter.api.Test;

/** Transforms in which some output does not depend on some input. */
final class PartialTransformIT extends ShapeFixture {
  private static final String TABLE =
      "CREATE TABLE t (id int PRIMARY KEY, net bigint, tare bigint, code bigint)";
  private static final String PLAN =
      HEADER
          + """
            - transform: {columns: [net, tare], into: [{name: net_g, type: integer}, {name: gross_g, type: integer}], sql_up: {net_g: net * 1000, gross_g: (net + tare) * 1000}, sql_down: {net: net_g / 1000, tare: (gross_g - net_g + 500) / 1000}}
            - transform: {columns: [code], into: [{name: tens, type: integer}, {name: hundreds, type: integer}], up: {tens: code / 10, hundreds: code / 100}, down: {code: tens * 10}}
          """;

  PartialTransformIT() throws Exception {}

  @Test
  void independentColumnsNeedSeparateTransforms() {
    shard.createTables(TABLE);

    assertThatThrownBy(() -> shard.inspectPlan(PLAN.replace("net + ", "").replace(" - net_g", "")))
        .hasMessageContaining("[[net], [tare]] are independent");
  }

  @Test
  void updateKeepsAValueThatDoesNotDependOnItOrIsRefused() {
    migrateTo(Phase.DUAL_SHAPE, TABLE, PLAN);
    newApp.execute("INSERT INTO t (id, net_g, gross_g) VALUES (1, 1250, 2250), (2, 1750, 2750)");

    oldApp.execute("UPDATE t SET tare = 2, code = 123 WHERE id = 1");

    assertThat(newApp.queryBoolean("SELECT (net_g, gross_g) = (1250, 3000) FROM t WHERE id = 1"))
        .isTrue();
    assertRefused(oldApp, "UPDATE t SET tare = 2 WHERE id = 2", "change all of these columns");
    assertRefused(newApp, "UPDATE t SET hundreds = 5 WHERE id = 1", "change all of these columns");
    assertThatThrownBy(() -> shard.inspectPlan(PLAN.replace("1000", "100")))
        .hasMessageContaining("changes the transform of [net, tare]");
  }

  @Test
  void updateBeforeTheNextAttemptsConversionKeepsAnIndependentValue() {
    migrateTo(Phase.DUAL_SHAPE, TABLE, PLAN);
    newApp.execute("INSERT INTO t (id, net_g, gross_g) VALUES (1, 1250, 2250)");
    shard.rollBackTo(Phase.BASELINE);
    shard.setPaused(true);
    shard.startMigration(PLAN);

    oldApp.execute("UPDATE t SET tare = 2");

    assertThat(newApp.queryLong("SELECT net_g FROM t")).as("the written net_g").isEqualTo(1250);
  }
}
