package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.schema.Table;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plan changes several tables in one epoch. */
final class SeveralTablesIT extends ShapeFixture {
  private static final String TABLES =
      """
      CREATE TABLE customers (id int PRIMARY KEY, code text NOT NULL UNIQUE, score int);
      CREATE TABLE orders (id int PRIMARY KEY, weight bigint,
        customer_code text NOT NULL REFERENCES customers (code) ON UPDATE CASCADE ON DELETE CASCADE);
      INSERT INTO customers SELECT id, md5(id::text)::uuid, id FROM generate_series(1, 3000) AS id;
      INSERT INTO orders SELECT id, id, code FROM customers;
      """;
  private static final int INITIAL_ROW_COUNT = 3000;
  private static final String PLAN_HEADER = "name: tokens\nfrom: v1\nto: v2\n";
  private static final String ORDERS =
      """
        - table: orders
          operations:
            - change_type: {column: customer_code, to: customer_token, sql_type: uuid}
            - transform: {columns: [weight], into: [{name: grams, type: integer}], up: {grams: weight * 1000}, down: {weight: grams / 1000}}
      """;
  private static final String CUSTOMERS =
      """
        - table: customers
          operations:
            - change_type: {column: code, to: token, sql_type: uuid}
      """;
  private static final String FOREIGN_KEY =
      "FOREIGN KEY (customer_token) REFERENCES customers (token) ON UPDATE CASCADE ON DELETE CASCADE";
  private static final String OFFLINE_DDL =
      """
      ALTER TABLE orders DROP CONSTRAINT orders_customer_code_fkey, ALTER customer_code TYPE uuid USING customer_code::uuid;
      ALTER TABLE customers ALTER code TYPE uuid USING code::uuid;
      ALTER TABLE customers RENAME code TO token;
      ALTER TABLE orders RENAME customer_code TO customer_token;
      ALTER TABLE orders RENAME weight TO grams;
      -- PostgreSQL 18 names a NOT NULL constraint after its column.
      ALTER TABLE customers ALTER token DROP NOT NULL, ALTER token SET NOT NULL;
      ALTER TABLE orders ALTER customer_token DROP NOT NULL, ALTER customer_token SET NOT NULL;
      ALTER TABLE orders ADD CONSTRAINT orders_customer_code_fkey
      """
          + FOREIGN_KEY;

  /**
   * Both tables have the same key column and the same ids, as their entries in the queue then do.
   */
  private static final String TWIN_TABLES =
      """
      CREATE TABLE t (id int PRIMARY KEY, code text); CREATE TABLE u (LIKE t INCLUDING ALL);
      INSERT INTO t VALUES (1, '1'), (2, '2'); INSERT INTO u VALUES (1, '3'), (2, '4');
      """;

  private static final String TO_NUMBER = "change_type: {column: code, to: number, sql_type: int}";
  private static final String TWIN_PLAN = formatTwinPlan(TO_NUMBER);
  private static final String VIEW_PATH = "orders_v2, customers_v2, t_v2, u_v2, public";

  private final AtomicInteger lastId = new AtomicInteger(INITIAL_ROW_COUNT);
  private final Set<Integer> committedIds = ConcurrentHashMap.newKeySet();

  SeveralTablesIT() throws Exception {}

  /** With {@code declaresKey} false, the new foreign key is derived from the old one. */
  @ParameterizedTest
  @CsvSource({"view, true, false", "table, false, false", "view, false, true", "table, true, true"})
  void noTransactionFailsOrIsLost(String access, boolean declaresKey, boolean movesSite)
      throws Exception {
    String plan =
        PLAN_HEADER
            + "access: "
            + access
            + (movesSite ? "\ntarget_site: b" : "")
            + "\ntables:\n"
            + ORDERS
            + (declaresKey
                ? "    constraints: [{name: orders_customer_code_fkey, definition: '%s'}]\n"
                    .formatted(FOREIGN_KEY)
                : "")
            + CUSTOMERS;
    shard.createTables(TABLES);
    runUnderWriter(
        false,
        () -> {
          shard.startMigration(plan);
          shard.advanceTo(Phase.DUAL_SHAPE);
          runUnderWriter(true, () -> shard.advanceTo(Phase.READ_FLIP));
          shard.rollBackTo(movesSite ? Phase.EXPAND : Phase.BASELINE);
          if (!movesSite) {
            shard.startMigration(plan);
          }
          shard.amendPlan(plan);
          shard.advanceTo(Phase.DUAL_SHAPE);
          runUnderWriter(true, () -> shard.advanceTo(Phase.READ_FLIP));
        });
    shard.advanceTo(Phase.SITE_CUTOVER);
    runUnderWriter(
        false,
        () ->
            runUnderWriter(
                true,
                () -> {
                  assertThat(shard.verifyRows().mismatch()).isEmpty();
                }));
    runUnderWriter(
        true,
        () -> {
          shard.takeStep(new Transition.DisableOldShape());
          shard.advanceTo(Phase.CONTRACT);
          shard.cleanUp();
        });

    List<String> expectedDump = SchemaDumps.dumpOfflineSchema(TABLES + OFFLINE_DDL);
    Site primary = shard.getEpoch().primarySite();
    assertThat(primary).isEqualTo(movesSite ? Site.B : Site.A);
    assertThat(
            shard.queryAsAdmin(
                primary,
                """
        SELECT id::text FROM customers FULL JOIN orders USING (id)
        WHERE token = md5(id::text)::uuid AND customer_token = token AND score = id AND grams = id * 1000
        """))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(
                    IntStream.rangeClosed(1, INITIAL_ROW_COUNT).boxed(), committedIds.stream())
                .map(String::valueOf)
                .toList());
    if (movesSite) {
      shard.applyTransition(new Transition.Detach());
      shard.waitUntil(
          () ->
              shard
                  .queryAsAdmin(
                      primary,
                      "SELECT pubname FROM pg_publication UNION ALL SELECT evtname FROM pg_event_trigger")
                  .isEmpty());
    }
    assertThat(SchemaDumps.dumpSchema(shard, primary)).containsExactlyElementsOf(expectedDump);
  }

  @ParameterizedTest
  @CsvSource({"view", "table"})
  void foreignKeysActionsReachBothShapes(String access) {
    migrateTo(
        Phase.DUAL_SHAPE,
        TABLES,
        PLAN_HEADER + "access: " + access + "\ntables:\n" + ORDERS + CUSTOMERS);
    SqlSession next = shard.connect(Site.A, "app", VIEW_PATH);
    oldApp.execute(
        "UPDATE customers SET code = md5('a')::uuid WHERE id = 1; DELETE FROM customers WHERE id = 2");
    next.execute(
        "UPDATE customers SET token = md5('b')::uuid WHERE id = 3; DELETE FROM customers WHERE id = 4");
    assertThat(
            next.queryTexts(
                "SELECT orders.id FROM orders JOIN customers ON token = customer_token WHERE orders.id < 5"))
        .containsExactlyInAnyOrder("1", "3");
    assertThat(oldApp.queryTexts("SELECT id FROM orders WHERE id < 5"))
        .containsExactlyInAnyOrder("1", "3");
    assertRefused(
        next, "UPDATE orders SET customer_token = md5('c')::uuid WHERE id = 1", "foreign key");
    shard.advanceTo(Phase.SITE_CUTOVER);
    shard.takeStep(new Transition.DisableOldShape());
    next.execute("UPDATE customers SET token = md5('e')::uuid WHERE id = 3");
    shard.advanceTo(Phase.CONTRACT);
    next.execute("UPDATE customers SET token = md5('d')::uuid WHERE id = 3");
    assertThat(next.queryTexts("SELECT id FROM orders WHERE customer_token = md5('d')::uuid"))
        .containsExactly("3");
    assertRefused(
        next,
        "UPDATE orders SET customer_token = md5('c')::uuid WHERE id = 1",
        "orders_customer_code_fkey");
  }

  @Test
  void keysOfTheSameTableAndOfAPartitionedOneFollowTheReferencedColumn() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, parent_code int REFERENCES t (code));
        CREATE TABLE u (id int PRIMARY KEY, code int REFERENCES t (code)) PARTITION BY RANGE (id);
        CREATE TABLE u_all PARTITION OF u DEFAULT;
        INSERT INTO t VALUES (1, 1, 1); INSERT INTO u VALUES (1, 1)
        """,
        PLAN_HEADER
            + """
        tables:
          - {table: t, operations: [change_type: {column: code, sql_type: bigint}]}
          - {table: u, operations: [add_column: {column: note, type: text}]}
        """);
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    assertThat(
            owner.queryTexts(
                "SELECT conname || ' ' || pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f' AND conparentid = 0"))
        .containsExactlyInAnyOrder(
            "t_parent_code_fkey FOREIGN KEY (parent_code) REFERENCES t(code)",
            "u_code_fkey FOREIGN KEY (code) REFERENCES t(code)");
    assertRefused(oldApp, "INSERT INTO u VALUES (2, 2)", "foreign key");
  }

  @Test
  void tableThatTheNextPlanLeavesOutStaysRolledBack() {
    migrateTo(Phase.DUAL_SHAPE, TWIN_TABLES, TWIN_PLAN);
    newApp.execute("UPDATE u_v2.u SET number = 8 WHERE id = 1");
    shard.rollBackTo(Phase.BASELINE);
    shard.startMigration(HEADER + "  - " + TO_NUMBER);
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    assertThat(shard.getEpoch().tables())
        .extracting(Table::isRolledBack)
        .containsExactly(false, true);
    discardShape();
    assertThat(oldApp.queryTexts("SELECT number || code FROM t JOIN u USING (id)"))
        .containsExactlyInAnyOrder("18", "24");
  }

  @Test
  void tablesWhoseViewsWouldShareASchemaAreRefused() {
    shard.createTables(TWIN_TABLES + "CREATE TABLE public_t (LIKE t INCLUDING ALL)");
    String plan =
        TWIN_PLAN.replace("table: t", "table: public.t").replace("table: u", "table: public_t");
    assertThatThrownBy(() -> shard.inspectPlan(plan)).hasMessageContaining("public_t_v2 twice");
  }

  @Test
  @ExpectedFailure("the result of a cascading update")
  void keyThatTheOldTypeRoundsCascades() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE); INSERT INTO t VALUES (1, 1);
        CREATE TABLE u (id int PRIMARY KEY, code int REFERENCES t (code) ON UPDATE CASCADE); INSERT INTO u TABLE t
        """,
        formatTwinPlan(TO_NUMBER.replace("int", "numeric")));
    SqlSession app = shard.connect(Site.A, "app", VIEW_PATH);
    assertThat(catchThrowable(() -> app.execute("UPDATE t SET number = 2.25")))
        .as("the result of a cascading update")
        .isNull();
  }

  @Test
  void planCheckNamesTheTable() {
    shard.createTables(TABLES + TWIN_TABLES + "CREATE TABLE keyless (code text)");
    String header = PLAN_HEADER + "tables:\n";
    assertThat(describePlanBlockers(header + CUSTOMERS)).contains("orders_customer_code_fkey");
    assertThat(describePlanBlockers(TWIN_PLAN.replace("table: u", "table: keyless")))
        .startsWith("table keyless: ")
        .contains("primary-key");
    assertThatThrownBy(() -> shard.inspectPlan(TWIN_PLAN.replace("table: u", "table: public.t")))
        .hasMessageContaining("twice");
    assertThatThrownBy(
            () ->
                shard.inspectPlan(formatTwinPlan("add_index: {name: by_code, definition: (code)}")))
        .hasMessageContaining("by_code is taken");
    String reference =
        header
            + CUSTOMERS
            + "    drop_dependents: [customers_code_key]\n"
            + ORDERS
            + "    constraints: [{name: k, definition: '%s'}]";
    assertThatThrownBy(() -> shard.inspectPlan(reference.formatted(FOREIGN_KEY)))
        .hasMessageContaining("table customers has no unique index");
    assertThatThrownBy(
            () -> shard.inspectPlan(reference.formatted(FOREIGN_KEY.replace("(token)", "(code)"))))
        .hasMessageContaining("table customers lacks one of the referenced columns [code]");
    shard.startMigration(TWIN_PLAN);
    assertThatThrownBy(() -> shard.inspectPlan(HEADER + "  - " + TO_NUMBER))
        .hasMessageContaining("cannot change 'table' from t, u to t");
  }

  @Test
  void failedAndLossyRowsOfEachTableAreFound() {
    migrateTo(
        Phase.EXPAND,
        TWIN_TABLES + "UPDATE t SET code = '01' WHERE id = 1; UPDATE u SET code = 'x' WHERE id = 2",
        TWIN_PLAN);
    shard.waitUntil(() -> shard.describeBlockers().contains("table u: the plan cannot translate"));
    oldApp.execute(
        "UPDATE u SET code = '04' WHERE id = 2; INSERT INTO u VALUES (3, '05'); UPDATE t SET code = 'y' WHERE id = 2");
    shard.waitUntil(() -> shard.describeBlockers().contains("table t: the plan cannot translate"));
    oldApp.execute("UPDATE t SET code = '2' WHERE id = 2");
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(shard.verifyRows().checkedCount()).isEqualTo(5);
    assertThat(shard.fenceLoss()).isEqualTo(3);
    for (String table : List.of("t", "u")) {
      assertRefused(
          oldApp, "UPDATE " + table + " SET code = '07' WHERE id = 1", "cannot be recovered");
    }
  }

  @Test
  void queuedTextIsRefinedInItsOwnTable() {
    String plan = readAddressPlan();
    String operations = plan.substring(plan.indexOf("operations:")).indent(4);
    migrateTo(
        Phase.DUAL_SHAPE,
        ADDRESS_TABLE + "; CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u TABLE t",
        PLAN_HEADER + "tables:\n  - table: t\n" + operations + "  - table: u\n" + operations);
    oldApp.execute(
        "UPDATE u SET address = '2 Oak St, Salem, MA 01970'; INSERT INTO t VALUES (2, '3 Ash St, Lowell, MA 01852')");
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t_v2.t UNION ALL SELECT city FROM u_v2.u"))
        .containsExactlyInAnyOrder("Boston", "Lowell", "Salem");
  }

  @Test
  void writeOfAnyTableIsUseOfItsShape() {
    migrateTo(Phase.DUAL_SHAPE, TWIN_TABLES, TWIN_PLAN);
    Duration quietTime = Duration.ofSeconds(2);
    shard.waitUntil(() -> shard.getIdleTime("u", "v1").compareTo(quietTime) > 0);
    // The last statement of the session names no column, so only the counters show the write.
    oldApp.execute(
        "DO 'BEGIN INSERT INTO u VALUES (9, 9); END'; SELECT pg_stat_force_next_flush()");
    shard.waitUntil(() -> shard.getIdleTime("u", "v1").compareTo(quietTime) < 0);
  }

  @Test
  void lockOfOneTableHoldsThePhaseOfAll() {
    migrateTo(Phase.EXPAND, TWIN_TABLES, TWIN_PLAN);
    Transition advance = new Transition.Advance(false);
    shard.awaitGates(advance);
    owner.execute("BEGIN; LOCK u IN ACCESS SHARE MODE");
    shard.commitTransition(advance);
    awaitProblem("lock timeout on table public.u");
    assertRefused(newApp, "UPDATE t SET number = 5", "view");
    owner.execute("COMMIT");
    shard.awaitEpoch(Site.A);
    newApp.execute("UPDATE t SET number = 5; UPDATE u_v2.u SET number = 6");

    // A rollback needs no lock.
    owner.execute("BEGIN; LOCK u IN ACCESS SHARE MODE");
    shard.rollBackTo(Phase.BASELINE);
    assertRefused(newApp, "UPDATE t SET number = 7", "view");
    assertRefused(newApp, "UPDATE u_v2.u SET number = 7", "view");
    owner.execute("COMMIT");
    discardShape();
    assertThat(shard.getEpoch().tables()).allMatch(table -> table.migration() == null);
    assertThat(
            oldApp.queryTexts(
                "SELECT DISTINCT to_jsonb(rows) - 'id' FROM (TABLE t UNION TABLE u) AS rows"))
        .containsExactlyInAnyOrder("{\"code\": \"5\"}", "{\"code\": \"6\"}");
  }

  /**
   * The operator's lock timeout exceeds deadlock_timeout, at which the client would be the victim.
   */
  @Test
  void clientThatLocksInTheOtherOrderIsNoDeadlockVictim() {
    migrateTo(Phase.EXPAND, TWIN_TABLES, TWIN_PLAN);
    stopDriver();
    executeAsAdmin("UPDATE twoshape.control SET lock_timeout_ms = 2000 RETURNING 1");
    // A session of shard.connect() would repeat the request if it were the victim.
    SqlSession driver = new SqlSession(shard.shard.getUrl(Site.A), "test", Duration.ofMinutes(1));
    String waits =
        "SELECT relname FROM pg_locks JOIN pg_class ON oid = relation WHERE NOT granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())";
    owner.execute("BEGIN; LOCK t, u IN ACCESS SHARE MODE");
    CompletableFuture<Void> request =
        CompletableFuture.runAsync(
            () -> {
              try (driver) {
                driver.execute("SELECT twoshape.lock_tables('{public.t, public.u}', '{}')");
              } catch (DatabaseException e) {
                assertThat(e.getSqlState()).isEqualTo("55P03");
              }
            },
            Thread::startVirtualThread);
    shard.waitUntil(() -> request.isDone() || !owner.queryTexts(waits).isEmpty());
    // The driver's order is random.
    Object[] order =
        owner.queryTexts(waits).contains("t") ? new Object[] {"u", "t"} : new Object[] {"t", "u"};
    CompletableFuture<Void> client =
        CompletableFuture.runAsync(
            () ->
                oldApp.execute(
                    "BEGIN; UPDATE %s SET code = code; UPDATE %s SET code = code; COMMIT"
                        .formatted(order)),
            Thread::startVirtualThread);
    shard.waitUntil(() -> client.isDone() || owner.queryTexts(waits).size() == 2);
    owner.execute("COMMIT");
    assertThatCode(client::join).doesNotThrowAnyException();
    request.join();
  }

  /** Each client restarts its transaction while the other holds a table, so both are never free. */
  @Test
  @ExpectedFailure("the applied epoch after an open table-lock gate")
  void openGatePredictsThePhaseChangeUnderOppositeLockOrders() {
    migrateTo(Phase.EXPAND, TWIN_TABLES, TWIN_PLAN);
    Transition advance = new Transition.Advance(false);
    SqlSession driver = shard.connect(Site.A, "twoshape", "public");
    oldApp.execute("BEGIN; SELECT FROM t");
    owner.execute("BEGIN; SELECT FROM u");
    runUnderWriter(
        () -> {
          oldApp.execute("SELECT FROM u; COMMIT; BEGIN; SELECT FROM t");
          owner.execute("SELECT pg_sleep(0.005); SELECT FROM t; COMMIT; BEGIN; SELECT FROM u");
        },
        () -> {
          // The gate's last probe may precede the clients' first transactions.
          for (String table : List.of("t", "u")) {
            shard.waitUntil(
                () ->
                    driver.queryBoolean(
                        "SELECT twoshape.probe_table_lock(?::regclass) IS NULL", table));
          }
          shard.awaitGates(advance);
          shard.commitTransition(advance);
          awaitProblem("lock timeout on table");
          // The driver repeats its attempt meanwhile.
          driver.execute("SELECT pg_sleep(2)");
          assertThat(driver.queryLong("SELECT script_epoch FROM twoshape.control"))
              .as("the applied epoch after an open table-lock gate")
              .isEqualTo(shard.getEpoch().number());
        });
  }

  @Test
  void viewOverBothTablesIsReplacedAndATableIsRenamed() throws Exception {
    String tables =
        TWIN_TABLES
            + "CREATE VIEW pairs AS SELECT t.code AS first, u.code AS second FROM t JOIN u USING (id);";
    String view =
        "CREATE OR REPLACE VIEW pairs AS SELECT t.label AS first, w.label AS second FROM t JOIN w USING (id)";
    String plan =
        formatTwinPlan(
                "rename_column: {from: code, to: label}\n      - replace_dependents: {views: [pairs], sql: '%s'}"
                    .formatted(view))
            + "      - rename_table: {to: w}\n"
            + TABLE_ACCESS;
    migrateTo(Phase.CONTRACT, tables, plan);
    shard.cleanUp();
    assertThat(SchemaDumps.dumpSchema(shard, Site.A))
        .containsExactlyElementsOf(
            SchemaDumps.dumpOfflineSchema(
                tables
                    + "ALTER TABLE t RENAME code TO label; ALTER TABLE u RENAME code TO label; ALTER TABLE u RENAME TO w;"
                    + view));
  }

  private static String formatTwinPlan(String operation) {
    return PLAN_HEADER
        + "tables:\n  - table: t\n    operations:\n      - %1$s\n  - table: u\n    operations:\n      - %1$s\n"
            .formatted(operation);
  }

  /** Successive transactions lock the tables in opposite orders. */
  private void writeTransaction(SqlSession session, boolean isNewVersion) {
    int id = lastId.incrementAndGet();
    session.execute("BEGIN");
    if (id % 2 == 0) {
      session.execute("SELECT FROM orders WHERE id = 1");
    }
    session.execute(
        "INSERT INTO customers (id, %s, score) VALUES (%s, md5('%2$s')::uuid, 0)"
            .formatted(isNewVersion ? "token" : "code", id));
    session.execute(
        "INSERT INTO orders (id, %s) VALUES (%s, md5('%2$s')::uuid, 0)"
            .formatted(isNewVersion ? "customer_token, grams" : "customer_code, weight", id));
    session.execute(
        "UPDATE orders SET %s WHERE id = %s"
            .formatted(isNewVersion ? "grams = id * 1000" : "weight = id", id));
    session.execute("UPDATE customers SET score = id WHERE id = " + id);
    session.execute("COMMIT");
    committedIds.add(id);
    session.execute("SELECT pg_sleep(0.03)");
  }

  /** At least one transaction precedes {@code steps}, and one follows them. */
  private void runUnderWriter(boolean isNewVersion, Runnable steps) {
    SqlSession session =
        shard.connect(shard.getEpoch().primarySite(), "app", isNewVersion ? VIEW_PATH : "public");
    runUnderWriter(() -> writeTransaction(session, isNewVersion), steps);
  }
}
