package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.row.RowProblem;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The operations that only PostgreSQL has. {@link OperationLifecycleIT} runs each under writers.
 */
final class SqlOperationsIT extends ShapeFixture {
  private static final String UNUSUAL_SETTINGS =
      """
      SET LOCAL TimeZone = 'Pacific/Chatham'; SET LOCAL DateStyle = ISO, DMY; SET LOCAL IntervalStyle = iso_8601;
      SET LOCAL extra_float_digits = -9; SET LOCAL bytea_output = escape; SET LOCAL timezone_abbreviations = 'India';
      """;

  private static final String TRIGGERS =
      """
      CREATE TABLE t (id int PRIMARY KEY, weight int NOT NULL, doubled bigint, note text);
      CREATE TABLE log (weight bigint);
      CREATE FUNCTION adjust() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN NEW.weight := abs(coalesce(NEW.weight, 1)); NEW.doubled := 2 * NEW.weight; RETURN NEW; END';
      CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO public.log VALUES (NEW.weight); RETURN NULL; END';
      CREATE TRIGGER adjust BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION adjust();
      CREATE TRIGGER log AFTER UPDATE OF weight, note ON t FOR EACH ROW EXECUTE FUNCTION log();
      COMMENT ON TRIGGER log ON t IS 'audit';
      """;

  private static final String WIDENING = "change_type: {column: weight, sql_type: bigint}";

  /** {@code options} follow the type in the plan. The values are the types' texts in UTC. */
  private record Conversion(String from, String to, String options, String old, String next) {}

  private static final List<Conversion> CONVERSIONS =
      List.of(
          new Conversion("int", "bigint", "", "5", "5"),
          new Conversion("int", "numeric(8,2)", "", "5", "5.00"),
          new Conversion("int", "boolean", "", "1", "true"),
          new Conversion("smallint", "boolean", "", "1", "true"),
          new Conversion("boolean[]", "bigint[]", "", "{t}", "{1}"),
          new Conversion("int", "jsonb", "", "7", "7"),
          new Conversion("varchar(5)", "text", "", "abc", "abc"),
          new Conversion("text", "jsonb", "", "{\"a\": 1}", "{\"a\": 1}"),
          new Conversion("json", "jsonb", "", "[1, 2]", "[1, 2]"),
          new Conversion("text", "date", "", "2020-03-04", "2020-03-04"),
          new Conversion("text", "public.mood", "", "sad", "sad"),
          new Conversion("mood", "public.feeling", "", "sad", "sad"),
          new Conversion("text[]", "public.mood[]", "", "{sad}", "{sad}"),
          new Conversion("float8", "text", "", "0.123456789012", "0.123456789012"),
          new Conversion("bytea", "text", "", "\\x41", "\\x41"),
          new Conversion(
              "float8", "text", ", sql_up: '#::text'", "0.123456789012", "0.123456789012"),
          new Conversion("text", "bytea", ", sql_down: 'concat(#::text)'", "\\x41", "\\x41"),
          new Conversion("point", "text", ", sql_up: #", "(0.123456789,1)", "(0.123456789,1)"),
          new Conversion("interval", "text", "", "1 day", "1 day"),
          new Conversion("date", "timestamp", "", "2020-03-04", "2020-03-04 00:00:00"),
          new Conversion(
              "date",
              "timestamptz",
              ", time_zone: Asia/Tokyo",
              "2020-03-04",
              "2020-03-03 15:00:00+00"),
          new Conversion(
              "timestamptz",
              "timestamp",
              ", time_zone: Asia/Tokyo",
              "2020-03-04 00:00:00+00",
              "2020-03-04 09:00:00"),
          new Conversion(
              "timestamptz",
              "text",
              ", time_zone: UTC",
              "2020-03-04 00:00:00+00",
              "2020-03-04 00:00:00+00"),
          new Conversion("int", "text", ", sql_up: chr(#), sql_down: ascii(#)", "65", "A"));

  SqlOperationsIT() throws Exception {}

  @Test
  void conversionsGiveTheSameValuesInEverySession() {
    StringBuilder table =
        new StringBuilder(
            "CREATE TYPE mood AS ENUM ('sad'); CREATE TYPE feeling AS ENUM ('glad', 'sad'); CREATE TABLE t (id int PRIMARY KEY");
    StringBuilder plan = new StringBuilder(HEADER);
    for (Conversion each : CONVERSIONS) {
      String name = "c" + CONVERSIONS.indexOf(each);
      table.append(", %s %s".formatted(name, each.from()));
      plan.append(
          "  - change_type: {column: %s, sql_type: '%s'%s}\n"
              .formatted(name, each.to(), each.options().replace("#", name)));
    }
    String insert = "INSERT INTO t VALUES (%s, %s)";
    String oldValues = Sql.formatList(CONVERSIONS, each -> Sql.quoteText(each.old()));
    String newValues = Sql.formatList(CONVERSIONS, each -> Sql.quoteText(each.next()));
    migrateTo(Phase.DUAL_SHAPE, table + "); " + insert.formatted(1, oldValues), plan.toString());
    oldApp.execute(UNUSUAL_SETTINGS + insert.formatted(2, oldValues));
    newApp.execute(UNUSUAL_SETTINGS + insert.formatted(3, newValues));
    for (Conversion each : CONVERSIONS) {
      String query = "SELECT c%s::text FROM t".formatted(CONVERSIONS.indexOf(each));
      assertThat(oldApp.queryTexts(query)).as("%s", each).hasSize(3).containsOnly(each.old());
      assertThat(newApp.queryTexts(query)).as("%s", each).hasSize(3).containsOnly(each.next());
    }
    assertThat(shard.verifyRows().mismatch()).isEmpty();
    assertThat(listProblemKeys(RowProblem.LOSSY)).isEmpty();
  }

  @Test
  void defaultsThatATriggerFillsAreTheSameInEverySession() {
    String plan =
        formatPlan(
                "change_type: {column: due, to: due_at, sql_type: timestamptz, time_zone: UTC}",
                "drop_column: {column: seen, default: '2020-03-04'}")
            + "new_columns: [{name: due_at, sql_default: \"'2020-03-04'\"}]\n"
            + TABLE_ACCESS;
    migrateTo(
        Phase.DUAL_SHAPE,
        "CREATE TABLE t (id int PRIMARY KEY, due timestamp NOT NULL, seen timestamptz NOT NULL)",
        plan);
    newApp.execute(UNUSUAL_SETTINGS + "INSERT INTO t (id) VALUES (1)");
    assertThat(oldApp.queryTexts("SELECT unnest(ARRAY[due_at, seen])::text FROM t"))
        .hasSize(2)
        .containsOnly("2020-03-04 00:00:00+00");
  }

  @Test
  void rejectedAndLostValuesAreListed() {
    shard.createTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, code text, price numeric, due timestamp, rank int, note text);
        INSERT INTO t VALUES (1, 'abc', 1, '2020-01-01', 1, ''), (2, 'abcd', 1, NULL, 1, ''), (3, '', 1.5, NULL, 1, ''),
          (4, '', 1, '2020-03-29 02:30', 1, ''), (5, '', 1, NULL, NULL, ''), (6, '', 1, NULL, 1, NULL)
        """);
    shard.startMigration(
        formatPlan(
            "change_type: {column: code, sql_type: varchar(3)}",
            "change_type: {column: price, sql_type: integer}",
            "change_type: {column: due, sql_type: timestamptz, time_zone: Europe/Berlin}",
            "set_not_null: {column: rank, null_value: 0}",
            "set_not_null: {column: note}"));
    shard.waitUntil(() -> listProblemKeys(RowProblem.FAILED).toString().contains("2"));
    oldApp.execute("UPDATE t SET code = 'ab' WHERE id = 2");
    assertThat(shard.awaitBlockers(text -> text.contains("cannot build")))
        .contains("note_is_not_null");
    assertThat(listProblemKeys(RowProblem.FAILED)).singleElement().asString().contains("6");
    oldApp.execute("UPDATE t SET note = '' WHERE id = 6");
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertRefused(oldApp, "UPDATE t SET note = NULL", "note_is_not_null");
    assertThat(listProblemKeys(RowProblem.LOSSY).toString().replaceAll("\\D", "")).isEqualTo("345");
    assertThat(shard.fenceLoss()).isEqualTo(3);
  }

  @Test
  void conversionThatWouldReadTheClockIsRefused() {
    shard.createTables("CREATE TABLE t (id int PRIMARY KEY, due text, opens time)");
    String change = "change_type: {column: due, sql_type: %s}";
    assertPlanRefused(
        "change_type: {column: opens, sql_type: timetz, time_zone: Europe/Berlin}",
        "depends on the current date");
    assertPlanRefused(
        "change_type: {column: opens, sql_type: time, sql_up: \"coalesce(opens, 'now')\"}",
        "depends on the time");
    assertThat(
            describePlanBlockers(
                formatPlan(change.formatted("text, sql_up: \"coalesce(due, 'now')\""))))
        .isEmpty();
    shard.startMigration(formatPlan(change.formatted("timestamp")));
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertRefused(oldApp, "INSERT INTO t VALUES (1, 'Today 12:00')", "the clock");
    oldApp.execute("INSERT INTO t VALUES (1, 'infinity'), (2, NULL)");
  }

  @Test
  void sqlThatFillsANewTableIsRefused() {
    shard.createTables(WEIGHT_TABLE + "; CREATE VIEW notes AS SELECT note FROM t");
    assertPlanRefused(
        "replace_dependents: {views: [notes], sql: CREATE TABLE ids AS SELECT id FROM t}",
        "writes table");
  }

  @Test
  void triggerThatRejectsAChangeKeepsTheValueThatTheOldTypeRounds() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + """
            ; CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.weight := OLD.weight; RETURN NEW; END';
            CREATE TRIGGER keep BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION keep()
            """,
        formatPlan(
            "change_type: {column: weight, to: mass, sql_type: numeric}",
            "replace_dependents: {triggers: [keep], sql: DROP TRIGGER keep ON t}"));
    newApp.execute("INSERT INTO t (id, mass) VALUES (2, 1.25); UPDATE t SET mass = 9");
    assertThat(newApp.queryTexts("SELECT mass FROM t ORDER BY id")).containsExactly("5", "1.25");
    assertThat(shard.verifyRows().mismatch()).isEmpty();
  }

  @Test
  void newTableNameHasTheDefaultsOfTheTable() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE DOMAIN rank AS int DEFAULT 1;
        CREATE TABLE t (id serial PRIMARY KEY, state text DEFAULT 'new', rank rank DEFAULT 2, note text)
        """,
        formatPlan(
            "rename_table: {to: u}", "add_column: {column: size, type: integer, default: 3}"));
    String reset =
        "UPDATE u SET state = DEFAULT, size = DEFAULT, note = DEFAULT RETURNING concat(state, rank, size, note)";
    newApp.execute("INSERT INTO u (state, size) VALUES ('paid', 9)");
    assertThat(newApp.queryTexts(reset)).containsExactly("new23");
    owner.execute("ALTER TABLE t ALTER state SET DEFAULT 'open', ALTER note SET DEFAULT '!'");
    shard.waitUntil(() -> newApp.queryTexts(reset).equals(List.of("open23!")));
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts(reset)).containsExactly("open23!");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contractThatWouldFailWaitsAtItsGate(boolean isSecondAttempt) {
    String plan =
        formatPlan(
            WIDENING,
            "replace_dependents: {views: [weights], sql: 'DROP VIEW weights; CREATE VIEW weights AS SELECT weight, note FROM t'}");
    migrateTo(Phase.EXPAND, WEIGHT_TABLE + "; CREATE VIEW weights AS SELECT weight FROM t", plan);
    if (isSecondAttempt) {
      shard.rollBackTo(Phase.BASELINE);
      shard.startMigration(plan + "  - drop_column: {column: note}\n");
    } else {
      owner.execute("CREATE VIEW report AS TABLE weights");
    }
    shard.advanceTo(Phase.SITE_CUTOVER);
    String cause = isSecondAttempt ? "\"note\" does not exist" : "cannot drop view weights";
    shard.waitUntil(() -> shard.requestGates(new Transition.Advance(false)).contains(cause));
    oldApp.execute("UPDATE t SET weight = 6");
    if (isSecondAttempt) {
      shard.rollBackTo(Phase.BASELINE);
    } else {
      owner.execute("DROP VIEW report");
      shard.advanceTo(Phase.CONTRACT);
    }
    assertThat(owner.queryLong("SELECT weight FROM weights")).isEqualTo(6);
  }

  @Test
  void trialIsRepeatedWhenAnObjectIsRenamedWhileContractWaits() {
    migrateTo(
        Phase.SITE_CUTOVER,
        WEIGHT_TABLE
            + """
            ; CREATE VIEW notes AS SELECT note FROM t; CREATE TYPE tier AS ENUM ('gold'); CREATE SCHEMA sales;
            CREATE TABLE sales.customers (name text CONSTRAINT named CHECK (name > ''))
            """,
        formatPlan(
            "replace_dependents: {views: [notes], sql: \"SELECT name, 'gold'::tier FROM sales.customers;"
                + " COMMENT ON CONSTRAINT named ON sales.customers IS NULL\"}"));
    Transition contract = new Transition.Advance(false);
    shard.holdGates(contract);
    Map.of(
            "name", "ALTER TABLE sales.customers RENAME %s TO %s",
            "named", "ALTER TABLE sales.customers RENAME CONSTRAINT %s TO %s",
            "gold", "ALTER TYPE tier RENAME VALUE '%s' TO '%s'",
            "tier", "ALTER TYPE %s RENAME TO %s",
            "sales", "ALTER SCHEMA %s RENAME TO %s")
        .forEach(
            (name, format) -> {
              owner.execute(format.formatted(name, "renamed"));
              shard.waitUntil(() -> shard.requestGates(contract).contains("contract has failed"));
              owner.execute(format.formatted("renamed", name));
              shard.awaitGates(contract);
            });
  }

  @Test
  void contractThatOutlastsItsTrialIsNotHeld() {
    migrateTo(
        Phase.SITE_CUTOVER,
        WEIGHT_TABLE + "; CREATE VIEW notes AS SELECT note FROM t",
        formatPlan(
            "replace_dependents: {views: [notes], sql: SELECT pg_sleep(2.1) FROM t WHERE id = 2}"));
    oldApp.execute("INSERT INTO t VALUES (2)");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(shard.getEpoch().phase()).isEqualTo(Phase.CONTRACT);
  }

  @Test
  void rowThatIsCommittedDuringTheBuildOfItsCheckStaysWritable() {
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, formatPlan("set_not_null: {column: note}"));
    oldApp.execute("BEGIN; INSERT INTO t (id) VALUES (2)");
    owner.execute("UPDATE t SET note = ''");
    shard.waitUntil(() -> shard.describeBlockers().contains("note_is_not_null: lock timeout"));
    oldApp.execute("COMMIT");
    shard.waitUntil(() -> shard.describeBlockers().contains("violate"));
    oldApp.execute("UPDATE t SET weight = 1");
    oldApp.execute("UPDATE t SET note = ''");
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertRefused(oldApp, "UPDATE t SET note = NULL", "note_is_not_null");
  }

  @Test
  @ExpectedFailure("the error of the list of failed rows")
  void rowOnWhichACheckRaisesAnErrorIsListed() {
    migrateTo(
        Phase.EXPAND,
        WEIGHT_TABLE,
        formatPlan("add_constraint: {name: ratio, definition: CHECK (1 / (weight - 5) > 0)}"));
    shard.waitUntil(() -> shard.describeBlockers().contains("ratio: division by zero"));
    assertThat(catchThrowable(() -> assertThat(listProblemKeys(RowProblem.FAILED)).hasSize(1)))
        .as("the error of the list of failed rows")
        .isNull();
  }

  @Test
  void renameIsRefusedIfARoleCouldNotReadTheView() {
    shard.createTables(WEIGHT_TABLE);
    owner.execute("GRANT SELECT (id) ON t TO PUBLIC");
    assertThat(describePlanBlockers(formatPlan("rename_table: {to: u}")))
        .contains("partial-select-privilege");
  }

  @Test
  void planThatCannotWorkIsRefusedWithItsCause() {
    shard.createTables(
        TRIGGERS
            + """
            CREATE VIEW notes AS SELECT note FROM t; ALTER TABLE t ADD due timestamp;
            CREATE TABLE parts (id int REFERENCES t)
            """);
    String notes =
        "change_type: {column: note, sql_type: varchar(9)}\n  - replace_dependents: {triggers: [log], ";
    Map.of(
            "change_type: {column: due, sql_type: timestamptz}",
            "needs a 'time_zone'",
            "change_type: {column: due, sql_type: timestamptz, time_zone: Mars/Base}",
            "Mars/Base",
            "set_not_null: {column: due, null_value: now}",
            "must be a constant",
            "set_not_null: {column: missing}",
            "does not exist",
            "rename_table: {to: log}",
            "is taken",
            notes + "views: [notes, other]}",
            "has other, which does not exist",
            notes + "views: [notes]}",
            "still uses column note",
            notes + "views: [notes], sql: DROP VIEW notes; CREATE VIEW notes AS TABLE t}",
            "instead of *",
            notes + "views: [notes], sql: DROP VIEW notes; DELETE FROM log}",
            "writes table",
            "rename_column: {from: weight, to: mass}\n  - replace_dependents: {triggers: [adjust, log]}",
            "still uses column weight")
        .forEach(this::assertPlanRefused);
    assertThat(describePlanBlockers(formatPlan("set_primary_key: {columns: [weight]}")))
        .contains("key-dependent");
    assertThat(describePlanBlockers(formatPlan(WIDENING, "replace_dependents: {triggers: [log]}")))
        .contains("trigger adjust")
        .doesNotContain("trigger log");
    assertThat(owner.queryTexts("TABLE notes")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"weight", "mass"})
  void namedTriggersServeBothVersions(String name) throws Exception {
    boolean isRenamed = name.equals("mass");
    String functions =
        TRIGGERS
            .substring(TRIGGERS.indexOf("CREATE FUNCTION"), TRIGGERS.indexOf("CREATE TRIGGER"))
            .replace("CREATE", "CREATE OR REPLACE")
            .replace("NEW.weight", "NEW." + name)
            .replaceAll("\\s+", " ");
    String tables = TRIGGERS.replaceAll("\\s+", " ");
    String plan =
        formatPlan(
                WIDENING.replace("}", ", to: " + name + "}"),
                "replace_dependents: {triggers: [adjust, log], sql: \"%s\"}"
                    .formatted(isRenamed ? functions : ""))
            + (isRenamed ? TABLE_ACCESS : "");
    migrateTo(Phase.DUAL_SHAPE, tables, plan);
    shard.rollBackTo(Phase.BASELINE);
    shard.awaitGates(new Transition.Discard(null));
    discardShape();
    assertThat(
            owner.queryTexts("SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'log'"))
        .singleElement()
        .asString()
        .contains("UPDATE OF weight, note ON");
    shard.startMigration(plan);
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(shard.describeBlockers(new Transition.DisableOldShape())).contains("until contract");

    String returning = " RETURNING concat_ws(' ', %s, doubled)".formatted(name);
    assertThat(oldApp.queryTexts("INSERT INTO t (id, weight) VALUES (1, -2) RETURNING doubled"))
        .containsExactly("4");
    int lastId = 1;
    for (Runnable step :
        List.<Runnable>of(
            () -> {},
            this::installContractFence,
            () -> shard.advanceTo(Phase.CONTRACT),
            shard::cleanUp)) {
      step.run();
      String insert = "INSERT INTO t (id, %s) VALUES (%s, %s)" + returning;
      assertThat(newApp.queryTexts(insert.formatted(name, ++lastId, 3))).containsExactly("3 6");
      assertThat(newApp.queryTexts(insert.formatted(name, ++lastId, -4))).containsExactly("4 8");
      assertThat(newApp.queryTexts(insert.formatted(name, ++lastId, "NULL")))
          .containsExactly("1 2");
      assertThat(
              newApp.queryTexts(
                  "UPDATE t SET %s = -7 WHERE id = %s".formatted(name, lastId) + returning))
          .containsExactly("7 14");
    }
    assertThat(owner.queryTexts("TABLE log")).containsExactly("7", "7", "7", "7");
    // PostgreSQL refuses to change the type of a column that a trigger lists.
    assertThat(SchemaDumps.dumpSchema(shard, Site.A))
        .containsExactlyElementsOf(
            SchemaDumps.dumpOfflineSchema(
                tables
                        .replace("weight int", "weight bigint")
                        .replace("weight bigint NOT", name + " bigint NOT")
                        .replace("OF weight", "OF " + name)
                    + functions));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothSitesOfAMoveEndWithTheOfflineSchemaAndTheSameRows(boolean renamesTable)
      throws Exception {
    String tables =
        """
        CREATE TABLE t (id %s PRIMARY KEY, code text, weight int DEFAULT 1, note text,
          size int GENERATED ALWAYS AS (length(note)) STORED);
        CREATE VIEW weights AS SELECT weight FROM t;
        """
            .formatted(renamesTable ? "int GENERATED ALWAYS AS IDENTITY" : "serial");
    String table = renamesTable ? "u" : "t";
    String column = renamesTable ? "mass" : "weight";
    String view =
        "CREATE VIEW weights AS SELECT %s FROM %s; GRANT ALL ON weights TO app"
            .formatted(column, table);
    String plan =
        formatPlan(
                "drop_column: {column: id, keep_default: true}",
                "drop_column: {column: size}",
                "set_primary_key: {columns: [code]}",
                "change_type: {column: weight, to: %s, sql_type: 'numeric(9,1)', nullable: false}"
                    .formatted(column),
                "add_index: {name: by_weight, definition: (%s)}".formatted(column),
                "add_constraint: {name: positive, definition: CHECK (%s > 0)}".formatted(column),
                "replace_dependents: {views: [weights], sql: 'DROP VIEW weights; %s'}"
                    .formatted(view),
                renamesTable ? "rename_table: {to: u}" : "set_not_null: {column: code}")
            + "  - add_column: {column: due, sql_type: timestamptz}\n"
            + "new_columns: [{name: due, sql_default: \"'2020-01-01'\"}]\ntarget_site: b\n";
    for (Site site : Site.values()) {
      try (SqlSession admin = shard.connect(site, "admin", "public")) {
        admin.execute(
            "ALTER DATABASE %s SET TimeZone = 'Asia/Tokyo'"
                .formatted(shard.shard.getUrl(site).database()));
      }
    }
    migrateTo(Phase.DUAL_SHAPE, tables + "INSERT INTO t (code) VALUES ('a')", plan);
    String insert = "INSERT INTO %s (code, %s) VALUES (?, 2.5)".formatted(table, column);
    newApp.execute(insert, "b");
    shard.advanceTo(Phase.SITE_CUTOVER);
    SqlSession app = shard.connect(Site.B, "app", "t_v2, public");
    shard.connect(Site.B, "app", "public").execute("INSERT INTO t (code, weight) VALUES ('c', 3)");
    app.execute(insert, "d");
    shard.advanceTo(Phase.CONTRACT);
    app.execute(insert, "e");
    app.execute("UPDATE %s SET %s = 4 WHERE code = 'a'".formatted(table, column));
    shard.cleanUp();
    app.execute("DELETE FROM " + table + " WHERE code = 'd'");
    String query = "SELECT code || %s FROM %s ORDER BY 1".formatted(column, table);
    for (Site site : Site.values()) {
      shard.waitUntil(
          () ->
              shard
                  .queryAsAdmin(site, query.replace(" FROM " + table, " FROM public." + table))
                  .equals(List.of("a4.0", "b2.5", "c3.0", "e2.5")));
      assertThat(shard.queryAsAdmin(site, "SELECT pg_get_expr(adbin, 0) FROM pg_attrdef"))
          .anyMatch(text -> text.startsWith("'2020-01-01 00:00:00+00'"))
          .noneMatch(text -> text.contains("2019"));
    }

    shard.applyTransition(new Transition.Detach());
    var _ =
        shard.queryAsAdmin(
            Site.B,
            "ALTER DATABASE %s RESET TimeZone; SELECT 1"
                .formatted(shard.shard.getUrl(Site.B).database()));
    assertThat(SchemaDumps.dumpSchema(shard, Site.B))
        .containsExactlyElementsOf(
            SchemaDumps.dumpOfflineSchema(
                """
                CREATE TABLE t (code text PRIMARY KEY, %1$s numeric(9,1) DEFAULT 1, note text,
                  due timestamptz DEFAULT '2020-01-01 00:00Z');
                CREATE INDEX by_weight ON t (%1$s); ALTER TABLE t ADD CONSTRAINT positive CHECK (%1$s > 0);
                %2$s ALTER TABLE %4$s ALTER %1$s SET NOT NULL; %3$s
                """
                    .formatted(
                        column, renamesTable ? "ALTER TABLE t RENAME TO u;" : "", view, table)));
  }

  @Test
  void partitionedTableEndsWithTheOfflineSchema() throws Exception {
    String tables =
        PARTITIONED_TABLE
            + """
            ; CREATE FUNCTION clamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.weight := least(NEW.weight, 9); RETURN NEW; END';
            CREATE TRIGGER clamp BEFORE INSERT OR UPDATE OF weight ON t FOR EACH ROW EXECUTE FUNCTION clamp();
            """;
    String function =
        "CREATE OR REPLACE FUNCTION clamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.mass := least(NEW.mass, 9); RETURN NEW; END'";
    String plan =
        formatPlan(
            "change_type: {column: weight, to: mass, sql_type: numeric}",
            "set_not_null: {column: address}",
            "add_constraint: {name: positive, definition: CHECK (mass > 0)}",
            "replace_dependents: {triggers: [clamp], sql: \"%s\"}".formatted(function));
    migrateTo(Phase.DUAL_SHAPE, tables, plan);
    newApp.execute("INSERT INTO t (id, mass, address) VALUES (2, 2.5, '')");
    newApp.execute("UPDATE t SET mass = 12.5 WHERE id = 1; UPDATE t SET id = id + 100");
    assertThat(oldApp.queryTexts("SELECT weight FROM t ORDER BY id")).containsExactly("9", "3");
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    assertThat(newApp.queryTexts("SELECT mass FROM t ORDER BY id")).containsExactly("9", "2.5");
    assertThat(SchemaDumps.dumpSchema(shard, Site.A))
        .containsExactlyElementsOf(
            SchemaDumps.dumpOfflineSchema(
                tables.replace("bigint", "numeric").replace("weight", "mass")
                    + "ALTER TABLE t ALTER address SET NOT NULL, ADD CONSTRAINT positive CHECK (mass > 0)"));
  }

  @Test
  void newTableNameExistsFromTheStartUntilDiscardAndTheOldOneUntilContract() {
    String plan = formatPlan("rename_table: {to: u}");
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, plan);
    owner.execute("CREATE VIEW report AS SELECT id FROM u");
    shard.rollBackTo(Phase.BASELINE);
    assertThatThrownBy(() -> shard.inspectPlan(plan.replace("to: u", "to: w")))
        .hasMessageContaining("migrate discard");
    shard.waitUntil(() -> shard.describeBlockers(new Transition.Discard(null)).contains("report"));
    owner.execute("DROP VIEW report");
    discardShape();
    assertRefused(oldApp, "TABLE u", "does not exist");

    shard.startMigration(plan);
    shard.advanceTo(Phase.SITE_CUTOVER);
    newApp.execute("PREPARE add_weight AS UPDATE u SET weight = weight + 1; EXECUTE add_weight");
    owner.execute(
        "CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t'");
    shard.waitUntil(() -> shard.describeBlockers().contains("the old name"));
    owner.execute("DROP FUNCTION count_rows");
    shard.advanceTo(Phase.CONTRACT);
    assertRefused(oldApp, "TABLE t", "does not exist");
    newApp.execute("EXECUTE add_weight");
    shard.cleanUp();
    shard.startMigration(GRAMS_PLAN.replace("table: t", "table: u") + TABLE_ACCESS);
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(newApp.queryLong("SELECT grams FROM u")).isEqualTo(7000);
  }

  /** The driver does this while a committed contract waits for the table's lock. */
  private void installContractFence() {
    try (SqlSession driver =
        new SqlSession(shard.shard.getUrl(Site.A), "twoshape test", Duration.ofMinutes(1))) {
      ShapeLayout layout = ShapeLayout.read(driver, shard.getEpoch().tables().getFirst());
      driver.execute(
          "SELECT twoshape.run_script(?)",
          ShapeScripts.planLossFence(List.of(layout), ShapeScripts.SOURCE_FENCE_ID));
    }
  }

  private void assertPlanRefused(String operation, String expectedCause) {
    assertThatThrownBy(() -> shard.inspectPlan(formatPlan(operation)), "%s", operation)
        .hasMessageContaining(expectedCause);
  }

  private static String formatPlan(String... operations) {
    return HEADER + "  - " + String.join("\n  - ", operations) + "\n";
  }
}
