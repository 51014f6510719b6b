package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** After cleanup, a database has the schema that the same change gives it offline. */
final class CleanupDumpIT extends ShapeFixture {
  private static final String LONG_NAME = "a_long_name_".repeat(5);

  private static final String TABLE =
      """
      CREATE TABLE t (
        id serial PRIMARY KEY, weight bigint NOT NULL DEFAULT 1, address text, first text NOT NULL DEFAULT 'a',
        last text DEFAULT 'b', %s int) %%s;
      CREATE INDEX ON t (id DESC); COMMENT ON COLUMN t.id IS 'the key';
      CREATE TABLE events (t_id int PRIMARY KEY REFERENCES t); CREATE VIEW ids AS SELECT id FROM t;
      """
          .formatted(LONG_NAME);

  private static final String PARTITIONS =
      """
      CREATE TABLE t_low PARTITION OF t FOR VALUES FROM (0) TO (100);
      CREATE SCHEMA parts; CREATE TABLE parts.t_high PARTITION OF t DEFAULT PARTITION BY HASH (id);
      CREATE TABLE parts.t_leaf PARTITION OF parts.t_high FOR VALUES WITH (MODULUS 1, REMAINDER 0);
      """;

  private static final String ROWS =
      "INSERT INTO t (address) VALUES ('1 Elm St, Boston, MA 02108');";

  static final String ADDRESS_DDL =
      """
      ALTER TABLE t DROP address, ADD street text, ADD unit text, ADD city text, ADD region text,
        ADD postal_code text, ADD country text, ADD address_unparsed text,
        ADD CONSTRAINT t_address_unparsed_check
        CHECK (address_unparsed IS NULL OR num_nonnulls(street, unit, city, region, postal_code, country) = 0)
      """;

  record Change(String name, String plan, String offlineDdl) {
    @Override
    public String toString() {
      return name;
    }
  }

  private static final List<Change> CHANGES =
      List.of(
          new Change(
              "add_column",
              HEADER
                  + """
                    - add_column: {column: rank, type: integer, nullable: false, default: 3}
                    - add_column: {column: code, sql_type: varchar(8)}
                    - add_column: {column: b%s, type: boolean, nullable: false, default: true}
                  """
                      .formatted(LONG_NAME),
              "ALTER TABLE t ADD rank bigint NOT NULL DEFAULT '3', ADD code varchar(8), ADD b%s boolean NOT NULL DEFAULT true"
                  .formatted(LONG_NAME)),
          new Change(
              "drop_column",
              HEADER
                  + "  - drop_column: {column: weight, default: 1}\n  - drop_column: {column: "
                  + LONG_NAME
                  + "}",
              "ALTER TABLE t DROP weight, DROP " + LONG_NAME),
          new Change(
              "rename_column",
              HEADER
                  + """
                    - rename_column: {from: id, to: key}
                    - rename_column: {from: first, to: last}
                    - rename_column: {from: last, to: first}
                  """,
              """
              ALTER TABLE t RENAME id TO key; ALTER TABLE t RENAME first TO other;
              ALTER TABLE t RENAME last TO first; ALTER TABLE t RENAME other TO last
              """),
          new Change(
              "transform",
              GRAMS_PLAN.replace("integer}", "integer, nullable: false}"),
              "ALTER TABLE t DROP weight, ADD grams bigint NOT NULL DEFAULT 1000"),
          new Change(
              "transform that reuses the name",
              SAME_NAME_PLAN.replace("integer}", "integer, nullable: false}"),
              "ALTER TABLE t DROP weight; ALTER TABLE t ADD weight bigint NOT NULL DEFAULT 1000"),
          new Change(
              "merge_columns",
              HEADER + "  - merge_columns: {columns: [first, last], into: name, separator: ' '}",
              "ALTER TABLE t DROP first, DROP last, ADD name text NOT NULL DEFAULT 'a b'"),
          new Change(
              "split_column at a separator",
              HEADER + "  - split_column: {column: address, into: [street, rest], separator: ', '}",
              "ALTER TABLE t DROP address, ADD street text, ADD rest text"),
          new Change("split_column with refinement", readAddressPlan(), ADDRESS_DDL),
          new Change(
              "split_column with refinement, in the table",
              readAddressPlan() + TABLE_ACCESS,
              ADDRESS_DDL),
          new Change(
              "add_column, in the table",
              HEADER
                  + """
                    - add_column: {column: rank, type: integer, nullable: false, old_shape_value: 3}
                    - add_column: {column: code, sql_type: varchar(8)}
                  """
                  + TABLE_ACCESS,
              "ALTER TABLE t ADD rank bigint NOT NULL, ADD code varchar(8)"),
          new Change(
              "the other operations, in the table",
              GRAMS_PLAN.replace("integer}", "integer, nullable: false}")
                  + """
                    - merge_columns: {columns: [first, last], into: name, separator: ' '}
                    - rename_column: {from: address, to: location}
                    - drop_column: {column: %s}
                  """
                      .formatted(LONG_NAME)
                  + TABLE_ACCESS,
              """
              ALTER TABLE t DROP weight, ADD grams bigint NOT NULL DEFAULT 1000, DROP first, DROP last,
                ADD name text NOT NULL DEFAULT 'a b', DROP %s;
              ALTER TABLE t RENAME address TO location
              """
                  .formatted(LONG_NAME)));

  CleanupDumpIT() throws Exception {}

  static Stream<Arguments> listCases() {
    return CHANGES.stream()
        .flatMap(change -> Stream.of(Arguments.of(change, false), Arguments.of(change, true)));
  }

  /** The partitioned table also passes through a disabled old shape. */
  @ParameterizedTest
  @MethodSource("listCases")
  void schemaEqualsThatOfTheOfflineChange(Change change, boolean partitioned) throws Exception {
    String tables = formatTables(partitioned);
    migrateTo(Phase.SITE_CUTOVER, tables + ROWS, change.plan());
    if (partitioned) {
      shard.takeStep(new Transition.DisableOldShape());
    }
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    assertThat(SchemaDumps.dumpSchema(shard, Site.A))
        .containsExactlyElementsOf(SchemaDumps.dumpOfflineSchema(tables + change.offlineDdl()));
  }

  @Test
  void bothSitesOfAMoveEndWithThatSchemaAndTheSameRows() throws Exception {
    String tables = formatTables(true);
    migrateTo(Phase.SITE_CUTOVER, tables + ROWS, readAddressPlan() + "target_site: b\n");
    var app = shard.connect(Site.B, "app", "t_v2, public");
    var straggler = shard.connect(Site.B, "app", "public");
    String insert = "INSERT INTO t (street, city) VALUES ('2 Oak Ave', 'Salem')";
    straggler.execute("INSERT INTO t (address) VALUES ('3 Ash Rd, Denver, CO 80202')");
    shard.takeStep(new Transition.DisableOldShape());
    app.execute(insert);
    shard.takeStep(new Transition.EnableOldShape());
    straggler.execute("INSERT INTO t (address) VALUES ('4 Fir Rd, Austin, TX 73301')");
    shard.advanceTo(Phase.CONTRACT);
    app.execute(insert + "; UPDATE t SET unit = '1'");
    shard.cleanUp();
    app.execute(insert);
    for (Site site : Site.values()) {
      shard.waitUntil(
          () ->
              shard
                  .queryAsAdmin(site, "SELECT concat(city, unit) FROM t ORDER BY id")
                  .equals(List.of("Boston1", "Denver1", "Salem1", "Austin1", "Salem1", "Salem")));
      assertThat(shard.queryAsAdmin(site, "SELECT to_regnamespace('t_v2')")).containsOnlyNulls();
    }
    shard.applyTransition(new Transition.Detach());
    assertThat(SchemaDumps.dumpSchema(shard, Site.B))
        .containsExactlyElementsOf(SchemaDumps.dumpOfflineSchema(tables + ADDRESS_DDL));
  }

  @Test
  void fieldBesideUnparsedTextIsStillRefused() {
    migrateTo(Phase.CONTRACT, ADDRESS_TABLE, readAddressPlan());
    shard.cleanUp();
    newApp.execute("INSERT INTO t (id, address_unparsed) VALUES (2, 'behind the mill')");
    assertRefused(newApp, "UPDATE t SET unit = '1' WHERE id = 2", "t_address_unparsed_check");
  }

  private static String formatTables(boolean partitioned) {
    return partitioned
        ? TABLE.formatted("PARTITION BY RANGE (id)") + PARTITIONS
        : TABLE.formatted("");
  }
}
