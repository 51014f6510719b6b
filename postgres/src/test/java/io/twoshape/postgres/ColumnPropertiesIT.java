package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import org.junit.jupiter.api.Test;

/** The defaults and other properties of the columns that a plan creates. */
final class ColumnPropertiesIT extends ShapeFixture {
  private static final String INSERT = "INSERT INTO t (id) SELECT max(id) + 1 FROM t RETURNING ";

  ColumnPropertiesIT() throws Exception {}

  @Test
  void changeOfTypeKeepsEveryProperty() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE TABLE t (id int PRIMARY KEY, priority int DEFAULT 5, code varchar(9) DEFAULT 'it''s');
        INSERT INTO t VALUES (1); COMMENT ON COLUMN t.priority IS 'queue order';
        ALTER TABLE t ALTER priority SET STATISTICS 500, ALTER code SET STORAGE EXTERNAL,
          ALTER code SET COMPRESSION pglz
        """,
        HEADER + formatCast("priority", "bigint", "int") + formatCast("code", "text", "varchar"));
    assertThat(newApp.queryTexts(INSERT + "(priority, code)")).containsExactly("(5,it's)");
    newApp.execute("UPDATE t SET priority = 7; UPDATE t SET priority = DEFAULT");
    assertThat(oldApp.queryTexts("SELECT priority FROM t")).containsExactly("5", "5");

    owner.execute("ALTER TABLE t ALTER priority SET (n_distinct = 9)");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts(INSERT + "(priority, code)")).containsExactly("(5,it's)");
    assertThat(
            owner.queryTexts(
                """
                SELECT concat_ws('|', pg_get_expr(adbin, adrelid), col_description(attrelid, attnum),
                                 nullif(attstattarget, -1), attoptions, attstorage, attcompression)
                FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
                  JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
                WHERE relname = 't' AND relkind = 'r' AND atttypid IN ('bigint'::regtype, 'text'::regtype)
                  AND attname <> 'twoshape_stamp'
                ORDER BY attnum
                """))
        .containsExactly("5|queue order|500|{n_distinct=9}|p|", "'it''s'::text|e|p");
  }

  @Test
  void derivedDefaultFollowsItsSourceAndThePlan() {
    migrateTo(
        Phase.EXPAND,
        WEIGHT_TABLE.replace("bigint", "bigint DEFAULT 1"),
        GRAMS_PLAN.replace("1000", "100"));
    shard.amendPlan(GRAMS_PLAN);
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(newApp.queryLong(INSERT + "grams")).isEqualTo(1000);
    owner.execute("ALTER TABLE t ALTER weight SET DEFAULT 2");
    shard.waitUntil(() -> newApp.queryLong(INSERT + "grams") == 2000);

    // The plan cannot translate this one.
    owner.execute("ALTER TABLE t ALTER weight SET DEFAULT 9e18");
    shard.waitUntil(() -> newApp.queryBoolean(INSERT + "grams IS NULL"));
    owner.execute("ALTER TABLE t ALTER weight SET DEFAULT 3");
    executeAsAdmin("ALTER VIEW t_v2.t ALTER grams SET DEFAULT 1750");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryLong(INSERT + "grams")).isEqualTo(1750);
  }

  @Test
  void defaultThatIsNotConstantIsEvaluatedForEachRow() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE SEQUENCE weights; CREATE TABLE t (id int PRIMARY KEY, weight bigint DEFAULT nextval('weights'),
          token text DEFAULT gen_random_uuid()); INSERT INTO t VALUES (1)
        """,
        GRAMS_PLAN + formatCast("token", "uuid", "text"));
    newApp.execute(INSERT + "id");
    shard.advanceTo(Phase.CONTRACT);
    newApp.execute(INSERT + "id");
    assertThat(newApp.queryTexts("SELECT (count(DISTINCT grams), count(DISTINCT token)) FROM t"))
        .containsExactly("(3,3)");
  }

  @Test
  void defaultOfTheNewTypeDoesNotPassThroughTheOldType() {
    migrateTo(
        Phase.CONTRACT,
        """
        CREATE SEQUENCE numbers; CREATE TABLE t (id int PRIMARY KEY, number int DEFAULT nextval('numbers'),
          weight int DEFAULT nextval('numbers'), created timestamp DEFAULT now());
        INSERT INTO t VALUES (1)
        """,
        HEADER
            + "  - transform: {columns: [weight], into: [{name: grams, type: integer}], sql_up: {grams: 'weight::bigint * 1000'}, sql_down: {weight: grams / 1000}}\n"
            + formatCast("number", "bigint", "int")
            + formatCast("created", "timestamptz", "timestamp")
                .replaceAll("'created::\\w+'", "\"created AT TIME ZONE 'UTC'\""));
    shard.cleanUp();
    owner.execute("SELECT setval('numbers', 2147483647)");
    newApp.execute("SET TimeZone = 'America/Chicago'");

    assertThat(newApp.queryBoolean(INSERT + "created = now()")).isTrue();
    assertThat(newApp.queryLong("SELECT number + grams / 1000 FROM t WHERE id = 2"))
        .isEqualTo(2147483648L + 2147483649L);
  }

  @Test
  void partitionKeepsTheTranslationOfItsOwnDefault() {
    migrateTo(
        Phase.CONTRACT,
        PARTITIONED_TABLE
            + """
            ; CREATE TABLE t_other PARTITION OF t DEFAULT; ALTER TABLE t ALTER weight SET DEFAULT 5;
            ALTER TABLE t_high ALTER weight SET DEFAULT 8; ALTER TABLE t_other ALTER weight DROP DEFAULT
            """,
        GRAMS_PLAN);
    shard.cleanUp();

    newApp.execute(
        """
        INSERT INTO t_low VALUES (2); INSERT INTO t_high VALUES (101); INSERT INTO t VALUES (102);
        INSERT INTO t_other VALUES (201)
        """);

    assertThat(newApp.queryTexts("SELECT grams FROM t WHERE id > 1 ORDER BY id"))
        .containsExactly("5000", "8000", "5000", null);
  }

  @Test
  void splitAndMergeTranslateTheirDefaults() {
    migrateTo(
        Phase.CONTRACT,
        """
        CREATE TABLE t (id int PRIMARY KEY, name text DEFAULT 'Jane Doe', room text DEFAULT 'a', desk text DEFAULT '1');
        INSERT INTO t VALUES (1)
        """,
        HEADER
            + "  - split_column: {column: name, into: [first, last], separator: ' '}\n"
            + "  - merge_columns: {columns: [room, desk], into: seat, separator: '-'}");
    assertThat(newApp.queryTexts(INSERT + "(first, last, seat)")).containsExactly("(Jane,Doe,a-1)");
  }

  @Test
  void oldShapeValueIsNoDefaultOfTheNewShape() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE,
        HEADER
            + "  - add_column: {column: tenant, type: integer, nullable: false, old_shape_value: 1}\n"
            + "  - add_column: {column: state, type: text, old_shape_value: legacy, default: new}");
    String insert = "INSERT INTO t (id, tenant) SELECT max(id) + 1, 2 FROM t";
    oldApp.execute("INSERT INTO t VALUES (2)");
    newApp.execute(insert);
    assertRefused(newApp, INSERT + "id", "not-null");
    assertRefused(newApp, "UPDATE t SET tenant = DEFAULT", "not-null");
    assertRefused(
        shard.connect(Site.A, "admin", "public"),
        "ALTER VIEW t_v2.t ALTER tenant DROP DEFAULT; INSERT INTO t_v2.t VALUES (9)",
        "not-null");

    shard.advanceTo(Phase.CONTRACT);
    newApp.execute(insert);
    assertRefused(newApp, INSERT + "id", "not-null");
    assertThat(newApp.queryTexts("SELECT (tenant, state) FROM t ORDER BY id"))
        .containsExactly("(1,legacy)", "(1,legacy)", "(2,new)", "(2,new)");
  }

  @Test
  void defaultOfAnotherTypeIsRefusedBesideAnOldShapeValue() {
    shard.createTables(WEIGHT_TABLE);
    String addition =
        "  - add_column: {column: due, sql_type: date, old_shape_value: 2020-01-01, default: soon}";
    assertThatThrownBy(() -> shard.inspectPlan(HEADER + addition)).hasMessageContaining("soon");
  }

  private static String formatCast(String column, String newType, String oldType) {
    return "  - transform: {columns: [%1$s], into: [{name: %1$s, sql_type: %2$s}], sql_up: {%1$s: '%1$s::%2$s'}, sql_down: {%1$s: '%1$s::%3$s'}}\n"
        .formatted(column, newType, oldType);
  }
}
