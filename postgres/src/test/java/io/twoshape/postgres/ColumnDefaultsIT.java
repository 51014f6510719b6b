package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import org.junit.jupiter.api.Test;

/** A column that the plan does not translate has the same default in both shapes. */
final class ColumnDefaultsIT extends ShapeFixture {
  private static final String RETURNING =
      " RETURNING concat_ws('|', state, currency, priority, doubled)";
  private static final String UPDATE =
      "UPDATE t SET state = DEFAULT, currency = DEFAULT, priority = DEFAULT WHERE grams = 1"
          + RETURNING;

  ColumnDefaultsIT() throws Exception {}

  @Test
  void newShapeWritesUseTheCurrentDefaultsOfTheTable() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE DOMAIN currency AS text NOT NULL DEFAULT 'USD';
        CREATE TABLE t (id serial PRIMARY KEY, weight bigint, status varchar(9) DEFAULT 'pending', currency currency DEFAULT 'EUR',
                        doubled int GENERATED ALWAYS AS (id * 2) STORED)
        """,
        GRAMS_PLAN
            + "  - rename_column: {from: status, to: state}\n"
            + "  - add_column: {column: priority, type: integer, default: 3}");
    assertThat(newApp.queryTexts(formatInsert(1))).containsExactly("pending|EUR|3|2");
    assertThat(newApp.queryTexts(UPDATE)).containsExactly("pending|EUR|3|2");
    newApp.execute("PREPARE insert_row AS " + formatInsert(2) + "; EXECUTE insert_row");

    stopDriver();
    owner.execute(
        "ALTER TABLE t ALTER status SET DEFAULT 'new', ALTER currency DROP DEFAULT; ALTER TABLE t RENAME id TO number");
    assertThat(newApp.queryTexts("EXECUTE insert_row")).containsExactly("new|USD|3|6");
    assertThat(newApp.queryTexts(UPDATE)).containsExactly("new|USD|3|2");

    shard.startNextTerm();
    shard.advanceTo(Phase.SITE_CUTOVER);
    owner.execute("ALTER TABLE t ALTER status SET DEFAULT 'last'");
    shard.advanceTo(Phase.CONTRACT);
    executeAsAdmin("DROP FUNCTION twoshape.evaluate_default");
    assertThat(newApp.queryTexts(formatInsert(3))).containsExactly("last|USD|3|8");
  }

  private static String formatInsert(int grams) {
    return "INSERT INTO t (grams) VALUES (" + grams + ")" + RETURNING;
  }
}
