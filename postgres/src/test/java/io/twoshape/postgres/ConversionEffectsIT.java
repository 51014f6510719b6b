package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.RowProblem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The driver's update changes nothing else, and passes no constraint that a client's would fail.
 */
final class ConversionEffectsIT extends ShapeFixture {
  private static final String INSERT_TWINS =
      "INSERT INTO t (id, address) SELECT id, '2 Oak Ave, Boston, MA 02108' FROM generate_series(2, 3) AS id";

  ConversionEffectsIT() throws Exception {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNIQUE (street) DEFERRABLE",
        "UNIQUE (street) INITIALLY DEFERRED",
        "EXCLUDE (lower(street) WITH =) DEFERRABLE"
      })
  void refinementPassesNoDeferrableConstraint(String constraint) {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, TABLE_ACCESS + readAddressPlan());
    owner.execute("ALTER TABLE t ADD " + constraint);
    oldApp.execute(INSERT_TWINS);
    awaitRefinement();
    assertThat(oldApp.queryTexts("SELECT street FROM t WHERE id > 1"))
        .containsExactlyInAnyOrder("2 Oak Ave", null);
  }

  @Test
  void deferrableConstraintBesideATriggerHoldsRefinement() {
    migrateTo(
        Phase.DUAL_SHAPE,
        ADDRESS_TABLE
            + """
            ; CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
            CREATE TRIGGER audit AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION audit()
            """,
        TABLE_ACCESS + readAddressPlan());
    owner.execute("ALTER TABLE t ADD CONSTRAINT one_per_street UNIQUE (street) DEFERRABLE");
    oldApp.execute(INSERT_TWINS);
    awaitProblem("cannot check the deferrable constraint one_per_street");
    assertThat(oldApp.queryLong("SELECT count(street) FROM t WHERE id > 1")).isZero();
    owner.execute("ALTER TABLE t DROP CONSTRAINT one_per_street, ADD UNIQUE (street)");
    awaitRefinement();
    assertThat(oldApp.queryLong("SELECT count(street) FROM t WHERE id > 1")).isEqualTo(1);
  }

  @Test
  void amendmentKeepsAReferencedValue() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE + "; INSERT INTO t VALUES (2, 6)",
        TABLE_ACCESS + GRAMS_PLAN);
    owner.execute(
        "ALTER TABLE t ADD UNIQUE (grams); CREATE TABLE loads (grams bigint REFERENCES t (grams)); INSERT INTO loads VALUES (5000)");
    shard.rollBackTo(Phase.EXPAND);
    shard.amendPlan(TABLE_ACCESS + GRAMS_PLAN.replace("1000", "100"));
    awaitCondition("(SELECT grams = 600 FROM t WHERE id = 2)");
    shard.waitUntil(() -> !listProblemKeys(RowProblem.FAILED).isEmpty());
    assertThat(oldApp.queryLong("SELECT grams FROM t WHERE id = 1")).isEqualTo(5000);
  }
}
