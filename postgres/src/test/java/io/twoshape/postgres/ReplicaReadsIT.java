package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

/** Reads of a migrating table on a physical replica. */
final class ReplicaReadsIT {
  @Test
  void bothShapesAreReadableWithTheTemporarySchemaFirst() throws Exception {
    try (TestServer server = TestServer.create();
        DrivenShard shard = new DrivenShard(server, TestServer.getShared(Site.B))) {
      shard.createTables(ShapeFixture.WEIGHT_TABLE);
      shard.startMigration(ShapeFixture.SAME_NAME_PLAN);
      try (TestReplica replica = new TestReplica(server)) {
        replica.startServer(TestServer.findFreePort());
        try (SqlSession app = replica.connect(shard.shard.getUrl(Site.A).database(), "app")) {
          app.execute("SET search_path = pg_temp, public");
          assertThat(app.queryLong("SELECT weight FROM t")).isEqualTo(5);
          app.execute("SET search_path = pg_temp, t_v2, public");
          assertThat(app.queryLong("SELECT weight FROM t")).isEqualTo(5000);
        }
      }
    }
  }
}
