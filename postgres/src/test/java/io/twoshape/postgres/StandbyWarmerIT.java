package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StandbyWarmerIT {
  private static final String IS_WARM =
      "SELECT warm_start_time = pg_postmaster_start_time() FROM twoshape.control";

  @Test
  void restartedStandbyReadsTheTablesThatFitItsCache() throws Exception {
    try (TestServer server = TestServer.create();
        DrivenShard shard = new DrivenShard(TestServer.getShared(Site.A), server)) {
      shard.createTables(
          MoveFixture.NOTES
              + """
              INSERT INTO notes SELECT generate_series(1, 25000);
              CREATE TABLE large (id int PRIMARY KEY, body text);
              INSERT INTO large SELECT generate_series(1, 5000), repeat('x', 1000)
              """);
      new MoveFixture(shard).prepareCutover();
      shard.waitUntil(() -> shard.queryAsAdmin(Site.B, IS_WARM).contains("t"));
      server.appendSettings("effective_cache_size = 4MB\nautovacuum = off");
      server.runProgram("pg_ctl", "stop", "-D", "data", "-m", "fast");
      server.start();
      shard.waitUntil(() -> shard.queryAsAdmin(Site.B, IS_WARM).contains("t"));

      assertThat(explainLookup(shard, "notes", 24_000)).noneMatch(line -> line.contains("read="));
      assertThat(explainLookup(shard, "large", 4000)).anyMatch(line -> line.contains("read="));
    }
  }

  /** Returns the plan up to its section on planning, which may read the catalogs. */
  private static List<String> explainLookup(DrivenShard shard, String table, int id) {
    return shard
        .queryAsAdmin(
            Site.B, "EXPLAIN (ANALYZE, BUFFERS) SELECT * FROM " + table + " WHERE id = " + id)
        .stream()
        .takeWhile(line -> !line.startsWith("Planning"))
        .toList();
  }
}
