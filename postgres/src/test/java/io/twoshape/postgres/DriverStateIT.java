package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

/** The schema twoshape among the database's other users and tools. */
final class DriverStateIT extends ShapeFixture {
  DriverStateIT() throws Exception {}

  @Test
  void onlyTheDriverWritesItsState() {
    executeAsAdmin(
        """
        ALTER DEFAULT PRIVILEGES FOR ROLE twoshape GRANT ALL ON TABLES TO app;
        ALTER DEFAULT PRIVILEGES FOR ROLE twoshape GRANT ALL ON FUNCTIONS TO app;
        ALTER DEFAULT PRIVILEGES FOR ROLE twoshape GRANT ALL ON SCHEMAS TO app
        """);
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan());
    assertRefused(oldApp, "UPDATE twoshape.epochs SET script = ''", "permission denied");
    assertRefused(oldApp, "SELECT twoshape.enqueue_row(2, '{}', NULL)", "does not exist");
    assertRefused(oldApp, "SELECT twoshape.enqueue_row(2, '{}', NULL, NULL)", "permission denied");
    assertRefused(
        oldApp,
        "CREATE TEMP TABLE own (LIKE t); CREATE TRIGGER own BEFORE INSERT ON own FOR EACH ROW EXECUTE FUNCTION twoshape_table_1.translate_row()",
        "permission denied");
    assertRefused(oldApp, "TABLE twoshape.queue", "permission denied");
    assertRefused(oldApp, "CREATE TABLE twoshape.extra ()", "permission denied");
    assertRefused(
        shard.connect(Site.A, "admin", "public"),
        "SET ROLE pg_write_all_data; UPDATE twoshape.control SET script_epoch = 0",
        "permission denied");
    oldApp.execute("UPDATE t SET address = '2 Oak Ave, Salem, OR 97301'");
    shard.waitUntil(() -> newApp.queryBoolean("SELECT city = 'Salem' FROM t"));
  }

  @Test
  void publicationOfAllTablesDoesNotBlockARollback() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    executeAsAdmin("CREATE PUBLICATION changes FOR ALL TABLES");
    shard.rollBackTo(Phase.BASELINE);
    assertRefused(newApp, "UPDATE t SET grams = 1", "cannot update view");
  }

  @Test
  void remedyForAnotherClustersStateLeavesARolledBackTableWritable() {
    migrateTo(Phase.EXPAND, ADDRESS_TABLE, readAddressPlan());
    shard.rollBackTo(Phase.BASELINE);
    stopDriver();
    SqlSession admin = shard.connect(Site.A, "admin", "public");
    String message =
        assertThrows(
                DatabaseException.class,
                () -> DriverSchema.readControlRow(admin, "another cluster"))
            .getMessage();
    admin.execute(message.substring(message.indexOf("DROP SCHEMA")));
    assertThat(oldApp.queryTexts("UPDATE t SET address = 'x' RETURNING address"))
        .containsExactly("x");
  }

  @Test
  void databaseThatAwaitsItsRestoreIsLeftEmpty() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    emptyDatabase();
    shard.startNextTerm();
    awaitProblem("has lost schema twoshape");
    assertThat(owner.queryBoolean("SELECT to_regnamespace('twoshape') IS NULL")).isTrue();
  }
}
