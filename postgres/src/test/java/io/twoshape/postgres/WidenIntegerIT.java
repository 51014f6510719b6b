package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code widen_integer} on keys, their sequences and the columns that reference them. */
final class WidenIntegerIT extends ShapeFixture {
  private static final String WAIVER = "waive: [{check: column-order}]\n";
  private static final String WIDEN_ID = WAIVER + HEADER + "  - widen_integer: {column: id}\n";
  private static final String IDENTITY =
      "int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME customers_id_seq START 5 INCREMENT 3)";
  private static final String TABLES =
      """
      CREATE TABLE customers (id %s, name text, label text, referrer_id int,
        CONSTRAINT customers_pkey PRIMARY KEY (id) WITH (fillfactor = 80),
        FOREIGN KEY (referrer_id) REFERENCES customers ON DELETE SET NULL);
      CREATE TABLE orders (customer_id int REFERENCES customers ON DELETE CASCADE, name text,
        PRIMARY KEY (customer_id, name), CHECK (customer_id > 0));
      CREATE INDEX referred ON customers (referrer_id) WHERE referrer_id IS NOT NULL;
      ALTER TABLE customers CLUSTER ON customers_pkey; ALTER TABLE orders REPLICA IDENTITY USING INDEX orders_pkey;
      COMMENT ON COLUMN customers.id IS 'column'; COMMENT ON SEQUENCE customers_id_seq IS 'sequence';
      COMMENT ON CONSTRAINT customers_pkey ON customers IS 'key'; COMMENT ON INDEX customers_pkey IS 'index';
      GRANT USAGE ON SEQUENCE customers_id_seq TO PUBLIC;
      CREATE FUNCTION set_label() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.label := NEW.id + 0; RETURN NEW; END';
      CREATE TRIGGER set_label BEFORE INSERT ON customers FOR EACH ROW EXECUTE FUNCTION set_label();
      INSERT INTO customers (name) VALUES ('first');
      """;
  private static final String OFFLINE_CHANGE =
      """
      ALTER TABLE customers ALTER id TYPE bigint, ALTER referrer_id TYPE bigint;
      ALTER TABLE orders ALTER customer_id TYPE bigint; ALTER SEQUENCE customers_id_seq AS bigint
      """;

  /** The name of each customer that has an order, and the name of its referrer. */
  private final Set<String> expectedRows = ConcurrentHashMap.newKeySet();

  private final String plan = Files.readString(Path.of("../examples/postgres/widen-key.yaml"));
  private final AtomicInteger lastNumber = new AtomicInteger();

  WidenIntegerIT() throws Exception {}

  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void noWriteFailsAndTheSchemaEqualsTheOfflineOne(boolean isIdentity, boolean movesSite)
      throws Exception {
    String tables = TABLES.formatted(isIdentity ? IDENTITY : "serial");
    shard.createTables(tables);
    runUnderWriter(
        () -> writeCustomers(oldApp),
        () -> {
          shard.startMigration(plan);
          shard.advanceTo(Phase.READ_FLIP);
          shard.rollBackTo(Phase.BASELINE);
          shard.startMigration(plan + (movesSite ? "target_site: b\n" : ""));
          shard.advanceTo(Phase.READ_FLIP);
        });
    shard.advanceTo(Phase.SITE_CUTOVER);
    Site primary = shard.getEpoch().primarySite();
    SqlSession app = shard.connect(primary, "app", "public");
    runUnderWriter(
        () -> writeCustomers(app),
        () -> {
          shard.takeStep(new Transition.DisableOldShape());
          shard.advanceTo(Phase.CONTRACT);
          shard.cleanUp();
        });
    app.execute("SELECT setval('customers_id_seq', 2147483647)");
    writeCustomers(app);

    assertThat(app.queryLong("SELECT max(customer_id) FROM orders")).isGreaterThan(1L << 31);
    String query =
        """
        SELECT customers.name || ' ' || coalesce(referrer.name, 'none')
        FROM orders LEFT JOIN customers ON id = customer_id AND customers.name = orders.name AND label = id::text
          LEFT JOIN customers AS referrer ON referrer.id = customers.referrer_id
        """;
    assertThat(app.queryTexts(query)).containsExactlyInAnyOrderElementsOf(expectedRows);
    if (movesSite) {
      shard.waitUntil(() -> Set.copyOf(shard.queryAsAdmin(Site.A, query)).equals(expectedRows));
      shard.applyTransition(new Transition.Detach());
      shard.waitUntil(() -> app.queryBoolean("SELECT NOT EXISTS (TABLE pg_publication)"));
    }
    assertThat(SchemaDumps.dumpSchema(shard, primary))
        .containsExactlyElementsOf(SchemaDumps.dumpOfflineSchema(tables + OFFLINE_CHANGE));
  }

  /** Adds a chain of three customers with an order each, and deletes the first. */
  private void writeCustomers(SqlSession session) {
    String name = "c" + lastNumber.incrementAndGet();
    for (int index = 1; index <= 3; index++) {
      session.execute(
          """
          WITH added AS (
            INSERT INTO customers (name, referrer_id) VALUES (?, (SELECT id FROM customers WHERE name = ?))
            RETURNING id, name)
          INSERT INTO orders (customer_id, name) TABLE added
          """,
          name + "." + index,
          name + "." + (index - 1));
    }
    session.execute("DELETE FROM customers WHERE name = ?", name + ".1");
    expectedRows.addAll(List.of(name + ".2 none", name + ".3 " + name + ".2"));
    session.execute("SELECT pg_sleep(0.05)");
  }

  @Test
  void largeValueFailsUntilContractAndAnInsertByPositionAfterIt() {
    shard.createTables("CREATE TABLE t (id serial PRIMARY KEY, note text)");
    assertThat(describePlanBlockers(WIDEN_ID.replace(WAIVER, ""))).contains("[column-order]");
    shard.startMigration(WIDEN_ID);
    shard.advanceTo(Phase.DUAL_SHAPE);
    oldApp.execute("SELECT setval('t_id_seq', 2147483646); INSERT INTO t (note) VALUES ('last')");
    assertRefused(oldApp, "INSERT INTO t (note) VALUES ('next')", "reached maximum value");
    assertRefused(oldApp, "INSERT INTO t (id) VALUES (3000000000)", "integer out of range");
    // A saved row has the copy's outdated value, and an edited copy of a row has its stamp too.
    oldApp.execute("UPDATE t SET twoshape_3_id = 3000000000");
    oldApp.execute(
        "INSERT INTO t SELECT 7, 'copy', twoshape_3_id, twoshape_origin_3, twoshape_stamp FROM t");

    shard.advanceTo(Phase.CONTRACT);

    oldApp.execute("INSERT INTO t (note) VALUES ('next')");
    assertRefused(oldApp, "INSERT INTO t VALUES (8, 'by position')", "old shape");
    assertThat(oldApp.queryTexts("SELECT id || note FROM t ORDER BY id"))
        .containsExactly("7copy", "2147483647last", "2147483648next");
  }

  @Test
  void actionOfTheNewForeignKeyReachesTheOldColumn() {
    String key =
        "ALTER TABLE t ADD CONSTRAINT parent FOREIGN KEY (tenant, parent_id) REFERENCES t ON UPDATE CASCADE ON DELETE SET NULL (parent_id);";
    migrateTo(
        Phase.DUAL_SHAPE,
        "CREATE TABLE t (tenant int, id int, parent_id int, PRIMARY KEY (tenant, id));"
            + key
            + "INSERT INTO t VALUES (1, 1, NULL), (1, 2, 1), (1, 3, NULL), (1, 4, 3)",
        WIDEN_ID + "  - widen_integer: {column: parent_id}\n");
    // The order of two keys' actions depends on their ids, so this leaves only the new key.
    owner.execute("ALTER TABLE t DROP CONSTRAINT parent");

    oldApp.execute("UPDATE t SET tenant = 2, id = 9 WHERE id = 1; DELETE FROM t WHERE id = 3");

    assertThat(oldApp.queryTexts("SELECT (tenant, id, parent_id) FROM t ORDER BY id"))
        .containsExactly("(2,2,9)", "(1,4,)", "(2,9,)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "widen_integer: {column: parent_id} | false",
        "change_type: {column: parent_id, sql_type: bigint} | false",
        "change_type: {column: parent_id, sql_type: bigint} | true"
      })
  void actionOfAForeignKeyNeverMeetsAnOutdatedValue(String operation, boolean addsKeyLater) {
    String key = "ALTER TABLE t ADD FOREIGN KEY (parent_id) REFERENCES parents ON DELETE CASCADE";
    migrateTo(
        Phase.SITE_CUTOVER,
        """
        CREATE TABLE parents (id bigint PRIMARY KEY); INSERT INTO parents VALUES (1), (2);
        CREATE TABLE t (id int PRIMARY KEY, parent_id int); INSERT INTO t VALUES (1, 1);
        """
            + (addsKeyLater ? "" : key),
        HEADER + "  - " + operation + "\n");
    if (addsKeyLater) {
      owner.execute(key);
    }
    awaitCondition(
        "count(*) = 2 FROM pg_constraint WHERE contype = 'f' AND conrelid = 'public.t'::regclass");
    String merge = "UPDATE t SET parent_id = 2; DELETE FROM parents WHERE id = 1";

    assertRefused(owner, "ALTER TABLE t DISABLE TRIGGER USER; " + merge, "needs_triggers");
    oldApp.execute(merge);

    assertThat(oldApp.queryTexts("SELECT parent_id FROM t")).containsExactly("2");
  }

  @Test
  void contractGetsTheSequenceFromClientsThatCallNextvalFirst() {
    migrateTo(Phase.SITE_CUTOVER, "CREATE TABLE t (id serial PRIMARY KEY)", WIDEN_ID);
    SqlSession otherApp = shard.connect(Site.A, "app", "public");
    String write =
        "DO 'DECLARE id bigint := nextval(''t_id_seq''); BEGIN PERFORM pg_sleep(0.01); INSERT INTO t (id) VALUES (id); END'";

    runUnderWriter(
        () -> oldApp.execute(write),
        () -> runUnderWriter(() -> otherApp.execute(write), () -> shard.advanceTo(Phase.CONTRACT)));

    assertThat(oldApp.queryBoolean("SELECT count(*) = max(id) FROM t")).isTrue();
  }

  @Test
  void combinesWithOtherOperationsAndAPartitionedChild() throws Exception {
    String tables =
        """
        CREATE TABLE t (id smallserial PRIMARY KEY, note text);
        CREATE TABLE events (day int, t_id int NOT NULL DEFAULT 1 REFERENCES t, code int, PRIMARY KEY (day, code))
          PARTITION BY LIST (day);
        CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
        ALTER TABLE events_1 ALTER t_id SET DEFAULT 2;
        CREATE VIEW ids AS SELECT id FROM t;
        INSERT INTO t (note) VALUES ('a'), ('b'); INSERT INTO events VALUES (1, 1, 1);
        """;
    String view = "CREATE VIEW ids AS SELECT id FROM t; GRANT ALL ON ids TO app";
    migrateTo(
        Phase.DUAL_SHAPE,
        tables,
        """
        name: change
        from: v1
        to: v2
        waive: [{check: column-order}]
        tables:
          - table: t
            operations:
              - widen_integer: {column: id}
              - rename_column: {from: note, to: remark}
              - replace_dependents: {views: [ids], sql: "DROP VIEW ids; %s"}
          - {table: events, operations: [widen_integer: {column: t_id}]}
        """
            .formatted(view));
    // Only the row trigger's absence lets the copy differ.
    executeAsAdmin(
        "ALTER TABLE events DISABLE TRIGGER USER; UPDATE events SET t_id = 2; ALTER TABLE events ENABLE TRIGGER USER; SELECT 1");
    awaitCondition("bool_and(twoshape_4_t_id = 2) FROM events");
    shard.advanceTo(Phase.SITE_CUTOVER);
    shard.takeStep(new Transition.DisableOldShape());
    oldApp.execute("INSERT INTO t (id, remark) VALUES (3, 'c'); UPDATE t SET id = 4 WHERE id = 1");
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();

    assertThat(
            oldApp.queryTexts(
                "SELECT concat(id, remark, code) FROM t LEFT JOIN events ON t_id = id ORDER BY id"))
        .containsExactly("2b1", "3c", "4a");
    assertThat(SchemaDumps.dumpSchema(shard, Site.A))
        .containsExactlyElementsOf(
            SchemaDumps.dumpOfflineSchema(
                tables
                    + """
                    DROP VIEW ids; ALTER TABLE t ALTER id TYPE bigint; ALTER SEQUENCE t_id_seq AS bigint;
                    ALTER TABLE t RENAME note TO remark; ALTER TABLE events ALTER t_id TYPE bigint;
                    """
                    + view));
  }

  @Test
  void triggerAndAViewOfTwoTablesFollowTheirColumns() throws Exception {
    String tables =
        """
        CREATE TABLE t (id int PRIMARY KEY);
        CREATE TABLE child (id int PRIMARY KEY, t_id int REFERENCES t ON UPDATE CASCADE, copy text);
        CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.copy := NEW.t_id; RETURN NEW; END';
        INSERT INTO t VALUES (1); INSERT INTO child VALUES (1, 1);
        """;
    String trigger =
        "CREATE TRIGGER copy BEFORE UPDATE OF t_id ON child FOR EACH ROW EXECUTE FUNCTION copy();";
    String view =
        "CREATE VIEW copies AS SELECT t.id, copy FROM t JOIN child ON t_id = t.id; GRANT ALL ON copies TO app;";
    migrateTo(
        Phase.DUAL_SHAPE,
        tables + trigger + view,
        """
        name: change
        from: v1
        to: v2
        waive: [{check: column-order}]
        tables:
          - table: t
            operations:
              - widen_integer: {column: id}
              - replace_dependents: {views: [copies], sql: "DROP VIEW copies; %s"}
          - table: child
            operations:
              - widen_integer: {column: t_id}
              - replace_dependents: {views: [copies], triggers: [copy]}
        """
            .formatted(view));
    String query = "SELECT id || ' ' || copy FROM copies";

    oldApp.execute("UPDATE t SET id = 2");
    assertThat(oldApp.queryTexts(query)).containsExactly("2 2");
    shard.advanceTo(Phase.CONTRACT);
    oldApp.execute("UPDATE t SET id = 3000000000");
    assertThat(oldApp.queryTexts(query)).containsExactly("3000000000 3000000000");
    shard.cleanUp();

    assertThat(SchemaDumps.dumpSchema(shard, Site.A))
        .containsExactlyElementsOf(
            SchemaDumps.dumpOfflineSchema(
                tables
                    + "ALTER TABLE t ALTER id TYPE bigint; ALTER TABLE child ALTER t_id TYPE bigint;"
                    + trigger
                    + view.replaceFirst(";$", "")));
  }

  @Test
  void identityOfAnUnloggedTableKeepsItsLoggedSequence() {
    migrateTo(
        Phase.CONTRACT,
        "CREATE UNLOGGED TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY); ALTER SEQUENCE t_id_seq SET LOGGED",
        WIDEN_ID);

    assertThat(owner.queryTexts("SELECT relpersistence FROM pg_class WHERE relname = 't_id_seq'"))
        .containsExactly("p");
  }

  @Test
  void discardRestoresTheSchema() throws Exception {
    String tables = TABLES.formatted(IDENTITY);
    migrateTo(Phase.DUAL_SHAPE, tables, plan);

    shard.rollBackTo(Phase.BASELINE);
    discardShape();

    assertThat(SchemaDumps.dumpSchema(shard, Site.A))
        .containsExactlyElementsOf(SchemaDumps.dumpOfflineSchema(tables));
  }

  @Test
  void planCheckNamesEachReferenceAndEachObstacle() {
    shard.createTables(
        """
        CREATE TABLE t (id serial PRIMARY KEY, parent_id int REFERENCES t, note text);
        CREATE TABLE child (id int PRIMARY KEY, t_id int REFERENCES t ON DELETE SET DEFAULT);
        CREATE TABLE late (id int PRIMARY KEY DEFERRABLE);
        CREATE TABLE parts (id int, day int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
        CREATE TABLE shared (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
        ALTER TABLE shared ADD rank int DEFAULT nextval('shared_id_seq');
        CREATE VIEW ranks AS SELECT rank FROM shared GROUP BY id
        """);

    assertThat(shard.inspectPlan(WIDEN_ID).blockers())
        .satisfiesExactly(
            line ->
                assertThat(line)
                    .contains("{table: public.child, operations: [widen_integer: {column: t_id}]}"),
            line -> assertThat(line).contains("column public.t.parent_id references"));
    assertThat(describePlanBlockers(WIDEN_ID + "access: view\n")).contains("'access: view'");
    assertThat(describePlanBlockers(WIDEN_ID + "  - rename_table: {to: u}\n"))
        .contains("also has rename_table");
    assertThat(describePlanBlockers(WIDEN_ID + "  - set_primary_key: {columns: [note]}\n"))
        .contains("replaces its primary key");
    assertThat(describePlanBlockers(WIDEN_ID + "new_columns: [{name: id, sql_type: text}]\n"))
        .contains("'new_columns' lists it");
    assertThat(describeWideningBlockers("t", "note")).contains("its type is text");
    assertThat(describeWideningBlockers("child", "t_id")).contains("SET DEFAULT");
    assertThat(describeWideningBlockers("late", "id")).contains("deferrable");
    assertThat(describeWideningBlockers("parts", "id")).contains("of a partitioned table");
    assertThat(describeWideningBlockers("parts", "day")).contains("partition key");
    assertThat(describeWideningBlockers("shared", "id"))
        .contains("uses the sequence of its identity", "[key-dependent]");
  }

  private String describeWideningBlockers(String table, String column) {
    return describePlanBlockers(
        WIDEN_ID.replace("table: t", "table: " + table).replace("column: id", "column: " + column));
  }
}
