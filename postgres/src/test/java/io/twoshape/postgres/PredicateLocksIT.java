package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

/** A serializable conversion leaves half of the server's predicate locks to the clients. */
final class PredicateLocksIT {
  @Test
  void conversionWaitsWhileHalfOfTheLocksAreInUse() throws Exception {
    try (TestServer server = TestServer.create()) {
      server.appendSettings("max_pred_locks_per_transaction = 10\nmax_connections = 40\n");
      server.crash();
      server.start();
      try (DrivenShard shard = new DrivenShard(server, TestServer.getShared(Site.B))) {
        shard.createTables(ShapeFixture.WEIGHT_TABLE + "; " + formatLoop("CREATE TABLE t%s ()"));
        SqlSession client = shard.connect(Site.A, "app", "public");
        client.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; " + formatLoop("TABLE t%s"));
        shard.startMigration(ShapeFixture.GRAMS_PLAN);
        new MoveFixture(shard).awaitProblem("half of the server's predicate locks are in use");
        assertThat(shard.queryAsAdmin(Site.A, "SELECT twoshape_stamp FROM t")).containsExactly("");

        client.execute("COMMIT");
        shard.advanceTo(Phase.DUAL_SHAPE);
        assertThat(client.queryLong("SELECT grams FROM t_v2.t")).isEqualTo(5000);
      }
    }
  }

  private static String formatLoop(String statement) {
    return "DO $$ BEGIN FOR index IN 1..201 LOOP EXECUTE format('%s', index); END LOOP; END $$"
        .formatted(statement);
  }
}
