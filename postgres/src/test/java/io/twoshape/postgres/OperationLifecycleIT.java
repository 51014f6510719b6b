package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.plan.Access;
import io.twoshape.postgres.shape.RetiredColumns;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each operation passes start, rollback, start, contract and cleanup, while the versions that each
 * phase allows insert rows and update them.
 */
final class OperationLifecycleIT extends ShapeFixture {
  /** A version's columns, and their values for the number #. */
  record Version(String columns, String values) {
    String formatValues(int number) {
      return values.replace("#", Integer.toString(number));
    }
  }

  /**
   * @param newOfOld what the new version reads after a write of the old one
   * @param objects the DDL of the table's other objects
   * @param offlineDdl gives the same schema as the migration; empty if CleanupDumpIT compares it
   */
  record Change(
      String operation,
      String columns,
      Version old,
      Version next,
      Version newOfOld,
      List<Access> accesses,
      String objects,
      String offlineDdl) {
    Change(String operation, String columns, Version old, Version next, Version newOfOld) {
      this(operation, columns, old, next, newOfOld, List.of(Access.values()), "", "");
    }

    /** Both versions write the same columns and values. */
    Change(String operation, String columns, Version both, Access access, String offlineDdl) {
      this(operation, columns, both, both, both, List.of(access), "", offlineDdl);
    }

    String formatTables() {
      return "CREATE TABLE t (id int PRIMARY KEY, %s, note text); %s;".formatted(columns, objects);
    }

    String getNewTableName() {
      return operation.startsWith("rename_table") ? "u" : "t";
    }

    @Override
    public String toString() {
      return operation.substring(0, operation.indexOf(':'));
    }
  }

  private static final Version NAME = new Version("name", "'a# b#'");
  private static final Version PARTS = new Version("first, last", "'a#', 'b#'");
  private static final Version FIELDS =
      new Version("street, city, address_unparsed", "'# Elm St', 'Boston', NULL::text");

  private static final Version WEIGHT = new Version("weight", "#");
  private static final Version TOKEN = new Version("token", "md5('#')::uuid");
  private static final Version INSTANT =
      new Version("due", "timestamptz '2020-01-01 00:00Z' + interval '# s'");
  private static final String NEW_DEPENDENTS =
      "CREATE OR REPLACE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.copy := NEW.mass; RETURN NEW; END';"
          + " CREATE OR REPLACE VIEW weights AS SELECT mass AS weight FROM t";

  private static final List<Change> CHANGES =
      List.of(
          new Change(
              "add_column: {column: tag, type: integer, nullable: false, old_shape_value: 3}",
              "weight int",
              new Version("weight", "#"),
              new Version("weight, tag", "#, #"),
              new Version("weight, tag", "#, 3")),
          new Change(
              "drop_column: {column: tag, default: 0}",
              "weight int, tag int NOT NULL",
              new Version("weight, tag", "#, #"),
              new Version("weight", "#"),
              new Version("weight", "#")),
          new Change(
              "rename_column: {from: due, to: day}",
              "due date NOT NULL",
              new Version("due", "date '2020-01-01' + #"),
              new Version("day", "date '2020-01-01' + #"),
              new Version("day", "date '2020-01-01' + #")),
          new Change(
              GRAMS_PLAN.substring(GRAMS_PLAN.indexOf("transform")).strip(),
              "weight bigint",
              new Version("weight", "#"),
              new Version("grams", "# * 1000 + 1"),
              new Version("grams", "# * 1000")),
          new Change(
              "merge_columns: {columns: [first, last], into: name, separator: ' '}",
              "first text, last text",
              PARTS,
              NAME,
              NAME),
          new Change(
              "split_column: {column: name, into: [first, last], separator: ' '}",
              "name text",
              NAME,
              PARTS,
              PARTS),
          new Change(
              readAddressPlan().substring(readAddressPlan().indexOf("split_column")).strip(),
              "address text",
              new Version("address", "'# Elm St, Boston, MA 02108'"),
              FIELDS,
              FIELDS),
          new Change(
              "change_type: {column: due, sql_type: timestamptz, time_zone: Asia/Tokyo}",
              "due timestamp NOT NULL DEFAULT now()",
              new Version("due", "timestamp '2020-01-01 09:00' + interval '# s'"),
              INSTANT,
              INSTANT,
              List.of(Access.VIEW),
              "CREATE INDEX by_due ON t (due)",
              "ALTER TABLE t ALTER due TYPE timestamptz"),
          new Change(
              "change_type: {column: code, to: token, sql_type: uuid}",
              "code text UNIQUE",
              new Version("code", "md5('#')::uuid::text"),
              TOKEN,
              TOKEN,
              List.of(Access.TABLE),
              "",
              "ALTER TABLE t ALTER code TYPE uuid USING code::uuid; ALTER TABLE t RENAME code TO token"),
          new Change(
              "set_not_null: {column: weight}",
              "weight int",
              WEIGHT,
              Access.TABLE,
              "ALTER TABLE t ALTER weight SET NOT NULL"),
          new Change(
              "set_not_null: {column: weight, null_value: 0}",
              "weight int DEFAULT 1",
              WEIGHT,
              Access.VIEW,
              "ALTER TABLE t ALTER weight SET NOT NULL"),
          new Change(
              "add_index: {name: by_weight, unique: true, definition: (weight)}",
              "weight int",
              WEIGHT,
              Access.TABLE,
              "CREATE UNIQUE INDEX by_weight ON t (weight)"),
          new Change(
              "add_constraint: {name: positive, definition: CHECK (weight > 0)}",
              "weight int",
              WEIGHT,
              Access.TABLE,
              "ALTER TABLE t ADD CONSTRAINT positive CHECK (weight > 0)"),
          new Change(
              "set_primary_key: {columns: [id, weight]}",
              "weight int",
              WEIGHT,
              Access.TABLE,
              "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, weight)"),
          new Change(
              "rename_table: {to: u}",
              "weight int",
              WEIGHT,
              Access.TABLE,
              "ALTER TABLE t RENAME TO u"),
          new Change(
              """
   replace_dependents: {triggers: [copy], views: [weights], sql: "%s"}
     - rename_column: {from: weight, to: mass}"""
                  .formatted(NEW_DEPENDENTS),
              "weight int, copy int",
              new Version("weight", "#"),
              new Version("mass, copy", "#, #"),
              new Version("mass, copy", "#, #"),
              List.of(Access.TABLE),
              """
   CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.copy := NEW.weight; RETURN NEW; END';
   CREATE TRIGGER copy BEFORE INSERT OR UPDATE OF weight ON t FOR EACH ROW EXECUTE FUNCTION copy();
   CREATE VIEW weights AS SELECT weight FROM t""",
              "ALTER TABLE t RENAME weight TO mass; " + NEW_DEPENDENTS));

  /** By id, the comparison that the new shape of the row must satisfy. */
  private final Map<Integer, String> expectedRows = new ConcurrentSkipListMap<>();

  private final AtomicInteger lastNumber = new AtomicInteger();

  OperationLifecycleIT() throws Exception {}

  static Stream<Arguments> listCases() {
    return CHANGES.stream()
        .flatMap(change -> change.accesses().stream().map(access -> Arguments.of(change, access)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void noWriteFailsOrIsLost(Change change, Access access) throws Exception {
    String plan =
        "%s  - %s\naccess: %s\n"
            .formatted(HEADER, change.operation(), access.name().toLowerCase(Locale.ROOT));
    SqlSession newSession = access == Access.VIEW ? newApp : shard.connect(Site.A, "app", "public");
    shard.createTables(change.formatTables());
    oldApp.execute("SET TimeZone = 'America/Lima'");
    Runnable oldWrite = () -> writeRow(oldApp, "t", change.old(), change.newOfOld());
    Runnable newWrite =
        () -> writeRow(newSession, change.getNewTableName(), change.next(), change.next());

    runUnderWriter(
        oldWrite,
        () -> {
          shard.startMigration(plan);
          shard.advanceTo(Phase.DUAL_SHAPE);
          runUnderWriter(newWrite, () -> shard.advanceTo(Phase.READ_FLIP));
          shard.rollBackTo(Phase.BASELINE);
          shard.startMigration(plan);
          if (!change.offlineDdl().isEmpty()) {
            shard.amendPlan(plan);
          }
          shard.advanceTo(Phase.DUAL_SHAPE);
          runUnderWriter(newWrite, () -> shard.advanceTo(Phase.SITE_CUTOVER));
        });
    runUnderWriter(
        newWrite,
        () -> {
          if (RetiredColumns.findDisableBlocker(shard.getEpoch().tables().getFirst()).isEmpty()) {
            shard.takeStep(new Transition.DisableOldShape());
          }
          shard.advanceTo(Phase.CONTRACT);
          shard.cleanUp();
        });

    String rows = String.join(" UNION ALL ", expectedRows.values());
    String stored =
        "SELECT id, %s FROM public.%s WHERE note = 'seen'"
            .formatted(change.next().columns(), change.getNewTableName());
    assertThat(
            newSession.queryTexts("SELECT id FROM (%s EXCEPT (%s)) AS t".formatted(stored, rows)))
        .isEmpty();
    assertThat(newSession.queryLong("SELECT count(*) FROM (" + stored + ") AS t"))
        .isEqualTo(expectedRows.size());
    if (!change.offlineDdl().isEmpty()) {
      assertThat(SchemaDumps.dumpSchema(shard, Site.A))
          .containsExactlyElementsOf(
              SchemaDumps.dumpOfflineSchema(change.formatTables() + change.offlineDdl()));
    }
  }

  private void writeRow(SqlSession session, String table, Version written, Version expected) {
    int id = lastNumber.addAndGet(2);
    session.execute(
        "INSERT INTO %s (id, %s) VALUES (%s, %s)"
            .formatted(table, written.columns(), id, written.formatValues(id)));
    int number = id % 4 == 0 ? id : id + 1;
    session.execute(
        "UPDATE %s SET (%s) = ROW(%s) WHERE id = %s"
            .formatted(table, written.columns(), written.formatValues(number), id));
    session.execute("UPDATE %s SET note = 'seen' WHERE id = %s".formatted(table, id));
    expectedRows.put(id, "SELECT %s, %s".formatted(id, expected.formatValues(number)));
    session.execute("SELECT pg_sleep(0.05)");
  }
}
