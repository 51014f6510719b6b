package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.RowProblem;
import io.twoshape.postgres.shape.UpdateGuards;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The conversion that skips the row trigger, and the verification that reads ranges at once. */
final class DirectConversionIT extends ShapeFixture {
  private static final String ADDRESSES =
      """
      CREATE TABLE t (id int PRIMARY KEY, address text);
      INSERT INTO t SELECT id, id || ' Elm St, Boston, MA 02108' FROM generate_series(20, 1, -1) AS id
      """;

  private static final String PRICE_PLAN =
      HEADER
          + """
            - transform:
                columns: [cents]
                into: [{name: price, sql_type: 'numeric(8, 2)'}, {name: label, sql_type: varchar(4)}]
                sql_up: {price: cents / 100.0, label: cents::text}
                sql_down: {cents: (price * 100)::int}
          """;

  DirectConversionIT() throws Exception {}

  @Test
  void rowsGetTheValuesAndTheStampThatTheTriggerWouldStore() {
    convertDirectly(
        """
        CREATE TABLE t (id int PRIMARY KEY, cents int) PARTITION BY HASH (id);
        CREATE TABLE t_0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE t_1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        INSERT INTO t SELECT id, nullif(id, 7) FROM generate_series(1, 3000) AS id
        """,
        PRICE_PLAN);
    oldApp.execute("INSERT INTO t (id, cents) SELECT -id, cents FROM t");
    assertThat(
            owner.queryLong(
                """
                SELECT count(*) FROM t AS converted JOIN t AS inserted ON inserted.id = -converted.id
                WHERE converted.id > 0 AND (to_jsonb(converted) - 'id')::text = (to_jsonb(inserted) - 'id')::text
                """))
        .isEqualTo(3000);
  }

  @Test
  void splitRowsGetTheValuesAndTheStampOfARefinement() {
    convertDirectly(
        ADDRESSES
            + "; INSERT INTO t VALUES (21, NULL), (22, ''), (23, 'NULL'), (24, 'the \"{barn}\", \\ über')",
        readAddressPlan());
    oldApp.execute("INSERT INTO t (id, address) SELECT -id, address FROM t");
    awaitRefinement();
    assertThat(owner.queryTexts("SELECT DISTINCT to_jsonb(t) - 'id' FROM t")).hasSize(24);
    assertThat(shard.verifyRows())
        .extracting("checkedCount", "unparsedCount", "mismatch")
        .containsExactly(48L, 6L, "");
  }

  @Test
  void valueThatIsTooLongForItsTargetIsListedAndNotTruncated() {
    shard.createTables(
        "CREATE TABLE t (id int PRIMARY KEY, cents int); INSERT INTO t VALUES (1, 5)");
    shard.setPaused(true);
    shard.startMigration(PRICE_PLAN);
    owner.execute(
        "ALTER TABLE t DISABLE TRIGGER USER; INSERT INTO t VALUES (2, 12345); ALTER TABLE t ENABLE TRIGGER USER");
    shard.setPaused(false);
    shard.waitUntil(() -> shard.describeBlockers().contains("1 row ({\"id\": 2})"));
    assertThat(listProblemKeys(RowProblem.FAILED)).containsExactly("{\"id\": 2}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CLUSTER t USING t_pkey",
        "UPDATE t SET address = address WHERE id = 3",
        "DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (3, '3 Elm St, Salem, OR 97301')"
      })
  void changeBetweenTheReadAndTheUpdateKeepsEachRowsAddress(String change) {
    shard.createTables(ADDRESSES);
    shard.setPaused(true);
    shard.startMigration(readAddressPlan());
    owner.execute("BEGIN; LOCK t IN SHARE MODE");
    shard.setPaused(false);
    awaitLockWait("try_statement");
    owner.execute(change + "; COMMIT");
    shard.advanceTo(Phase.DUAL_SHAPE);
    awaitRefinement();
    assertThat(newApp.queryLong("SELECT count(*) FROM t WHERE street = id || ' Elm St'"))
        .isEqualTo(20);
    assertThat(shard.verifyRows().mismatch()).isEmpty();
  }

  @Test
  void lockedRowDelaysNoOther() {
    shard.createTables(ADDRESSES);
    shard.setPaused(true);
    shard.startMigration(readAddressPlan());
    oldApp.execute("BEGIN; SELECT FROM t WHERE id = 3 FOR UPDATE");
    shard.setPaused(false);
    awaitCondition("count(twoshape_3_street) = 19 FROM t");
    oldApp.execute("COMMIT");
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(newApp.queryLong("SELECT count(street) FROM t")).isEqualTo(20);
  }

  @Test
  void triggerThatAlwaysFiresChangesTheSourceBeforeItsTranslation() {
    shard.createTables(WEIGHT_TABLE);
    shard.setPaused(true);
    shard.startMigration(GRAMS_PLAN);
    owner.execute(
        """
        CREATE FUNCTION add_one() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.weight := 6; RETURN NEW; END';
        CREATE TRIGGER add_one BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION add_one();
        ALTER TABLE t ENABLE ALWAYS TRIGGER add_one
        """);
    shard.setPaused(false);
    awaitCondition("is_scanned FROM twoshape.progress");
    assertThat(owner.queryTexts("SELECT (weight, twoshape_4_grams) FROM t"))
        .containsExactly("(6,6000)");
  }

  @Test
  void clientCannotSkipTheTriggerWithTheDriversSettings() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    for (SqlSession client : new SqlSession[] {oldApp, owner}) {
      client.execute(
          UpdateGuards.EXEMPTION + UpdateGuards.FINAL_VALUES + "UPDATE t SET weight = weight + 1");
    }
    assertThat(newApp.queryLong("SELECT grams FROM t")).isEqualTo(7000);
  }

  /** The rows exceed what one query may fetch, in the scan, in the queue and in verification. */
  @Test
  void longTextsAreConvertedRefinedAndVerified() {
    migrateTo(
        Phase.DUAL_SHAPE,
        ADDRESSES
            + "; INSERT INTO t SELECT id, repeat('x', 400000) FROM generate_series(21, 30) AS id",
        readAddressPlan());
    oldApp.execute("INSERT INTO t (id, address) SELECT -id, address FROM t");
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT (count(street), count(address_unparsed)) FROM t"))
        .containsExactly("(40,20)");
    assertThat(shard.verifyRows())
        .extracting("checkedCount", "unparsedCount", "mismatch")
        .containsExactly(60L, 20L, "");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "twoshape_5_city = 'Bostom'",
        "twoshape_4_unit = ''",
        "twoshape_5_city = NULL",
        "twoshape_9_address_unparsed = address",
        "address = NULL",
        "address = address || repeat(' x', 1000)"
      })
  void verificationFindsASplitThatIsNotTheTexts(String assignment) {
    migrateTo(Phase.DUAL_SHAPE, ADDRESSES, readAddressPlan());
    shard
        .connect(Site.A, "twoshape", "public")
        .execute(
            "SET session_replication_role = replica; %sUPDATE t SET %s WHERE id = 7"
                .formatted(UpdateGuards.EXEMPTION + UpdateGuards.FINAL_VALUES, assignment));
    assertThat(shard.verifyRows().mismatch()).contains("{\"id\": 7}", "disagree");
  }

  /** From its third round on, a scan divides the table by a sample of its keys. */
  @Test
  void verificationOfADividedTableChecksEachRowOnce() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE TABLE t (kind text, id int, weight bigint, PRIMARY KEY (kind, id));
        INSERT INTO t SELECT 'kind ' || id % 3, id, 5 + (id % 1000 = 0)::int FROM generate_series(1, 300000) AS id
        """,
        GRAMS_PLAN.replace("weight * 1000", "weight / 5").replace("grams / 1000", "grams * 5"));
    assertThat(shard.verifyRows())
        .extracting("checkedCount", "mismatch")
        .containsExactly(300_000L, "");
    assertThat(shard.fenceLoss()).isEqualTo(300);
  }

  /** The constraint lets only a direct conversion update a row. */
  private void convertDirectly(String tables, String plan) {
    shard.createTables(tables);
    shard.setPaused(true);
    shard.startMigration(plan);
    owner.execute(
        """
        ALTER TABLE t ADD CONSTRAINT is_direct CHECK (
          session_user <> 'twoshape' OR coalesce(current_setting('twoshape.writes_final_values', true), '') = 'on')
        """);
    shard.setPaused(false);
    shard.advanceTo(Phase.DUAL_SHAPE);
    owner.execute("ALTER TABLE t DROP CONSTRAINT is_direct");
  }
}
