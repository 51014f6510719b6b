package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.NOTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Ordinary settings and schemas that must not stall a move. */
final class MoveProgressIT {
  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);

  MoveProgressIT() throws Exception {}

  @Test
  void copyIgnoresTheDatabasesTimeouts() {
    shard.createTables(NOTES + "INSERT INTO notes SELECT generate_series(1, 1000)");
    for (Site site : Site.values()) {
      move.runSql(
          site,
          "admin",
          "ALTER DATABASE $DATABASE SET idle_in_transaction_session_timeout = 300; ALTER DATABASE $DATABASE SET lock_timeout = 100");
    }
    shard.setRateLimit(1000);
    move.prepareCutover();
    assertThat(shard.queryAsAdmin(Site.B, "TABLE notes")).hasSize(1000);

    // The slot of a table's copy waits for each write transaction of the server.
    try (SqlSession writer = shard.getServer(Site.A).connect("postgres", "admin")) {
      writer.execute("BEGIN; SELECT pg_current_xact_id()");
      move.runDdl("CREATE TABLE t (id int PRIMARY KEY)", Site.values());
      move.runDdl("INSERT INTO t VALUES (1)", Site.A);
      String query =
          "SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE backend_type = 'walsender' AND waitstart < clock_timestamp() - interval '500 ms'";
      shard.waitUntil(() -> !shard.queryAsAdmin(Site.A, query).isEmpty());
      writer.execute("COMMIT");
    }
    shard.waitUntil(() -> shard.queryAsAdmin(Site.B, "TABLE t").contains("1"));
  }

  @Test
  void databaseWithManyRelationsMovesBackAfterContract() {
    shard.createTables(
        NOTES
            + "DO $$ BEGIN FOR index IN 1 .. 210 LOOP EXECUTE 'CREATE SEQUENCE counter_' || index; END LOOP; END $$; INSERT INTO notes VALUES (1)");
    shard.startMigration(MoveFixture.PLAN);
    shard.advanceTo(Phase.CONTRACT);
    ShapeFixture.assertRefused(
        shard.connect(Site.B, "owner", "public"),
        "CALL twoshape.move_table_back('notes_v2.notes')",
        "migrate cleanup");
    shard.startMigration("{name: back, table: notes, from: v2, target_site: a}");
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(shard.connect(Site.A, "app", "notes_v2").queryTexts("TABLE notes"))
        .containsExactly("1");
  }
}
