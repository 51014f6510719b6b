package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.RowProblem;
import io.twoshape.expectedfailure.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The driver's update changes nothing else, and passes no constraint that a client's would fail.
 */
final class ConversionEffectsIT extends ShapeFixture {
  private static final String INSERT_TWINS =
      "INSERT INTO t (id, address) SELECT id, '2 Oak Ave, Boston, MA 02108' FROM generate_series(2, 3) AS id";

  private static final String ON_DUTY_QUERY =
      "SELECT count(*) FROM t WHERE id IN (1, 100) AND is_on_duty";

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER TABLE t ADD day date GENERATED ALWAYS AS (to_day(sent_at)) STORED | conversion-time-zone
          CREATE INDEX ON t (to_day(sent_at))                                     | conversion-time-zone
          CREATE INDEX ON t (id) WHERE is_staff(email)                            | unqualified-operator
          ALTER TABLE t ADD CHECK (is_carrier(note))                              | unqualified-name
          ALTER TABLE t ADD CHECK (sent_at::date = '2026-03-01')                  | expired-check
          """)
  void expressionThatDependsOnTheSessionIsRefused(String ddl, String checkId) {
    createSessionDependentFunctions();
    assertThat(describePlanBlockers(GRAMS_PLAN)).isEmpty();
    owner.execute(ddl);
    assertThat(describePlanBlockers(GRAMS_PLAN)).contains("[" + checkId + "]");
  }

  @Test
  void conversionKeepsAGeneratedValue() {
    createSessionDependentFunctions();
    owner.execute("ALTER TABLE t ADD day date GENERATED ALWAYS AS (to_day(sent_at)) STORED");
    owner.execute("ALTER FUNCTION to_day SET TimeZone = 'America/New_York'");
    shard.setPaused(true);
    shard.startMigration(GRAMS_PLAN);
    owner.execute("ALTER FUNCTION to_day RESET TimeZone");
    shard.setPaused(false);
    shard.waitUntil(() -> !listProblemKeys(RowProblem.FAILED).isEmpty());
    assertThat(owner.queryTexts("SELECT day FROM t")).containsExactly("2026-03-01");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conversionHidesNoWriteSkew(boolean hasLongText) {
    startPausedMigration(readAddressPlan(), hasLongText);
    oldApp.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; " + ON_DUTY_QUERY);
    assertWriteSkewFails();
  }

  @Test
  @ExpectedFailure("the write skew")
  void conversionHidesNoWriteSkewOfATransactionThatHasReadNoTable() {
    startPausedMigration(GRAMS_PLAN, false);
    oldApp.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1");
    assertWriteSkewFails();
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

  private void createSessionDependentFunctions() {
    owner.execute("SET TimeZone = 'America/New_York'; CREATE EXTENSION citext");
    shard.createTables(
        WEIGHT_TABLE
            + """
            ; ALTER TABLE t ADD email citext, ADD sent_at timestamptz DEFAULT '2026-03-01 22:00-05';
            CREATE TABLE carriers (code text);
            CREATE FUNCTION to_day(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date';
            CREATE FUNCTION is_staff(citext) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$ SELECT $1 LIKE '%@example.com' $$;
            CREATE FUNCTION is_carrier(text) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT NOT EXISTS (SELECT FROM carriers)'
            """);
  }

  /** The spare space keeps each update out of the index, whose page locks would hide the skew. */
  private void startPausedMigration(String plan, boolean hasLongText) {
    shard.createTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, weight bigint, address text, is_on_duty boolean) WITH (fillfactor = 10);
        INSERT INTO t SELECT id, 5, '1 Elm St, Boston, MA 02108', true FROM generate_series(1, 100) AS id
        """);
    // A long text is converted by its key, and a short one by its position.
    owner.execute("UPDATE t SET address = repeat('x', 600) WHERE id = 100 AND ?", hasLongText);
    shard.setPaused(true);
    shard.startMigration(plan);
    // Only the row with the id 100 is left for the driver.
    oldApp.execute(
        "SET enable_seqscan = off; UPDATE t SET weight = 6, address = NULL WHERE id < 100");
    awaitRefinement();
  }

  /** Each of two transactions sees two rows on duty, and takes one of them off. */
  private void assertWriteSkewFails() {
    shard.setPaused(false);
    awaitCondition("(SELECT twoshape_stamp <> '' FROM t WHERE id = 100)");
    oldApp.execute(ON_DUTY_QUERY);
    owner.execute("SET enable_seqscan = off");
    assertThat(
            catchThrowable(
                () -> {
                  owner.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; " + ON_DUTY_QUERY);
                  owner.execute("UPDATE t SET is_on_duty = false WHERE id = 100; COMMIT");
                  oldApp.execute("UPDATE t SET is_on_duty = false WHERE id = 1; COMMIT");
                }))
        .as("the write skew")
        .hasMessageContaining("could not serialize access due to read/write dependencies");
  }
}
