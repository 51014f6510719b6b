package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import java.util.List;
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
    assertThat(newApp.queryTexts(UPDATE)).containsExactly("last|USD|3|2");
    shard.cleanUp();
    executeAsAdmin("DROP FUNCTION twoshape.evaluate_default");
    assertThat(newApp.queryTexts(formatInsert(3))).containsExactly("last|USD|3|8");
  }

  @Test
  void ownersDefaultSurvivesADropOfTheView() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE + "; ALTER TABLE t ADD status text", GRAMS_PLAN);
    executeAsAdmin("ALTER VIEW t_v2.t ALTER grams SET DEFAULT 1000");
    shard.rollBackTo(Phase.BASELINE);
    shard.startMigration(GRAMS_PLAN + "  - rename_column: {from: note, to: remark}");
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(newApp.queryLong("INSERT INTO t VALUES (2) RETURNING grams")).isEqualTo(1000);

    executeAsAdmin("ALTER VIEW t_v2.t ALTER grams SET DEFAULT 2000");
    shard.waitUntil(
        () ->
            owner.queryBoolean(
                "SELECT obj_description('twoshape_table_1.count_write'::regproc) ~ '2000'"));
    owner.execute("ALTER TABLE t DROP status CASCADE");
    shard.waitUntil(() -> owner.queryBoolean("SELECT to_regclass('t_v2.t') IS NOT NULL"));
    assertThat(newApp.queryLong("INSERT INTO t VALUES (3) RETURNING grams")).isEqualTo(2000);
  }

  @Test
  void ownersDefaultDoesNotPassToALaterColumnOfItsName() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    for (String removal : List.of("DROP note CASCADE", "RENAME note TO remark")) {
      executeAsAdmin("ALTER VIEW t_v2.t ALTER note SET DEFAULT 'former'");
      shard.waitUntil(
          () ->
              owner.queryBoolean(
                  "SELECT obj_description('twoshape_table_1.count_write'::regproc) ~ 'former'"));
      String readInstallation = "SELECT 'twoshape_table_1'::regnamespace::oid";
      long installation = owner.queryLong(readInstallation);
      owner.execute("ALTER TABLE t " + removal + "; ALTER TABLE t ADD note text DEFAULT 'current'");
      shard.waitUntil(() -> owner.queryLong(readInstallation) != installation);
      assertThat(newApp.queryTexts("INSERT INTO t (id) SELECT max(id) + 1 FROM t RETURNING note"))
          .containsExactly("current");
    }
  }

  @Test
  void defaultThatIsTooLongIsRefused() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE DOMAIN code AS varchar(3); CREATE DOMAIN nested_code AS code;
        CREATE FUNCTION get_code() RETURNS text LANGUAGE sql RETURN current_setting('app.code');
        CREATE TABLE t (id int PRIMARY KEY, weight bigint, a varchar(3), b char(3), c nested_code, d code[]); INSERT INTO t VALUES (1, 5);
        ALTER TABLE t ALTER a SET DEFAULT get_code(), ALTER b SET DEFAULT get_code(), ALTER c SET DEFAULT get_code(), ALTER d SET DEFAULT ARRAY[get_code()]
        """,
        GRAMS_PLAN);
    assertDefaultsAreNotTruncated("abc");

    stopDriver();
    owner.execute(
        "ALTER TABLE t ALTER a SET %1$s, ALTER b SET %1$s, ALTER c SET %1$s, ALTER d SET DEFAULT ARRAY[upper(get_code())]"
            .formatted("DEFAULT upper(get_code())"));
    assertDefaultsAreNotTruncated("ABC");
  }

  private void assertDefaultsAreNotTruncated(String expected) {
    for (String column : List.of("a", "b", "c", "d")) {
      String update = "UPDATE t SET %1$s = DEFAULT RETURNING %1$s::text".formatted(column);
      newApp.execute("SET app.code = 'abc'");
      assertThat(newApp.queryTexts(update).getFirst()).contains(expected);
      newApp.execute("SET app.code = 'abcd'");
      assertRefused(newApp, update, "value too long");
    }
  }

  @Test
  void changedDefaultsIgnoreTheOutputFormatsOfTheSession() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE TYPE pair AS (a int, b int);
        CREATE TABLE t (id int PRIMARY KEY, weight bigint, due timestamptz DEFAULT now(), ratio float8 DEFAULT 0, size pair DEFAULT '(0,0)')
        """,
        GRAMS_PLAN);
    stopDriver();
    owner.execute(
        "ALTER TABLE t ALTER due SET DEFAULT '2030-01-01 00:00+00', ALTER ratio SET DEFAULT '0.123456789', ALTER size SET DEFAULT '(1,2)'");
    // pgJDBC disconnects if a statement ends with a DateStyle other than ISO.
    newApp.execute(
        """
        DO $$ BEGIN
          SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata'; SET extra_float_digits = -12;
          INSERT INTO t (id) VALUES (1);
          SET DateStyle = 'ISO';
        END $$
        """);
    assertThat(
            oldApp.queryTexts("SELECT concat_ws('|', due AT TIME ZONE 'UTC', ratio, size) FROM t"))
        .containsExactly("2030-01-01 00:00:00|0.123456789|(1,2)");
  }

  @Test
  void defaultKeepsItsFunctionAfterAnOverload() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + "; CREATE FUNCTION get_note() RETURNS text RETURN 'first'; ALTER TABLE t ALTER note SET DEFAULT get_note()",
        GRAMS_PLAN);
    owner.execute("CREATE FUNCTION get_note(prefix text DEFAULT '') RETURNS text RETURN prefix");
    assertThat(newApp.queryTexts("INSERT INTO t (id) VALUES (2) RETURNING note"))
        .containsExactly("first");
  }

  @Test
  void defaultCopiedFromTheViewSurvivesContract() {
    migrateTo(
        Phase.DUAL_SHAPE, "CREATE TABLE t (id serial PRIMARY KEY, weight bigint)", GRAMS_PLAN);
    newApp.execute("CREATE TEMP TABLE stage (LIKE t INCLUDING DEFAULTS)");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryLong("INSERT INTO stage (grams) VALUES (1) RETURNING id")).isEqualTo(1);
  }

  @Test
  @ExpectedFailure("cannot drop sequence")
  void defaultAndItsSequenceOrFunctionAreDroppedInOneTransaction() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + "; CREATE FUNCTION get_note() RETURNS text RETURN current_user; ALTER TABLE t ADD number serial, ALTER note SET DEFAULT get_note()",
        GRAMS_PLAN);
    stopDriver();
    newApp.execute(
        "PREPARE insert_row AS INSERT INTO t (id) SELECT max(id) + 1 FROM t RETURNING concat(note, number)");
    assertThat(newApp.queryTexts("EXECUTE insert_row")).containsExactly("app2");
    owner.execute(
        "ALTER SEQUENCE t_number_seq RENAME TO numbers; ALTER FUNCTION get_note RENAME TO get_user");
    assertThat(newApp.queryTexts("EXECUTE insert_row")).containsExactly("app3");
    owner.execute(
        "ALTER TABLE t ALTER number SET DEFAULT 0, ALTER note DROP DEFAULT; DROP SEQUENCE numbers; DROP FUNCTION get_user");
    assertThat(newApp.queryTexts("EXECUTE insert_row")).containsExactly("0");
  }

  @Test
  @ExpectedFailure("cannot drop sequence")
  void defaultAndItsSequenceInAnotherSchemaAreDroppedInOneTransaction() {
    migrateTo(
        Phase.EXPAND,
        WEIGHT_TABLE
            + "; CREATE SCHEMA other; CREATE SEQUENCE other.ids; ALTER TABLE t ALTER id SET DEFAULT nextval('other.ids')",
        GRAMS_PLAN);
    owner.execute("BEGIN; ALTER TABLE t ALTER id DROP DEFAULT; DROP SEQUENCE other.ids; COMMIT");
    assertThat(owner.queryBoolean("SELECT to_regclass('other.ids') IS NULL")).isTrue();
  }

  @Test
  @ExpectedFailure("the default that the driver has not seen")
  void ownersDefaultSurvivesAnImmediateDropOfTheView() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    executeAsAdmin(
        "ALTER VIEW t_v2.t ALTER grams SET DEFAULT 1000; ALTER TABLE public.t DROP note CASCADE");
    shard.waitUntil(() -> owner.queryBoolean("SELECT to_regclass('t_v2.t') IS NOT NULL"));
    assertThat(newApp.queryTexts("INSERT INTO t VALUES (2) RETURNING grams"))
        .as("the default that the driver has not seen")
        .containsExactly("1000");
  }

  @Test
  @ExpectedFailure("permission denied for schema types")
  void changedDefaultNeedsNoPrivilegeOnTheSchemaOfItsType() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + "; CREATE SCHEMA types; CREATE TYPE types.size AS ENUM ('s', 'm'); ALTER TABLE t ADD size types.size DEFAULT 's'",
        GRAMS_PLAN);
    stopDriver();
    owner.execute("ALTER TABLE t ALTER size SET DEFAULT 'm'");
    assertThat(newApp.queryTexts("INSERT INTO t (id) VALUES (2) RETURNING size::text"))
        .containsExactly("m");
  }

  private static String formatInsert(int grams) {
    return "INSERT INTO t (grams) VALUES (" + grams + ")" + RETURNING;
  }
}
