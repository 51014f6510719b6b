package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.row.RowProblem;
import io.twoshape.postgres.sql.SqlSession;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;

/** A database whose table t migrates from shape v1 to v2, with a session for each user of it. */
abstract class ShapeFixture {
  static final String HEADER = "name: change\ntable: t\nfrom: v1\nto: v2\noperations:\n";
  static final String GRAMS_PLAN =
      HEADER
          + "  - transform: {columns: [weight], into: [{name: grams, type: integer}], up: {grams: weight * 1000}, down: {weight: grams / 1000}}\n";

  /** The example's join in release 0.4.0, whose order differs from the translator's. */
  static final String US_ORDER_JOIN =
      "concat_ws(', ', street, unit, city, nullif(concat_ws(' ', region, postal_code), ''), country)";

  static final String TABLE_ACCESS = "access: table\n";

  /** Changes the unit and keeps the name, so that a statement in the wrong shape still runs. */
  static final String SAME_NAME_PLAN = GRAMS_PLAN.replace("grams", "weight");

  static final String WEIGHT_TABLE =
      "CREATE TABLE t (id int PRIMARY KEY, weight bigint, note text); INSERT INTO t VALUES (1, 5)";
  static final String ADDRESS_TABLE =
      "CREATE TABLE t (id int PRIMARY KEY, address text); INSERT INTO t VALUES (1, '1 Elm St, Boston, MA 02108')";

  static final String PARTITIONED_TABLE =
      """
      CREATE TABLE t (id int PRIMARY KEY, weight bigint, address text) PARTITION BY RANGE (id);
      CREATE TABLE t_low PARTITION OF t FOR VALUES FROM (0) TO (100); CREATE TABLE t_high PARTITION OF t FOR VALUES FROM (100) TO (200);
      INSERT INTO t VALUES (1, 5, '1 Elm St, Boston, MA 02108')
      """;

  @AutoClose final DrivenShard shard = new DrivenShard();
  final SqlSession oldApp = shard.connect(Site.A, "app", "public");
  final SqlSession newApp = shard.connect(Site.A, "app", "t_v2, public");
  final SqlSession owner = shard.connect(Site.A, "owner", "public");

  ShapeFixture() throws Exception {}

  /** Returns the shipped address plan for table t, without its move, and with a view. */
  static String readAddressPlan() {
    try {
      return Files.readString(Path.of("../examples/postgres/split-address.yaml"))
          .replace("table: shipments", "table: t")
          .replace("target_site: b\n", "")
          .replace(TABLE_ACCESS, "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As {@link #readAddressPlan}, with another join. */
  static String readAddressPlan(String sqlJoin) {
    return readAddressPlan().replaceFirst("(?s)sql_join:.*", "sql_join: " + sqlJoin + "\n");
  }

  static void assertRefused(SqlSession session, String sql, String expectedMessage) {
    assertThatThrownBy(() -> session.execute(sql), sql).hasMessageContaining(expectedMessage);
  }

  /** At least one write precedes {@code steps}, and one follows them. */
  static void runUnderWriter(Runnable write, Runnable steps) {
    AtomicBoolean isRunning = new AtomicBoolean(true);
    write.run();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              while (isRunning.get()) {
                write.run();
              }
              write.run();
            },
            Thread::startVirtualThread);
    try {
      steps.run();
    } finally {
      isRunning.set(false);
    }
    writer.join();
  }

  final void migrateTo(Phase phase, String tables, String plan) {
    shard.createTables(tables);
    shard.startMigration(plan);
    shard.advanceTo(phase);
  }

  final void executeAsAdmin(String sql) {
    var _ = shard.queryAsAdmin(Site.A, sql);
  }

  final String describePlanBlockers(String plan) {
    return String.join("\n", shard.inspectPlan(plan).blockers());
  }

  /** Returns once the driver's last statement has ended. */
  final void stopDriver() {
    shard.endTerm();
    awaitCondition(
        "NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND usename = 'twoshape')");
  }

  final void emptyDatabase() {
    stopDriver();
    executeAsAdmin("DROP SCHEMA twoshape, twoshape_table_1, t_v2 CASCADE; DROP TABLE t");
  }

  final List<Object> listProblemKeys(RowProblem problem) {
    List<Object> keys = new ArrayList<>();
    new PostgresRowSource(List.of(shard.shard), shard.getEpoch())
        .listProblemRows(
            shard.getEpoch().tables().getFirst(),
            problem,
            page -> page.forEach(row -> keys.add(row.key())));
    return keys;
  }

  final void discardShape() {
    shard.applyTransition(new Transition.Discard(null));
    shard.finishPurge();
  }

  final void awaitContractUpgrade() {
    awaitCondition("has_required_triggers FROM twoshape.control");
  }

  final void awaitRefinement() {
    awaitCondition("NOT EXISTS (TABLE twoshape.queue)");
  }

  /** Waits until a statement that contains {@code function} waits for a lock. */
  final void awaitLockWait(String function) {
    awaitCondition(
        "EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock' AND query ~ '"
            + function
            + "')");
  }

  final void awaitCondition(String condition) {
    try (SqlSession admin = shard.connect(Site.A, "admin", "public")) {
      shard.waitUntil(() -> admin.queryBoolean("SELECT " + condition));
    }
  }

  final void awaitProblem(String expectedText) {
    shard.waitUntil(() -> shard.listProblems().toString().contains(expectedText));
  }
}
