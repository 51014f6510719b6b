package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shape's name leads to that shape or to a failure, and never to another table or shape. */
final class ShapeNamesIT extends ShapeFixture {
  ShapeNamesIT() throws Exception {}

  @Test
  void viewIsCreatedAgainAfterItIsDroppedForATypeChange() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    String hasView = "to_regclass('t_v2.t') IS NOT NULL";
    owner.execute(
        "DROP VIEW t_v2.twoshape_stamped_rows CASCADE; ALTER TABLE t ALTER note TYPE int USING 7");
    awaitCondition(hasView);
    assertThat(newApp.queryLong("SELECT grams + note FROM t")).isEqualTo(5007);

    shard.rollBackTo(Phase.BASELINE);
    owner.execute("DROP VIEW t_v2.t; ALTER TABLE t ALTER note TYPE bigint");
    awaitCondition(hasView);
    assertThat(newApp.queryLong("SELECT grams + note FROM t")).isEqualTo(5007);
  }

  @Test
  void abandonedShapeStaysRefusedUntilItIsStartedAgain() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, SAME_NAME_PLAN);
    shard.rollBackTo(Phase.BASELINE);
    discardShape();
    assertRefused(newApp, "UPDATE t SET weight = 7000", "does not exist");
    shard.startMigration(SAME_NAME_PLAN);
    shard.advanceTo(Phase.DUAL_SHAPE);
    newApp.execute("UPDATE t SET weight = 6000");
    shard.rollBackTo(Phase.BASELINE);
    shard.startMigration(SAME_NAME_PLAN.replace("v2", "v3"));
    assertRefused(newApp, "UPDATE t SET weight = 7000", "does not exist");
    assertThat(oldApp.queryLong("SELECT weight FROM t")).isEqualTo(6);
  }

  @Test
  void stragglersMigrationCannotCreateTheOldShapeAgain() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN);
    owner.execute("CREATE TABLE IF NOT EXISTS t (id int, weight bigint)");
    assertRefused(
        owner, "INSERT INTO t (id, weight) VALUES (2, 8)", "the old shape of this table is closed");
    assertThat(newApp.queryLong("SELECT grams FROM t")).isEqualTo(5000);
  }

  @Test
  void newVersionCannotCreateATableThatHidesAnother() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE + "; CREATE TABLE customers (id int)", GRAMS_PLAN);
    assertRefused(
        shard.connect(Site.A, "owner", "t_v2, public"),
        "CREATE TABLE IF NOT EXISTS customers (id int)",
        "permission denied");
  }

  @Test
  void roleThatGetsItsGrantsLaterUsesTheNewShape() {
    migrateTo(
        Phase.DUAL_SHAPE,
        "CREATE SCHEMA sales; CREATE TABLE sales.t (id int PRIMARY KEY, weight bigint); GRANT ALL ON sales.t TO app",
        SAME_NAME_PLAN.replace("table: t", "table: sales.t"));
    SqlSession app = shard.connect(Site.A, "app", "sales_t_v2, sales");
    assertRefused(app, "SELECT * FROM sales_t_v2.t", "permission denied");
    assertRefused(app, "INSERT INTO sales_t_v2.t VALUES (1, 5000)", "permission denied");
    owner.execute("GRANT USAGE ON SCHEMA sales TO app");
    app.execute("INSERT INTO t VALUES (1, 5000)");
    assertThat(owner.queryLong("SELECT weight FROM sales.t")).isEqualTo(5);
    shard.advanceTo(Phase.CONTRACT);
    assertThat(app.queryLong("SELECT weight FROM t")).isEqualTo(5000);
    owner.execute("REVOKE USAGE ON SCHEMA sales FROM app");
    for (String view : List.of("sales_t_v2.t", "sales_t_v2.twoshape_rows")) {
      assertRefused(app, "TABLE " + view, "permission denied");
      assertRefused(app, "INSERT INTO " + view + " VALUES (2, 5000)", "permission denied");
    }
  }

  @Test
  void newShapeIsReadableBeforeTheConversionAndAfterARollback() {
    shard.setPaused(true);
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, GRAMS_PLAN);
    assertThat(newApp.queryLong("SELECT grams FROM t")).isEqualTo(5000);
    shard.setPaused(false);
    shard.advanceTo(Phase.DUAL_SHAPE);
    newApp.execute("UPDATE t SET grams = 1750");
    shard.rollBackTo(Phase.BASELINE);
    assertThat(newApp.queryLong("SELECT grams FROM t")).isEqualTo(1750);
    assertRefused(newApp, "INSERT INTO t (id) VALUES (2)", "cannot insert into view");
  }

  @Test
  void droppedViewFailsReadsAndWritesAndIsCreatedAgain() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, SAME_NAME_PLAN);
    stopDriver();
    newApp.execute("PREPARE read_weight AS SELECT weight FROM t; EXECUTE read_weight");
    owner.execute("ALTER TABLE t DROP COLUMN note CASCADE");
    assertRefused(newApp, "SELECT weight FROM t", "was dropped");
    assertRefused(newApp, "EXECUTE read_weight", "was dropped");
    assertRefused(newApp, "INSERT INTO t VALUES (2, 7000)", "was dropped");
    assertThat(oldApp.queryLong("SELECT weight FROM t")).isEqualTo(5);
    assertRefused(newApp, "UPDATE t SET weight = 7000", "was dropped");
    shard.startNextTerm();
    shard.waitUntil(() -> newApp.queryBoolean("SELECT to_regclass('t_v2.t') IS NOT NULL"));
    assertThat(newApp.queryLong("EXECUTE read_weight")).isEqualTo(5000);
  }

  @Test
  void ownerCreatesIndexesAfterContractAndCannotHideAnotherTable() {
    migrateTo(
        Phase.CONTRACT,
        WEIGHT_TABLE
            + """
            ; CREATE TABLE customers (id serial); CREATE TYPE status AS ENUM ('open');
            CREATE SCHEMA billing; CREATE TABLE billing."Invoices" (); CREATE TABLE billing.status (); CREATE TABLE billing.customers ()
            """,
        GRAMS_PLAN);
    SqlSession newOwner = shard.connect(Site.A, "owner", "t_v2, public, billing");
    newOwner.execute(
        "CREATE INDEX ON public.t (grams); ALTER TABLE public.t ADD UNIQUE (note), ADD number serial");
    assertRefused(newOwner, "CREATE TABLE IF NOT EXISTS customers ()", "permission denied");
    assertRefused(newOwner, "CREATE TABLE IF NOT EXISTS \"Invoices\" ()", "permission denied");
    assertRefused(newOwner, "CREATE SEQUENCE IF NOT EXISTS customers_id_seq", "permission denied");
    assertRefused(newApp, "CREATE TABLE extra ()", "permission denied");
    newApp.execute(
        "INSERT INTO customers SELECT * FROM json_populate_record(NULL::customers, json_build_object('id', nextval('customers_id_seq'))); SELECT 'open'::status");
    newOwner.execute("CALL twoshape.move_table_back('t_v2.t')");
    assertThat(newApp.queryLong("SELECT grams FROM t JOIN customers USING (id)")).isEqualTo(5000);
  }

  @Test
  void secondTableMigratesBeforeTheFirstIsCleanedUp() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE + ";" + WEIGHT_TABLE.replace(" t ", " u "), GRAMS_PLAN);
    shard.startMigration(GRAMS_PLAN.replace("table: t", "table: u"));
    shard.advanceTo(Phase.CONTRACT);
    SqlSession newOwner = shard.connect(Site.A, "owner", "u_v2, t_v2, public");
    assertRefused(newOwner, "CREATE TABLE IF NOT EXISTS t ()", "permission denied");
    assertThat(newOwner.queryLong("SELECT grams FROM t JOIN u USING (grams)")).isEqualTo(5000);
  }

  @Test
  void functionWithTheNameOfASequenceIsStillCalledAfterContract() {
    migrateTo(
        Phase.CONTRACT,
        WEIGHT_TABLE
            + "; CREATE SEQUENCE invoice_number; CREATE FUNCTION invoice_number(text) RETURNS text RETURN $1 || '-1'",
        GRAMS_PLAN);
    assertThat(newApp.queryTexts("SELECT invoice_number('2027')"))
        .as("the function's result")
        .containsExactly("2027-1");
  }

  @Test
  void typesOfOtherSchemasAreNotHiddenAfterContract() {
    migrateTo(
        Phase.CONTRACT,
        WEIGHT_TABLE
            + """
            ; CREATE SCHEMA archive; CREATE TABLE archive.status (); CREATE TABLE archive.items (id int); CREATE TABLE kind ();
            CREATE SCHEMA types; CREATE TYPE types.status AS ENUM ('open'); CREATE TABLE types.items (code text); CREATE TYPE types.kind AS (code text)
            """,
        GRAMS_PLAN);
    assertThat(
            shard
                .connect(Site.A, "owner", "t_v2, types, public")
                .queryTexts("SELECT concat('open'::status, '(a)'::items, '(b)'::kind)"))
        .containsExactly("open(a)(b)");
  }
}
