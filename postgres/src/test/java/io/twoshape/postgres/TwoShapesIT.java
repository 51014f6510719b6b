package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.shape.UpdateGuards;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class TwoShapesIT {
  private static final String HEADER =
      "name: change\ntable: items\nfrom: v1\nto: v2\noperations:\n";
  private static final String CODE_PLAN =
      HEADER
          + "- transform: {columns: [code], into: [{name: code, type: integer, nullable: false}], up: {code: int(code)}, down: {code: string(code)}}";
  private static final String CODE_TABLE =
      "CREATE TABLE items (id serial PRIMARY KEY, code text NOT NULL, note text); INSERT INTO items (code) SELECT generate_series(1, 3000)";

  @AutoClose private final DrivenShard shard = new DrivenShard();
  private final SqlSession oldApp = shard.connect(Site.A, "app", "public");
  private final SqlSession newApp = shard.connect(Site.A, "app", "items_v2, public");

  TwoShapesIT() throws Exception {}

  @Test
  void allSixOperationsServeBothShapesAndThenOnlyTheNewOne() {
    shard.createTables(
        """
        CREATE TABLE items (tenant uuid DEFAULT '00000000-0000-0000-0000-000000000001', "Id ""?$$%" int, path varchar(40) DEFAULT 'x/y', first text NOT NULL, last text NOT NULL,
          "end" text, legacy int NOT NULL, price numeric(8, 2), tags jsonb[], PRIMARY KEY (tenant, "Id ""?$$%")) PARTITION BY HASH ("Id ""?$$%");
        CREATE TABLE items_0 PARTITION OF items FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE items_1 PARTITION OF items FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        CREATE INDEX ON items ("end");
        INSERT INTO items SELECT gen_random_uuid(), n, 'a/b/c', 'Ada', 'King', 'e', 5, 1.25 FROM generate_series(10, 2000) AS n
        """);
    shard.startMigration(
        HEADER
            + """
        - split_column: {column: path, into: [head, tail], separator: /}
        - merge_columns: {columns: [first, last], into: name, separator: " "}
        - rename_column: {from: end, to: ending}
        - add_column: {column: due, sql_type: date, nullable: false, default: 2030-01-02}
        - drop_column: {column: legacy, default: 7}
        - transform:
            columns: [price]
            into: [{name: price, sql_type: bigint}]
            sql_up: {price: price * 100}
            sql_down: {price: price / 100.0}
        """);
    assertThat(newApp.queryTexts("SELECT DISTINCT (head, name, price) FROM items"))
        .containsExactly("(a,\"Ada King\",125)");
    assertThatThrownBy(() -> newApp.execute("DELETE FROM items"))
        .hasMessageContaining("cannot delete from view");
    shard.advanceTo(Phase.DUAL_SHAPE);

    String readOld =
        "SELECT DISTINCT (path, first, last, \"end\", legacy, price) FROM items WHERE \"end\" = ?";
    String readNew =
        "SELECT DISTINCT (head, tail, name, ending, due, price) FROM items WHERE ending = ?";
    assertThat(newApp.queryTexts(readNew, "e"))
        .containsExactly("(a,b/c,\"Ada King\",e,2030-01-02,125)");
    newApp.execute(
        "INSERT INTO items (\"Id \"\"?$$%\", name, ending, price) VALUES (1, 'Cher', 'new', 1999)");
    assertThat(oldApp.queryTexts(readOld, "new")).containsExactly("(x/y,Cher,\"\",new,7,19.99)");
    oldApp.execute(
        "INSERT INTO items (\"Id \"\"?$$%\", first, last, \"end\", legacy) VALUES (2, 'Bo', 'Li', 'old', 1)");
    assertThat(newApp.queryTexts(readNew, "old"))
        .containsExactly("(x,y,\"Bo Li\",old,2030-01-02,)");
    newApp.execute(
        "INSERT INTO items (\"Id \"\"?$$%\", name, price) VALUES (1, 'A B', 1) ON CONFLICT (tenant, \"Id \"\"?$$%\") DO UPDATE SET price = items.price + excluded.price");
    oldApp.execute("UPDATE items SET price = price + 1 WHERE \"end\" = 'new'");
    assertThat(newApp.queryTexts(readNew, "new")).containsExactly("(x,y,Cher,new,2030-01-02,2100)");
    assertThatThrownBy(() -> newApp.execute("UPDATE items SET name = NULL"))
        .hasMessageContaining("name must not be null");
    newApp.execute("PREPARE everything AS SELECT * FROM items LIMIT 1");

    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts("EXECUTE everything")).hasSize(1);
    assertThat(newApp.queryTexts(readNew, "new")).containsExactly("(x,y,Cher,new,2030-01-02,2100)");
    assertThatThrownBy(() -> newApp.execute("UPDATE items SET name = NULL"))
        .hasMessageContaining("not-null");
    assertThatThrownBy(
            () -> shard.connect(Site.A, "owner", "public").execute("UPDATE items SET price = 1"))
        .hasMessageContaining("the old shape of this table is closed");
    shard.cleanUp();
    assertThat(newApp.queryTexts("EXECUTE everything")).hasSize(1);
    assertThat(listLeftovers()).isEmpty();

    shard.startMigration(
        "name: next\ntable: items\nfrom: v2\nto: v3\noperations: [{rename_column: {from: head, to: tail}}, {rename_column: {from: tail, to: head}}]");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(
            shard
                .connect(Site.A, "app", "items_v3")
                .queryTexts("SELECT DISTINCT head FROM items WHERE ending = 'e'"))
        .containsExactly("b/c");
    assertThat(newApp.queryTexts("SELECT DISTINCT tail FROM items WHERE ending = 'e'"))
        .containsExactly("b/c");
  }

  @Test
  void failedRowStaysWritableAndKeepsTheNewShapeClosed() {
    shard.createTables(CODE_TABLE + "; UPDATE items SET code = 'x' WHERE id = 7");
    assertThat(
            shard
                .inspectPlan(CODE_PLAN.replace("int(code)", "'1 / (int(code) - 1)'"))
                .parts()
                .getFirst()
                .sample()
                .failedCount())
        .isEqualTo(1);
    shard.startMigration(CODE_PLAN);
    shard.waitUntil(
        () -> shard.describeBlockers().contains("cannot translate 1 row ({\"id\": 7})"));
    oldApp.execute("UPDATE items SET id = -7 WHERE id = 7");
    shard.waitUntil(() -> shard.describeBlockers().contains("{\"id\": -7}"));
    oldApp.execute("UPDATE items SET code = '7' WHERE id = -7");
    shard.waitUntil(() -> shard.describeBlockers().isEmpty());

    oldApp.execute("UPDATE items SET code = 'y' WHERE id = 8");
    shard.commitTransition(new Transition.Advance(false));
    shard.waitUntil(() -> shard.listProblems().toString().contains("not converted"));
    assertThatThrownBy(() -> newApp.execute("SELECT * FROM items WHERE id = 8"))
        .hasMessageContaining("malformed");
    assertThatThrownBy(() -> newApp.execute("UPDATE items SET code = 1"))
        .hasMessageContaining("cannot update view");
    oldApp.execute("UPDATE items SET code = '8' WHERE id = 8");
    shard.awaitEpoch(Site.A);
    assertThatThrownBy(() -> oldApp.execute("UPDATE items SET code = 'z' WHERE id = 9"))
        .hasMessageContaining("malformed");
  }

  @Test
  void lockedRowIsRevisitedAndKeepsItsWritersValue() {
    shard.createTables(CODE_TABLE);
    shard.setPaused(true);
    shard.startMigration(CODE_PLAN);
    oldApp.execute(
        "BEGIN; UPDATE items SET code = '77' WHERE id = 1; SELECT FROM items WHERE id = 2 FOR UPDATE; DELETE FROM items WHERE id = 3");
    shard.setPaused(false);
    shard.waitUntil(() -> shard.describeBlockers().contains("3 rows are locked"));
    oldApp.execute("COMMIT");
    shard.advanceTo(Phase.READ_FLIP);
    assertThat(newApp.queryTexts("SELECT code FROM items WHERE id <= 3 ORDER BY id"))
        .containsExactly("77", "2");
  }

  @Test
  void snapshotFromBeforeTheConversionKeepsTheNewShapeClosed() {
    shard.createTables(CODE_TABLE);
    newApp.execute("SET application_name = pg_cron");
    newApp.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    shard.startMigration(CODE_PLAN);
    shard.waitUntil(() -> shard.describeBlockers().contains("snapshot from before the conversion"));
    newApp.execute("COMMIT");
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(newApp.queryLong("SELECT count(code) FROM items")).isEqualTo(3000);
  }

  @Test
  void lossFenceCountsLateWritesAndRefusesFurtherOnes() {
    shard.createTables(CODE_TABLE);
    shard.startMigration(CODE_PLAN);
    shard.advanceTo(Phase.SITE_CUTOVER);
    oldApp.execute("UPDATE items SET code = '007' WHERE id = 7");
    assertThat(shard.fenceLoss()).isEqualTo(1);
    assertThatThrownBy(() -> oldApp.execute("UPDATE items SET code = '008' WHERE id = 8"))
        .hasMessageContaining("cannot be recovered");
    newApp.execute("UPDATE items SET code = 70 WHERE id = 7");
    assertThat(shard.fenceLoss()).isZero();
  }

  @Test
  void secondAttemptKeepsWhatClientsWroteAndDiscardLeavesNothing() {
    shard.createTables(CODE_TABLE);
    shard.startMigration(CODE_PLAN);
    shard.advanceTo(Phase.DUAL_SHAPE);
    newApp.execute("UPDATE items SET code = 500 WHERE id IN (1, 2)");
    shard.rollBackTo(Phase.BASELINE);
    assertThatThrownBy(() -> newApp.execute("UPDATE items SET code = 1"))
        .hasMessageContaining("cannot update view");
    oldApp.execute("UPDATE items SET code = '9' WHERE id = 2");

    shard.startMigration(CODE_PLAN);
    shard.amendPlan(
        CODE_PLAN
            .replace("int(code)", "int(code) * 10")
            .replace("string(code)", "string(code / 10)"));
    shard.startNextTerm();
    shard.advanceTo(Phase.READ_FLIP);
    String query = "SELECT code FROM items WHERE id <= 3 ORDER BY id";
    assertThat(newApp.queryTexts(query)).containsExactly("500", "90", "30");
    shard.rollBackTo(Phase.BASELINE);
    shard.applyTransition(new Transition.Discard(null));
    shard.finishPurge();
    assertThat(oldApp.queryTexts(query)).containsExactly("50", "9", "3");
    assertThat(listLeftovers()).isEmpty();
    assertThatThrownBy(() -> newApp.execute("SELECT * FROM items"))
        .hasMessageContaining("does not exist any more");
  }

  @Test
  void javaTranslatorRefinesRowsWithoutFiringUserTriggersOrChangingLastval() {
    shard.createTables(
        """
        CREATE TABLE items (id serial PRIMARY KEY, address text, edit_count int DEFAULT 0);
        CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.edit_count := OLD.edit_count + 1; RETURN NEW; END';
        CREATE TRIGGER z_edits BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION count_edit();
        INSERT INTO items (address) VALUES ('1 Elm St, Boston, MA 02108'), ('leave at the front desk'), (NULL)
        """);
    String plan =
        HEADER
            + "- split_column: {column: address, into: [street, unit, city, region, postal_code, country], unparsed: unparsed, translator: postal-address";
    assertThatThrownBy(() -> shard.inspectPlan(plan + "}"))
        .hasMessageContaining("deferred_refinement");
    shard.startMigration(
        plan
            + ", deferred_refinement: {sql_join: \"concat_ws(', ', street, unit, city, concat_ws(' ', region, postal_code), country)\"}}");
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(newApp.queryTexts("SELECT (city, unparsed, edit_count) FROM items ORDER BY id"))
        .containsExactly("(Boston,,0)", "(,\"leave at the front desk\",0)", "(,,0)");

    assertThat(
            oldApp.queryLong(
                "INSERT INTO items (address) VALUES ('2 Oak Ave, Salem, OR 97301'); SELECT lastval()"))
        .isEqualTo(4);
    shard.waitUntil(
        () ->
            newApp.queryBoolean(
                "SELECT city = 'Salem' AND edit_count = 0 FROM items WHERE id = 4"));
    newApp.execute("UPDATE items SET unit = 'Apt 2' WHERE id = 4");
    assertThat(oldApp.queryTexts("SELECT address FROM items WHERE id = 4"))
        .containsExactly("2 Oak Ave, Apt 2, Salem, OR 97301");
    assertThatThrownBy(() -> newApp.execute("UPDATE items SET unit = 'Apt 2' WHERE id = 2"))
        .hasMessageContaining("must be null while unparsed");
    assertThatThrownBy(
            () -> newApp.execute("UPDATE items SET unit = 'Apt 2', unparsed = NULL WHERE id = 2"))
        .hasMessageContaining("must supply street");
    assertThat(shard.verifyRows()).extracting("unparsedCount", "mismatch").containsExactly(1L, "");
  }

  @Test
  void verificationFindsShapesThatDisagree() {
    shard.createTables(CODE_TABLE);
    shard.startMigration(CODE_PLAN);
    shard.advanceTo(Phase.BACKFILL);
    assertThatThrownBy(
            () ->
                newApp.execute(
                    UpdateGuards.EXEMPTION
                        + "UPDATE public.items SET code = '1', twoshape_4_code = 2 WHERE id = 9"))
        .hasMessageContaining("they disagree");
    var _ =
        shard.queryAsAdmin(
            Site.A,
            "ALTER TABLE items DISABLE TRIGGER ALL; UPDATE items SET code = '1' WHERE id = 9");
    assertThat(shard.verifyRows().mismatch()).contains("{\"id\": 9}");
  }

  @Test
  void planCheckNamesEveryBlockerAndChangesNothing() {
    shard.createTables(
        """
        CREATE TABLE items (id int PRIMARY KEY, code text NOT NULL DEFAULT random() CHECK (code <> ''), made timestamptz);
        CREATE INDEX by_code ON items (lower(code)); CREATE VIEW codes AS SELECT code FROM items;
        CREATE TABLE events (body json); SELECT lo_create(0); CREATE PUBLICATION feed FOR TABLE items
        """);
    assertThat(String.join("\n", shard.inspectPlan("target_site: b\n" + CODE_PLAN).blockers()))
        .contains(
            "view public.codes",
            "public.events has no usable key",
            "large objects",
            "publication feed");
    shard.createTables("DROP PUBLICATION feed");
    String dayPlan =
        HEADER
            + "- transform: {columns: [made], into: [{name: day, sql_type: date}], sql_up: {day: '%s'}, sql_down: {made: 'NULL::timestamptz'}}";
    assertThatThrownBy(() -> shard.inspectPlan(dayPlan.formatted("made::date")))
        .hasMessageContaining("session settings");
    assertThatThrownBy(() -> shard.inspectPlan(dayPlan.formatted("typo")))
        .hasMessageContainingAll(":6: ", "typo");
    assertThat(oldApp.queryTexts("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'twoshape%'"))
        .isEmpty();
  }

  private List<String> listLeftovers() {
    return oldApp.queryTexts(
        """
        SELECT name FROM (SELECT tgname FROM pg_trigger UNION SELECT attname FROM pg_attribute UNION SELECT nspname FROM pg_namespace
          UNION SELECT conname FROM pg_constraint WHERE contype <> 'n') AS objects (name) WHERE name ~ 'twoshape_'
        """);
  }
}
