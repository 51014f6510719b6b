package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Refinement reads its queue behind a cursor. */
final class QueueCursorIT extends ShapeFixture {
  private static final String INSERT =
      "INSERT INTO t SELECT id, id || ' Oak St, Boston, MA 02108' FROM generate_series(%s, %s) AS id";

  QueueCursorIT() throws Exception {
    migrateTo(Phase.DUAL_SHAPE, ADDRESS_TABLE, readAddressPlan());
  }

  @Test
  void entriesThatCommitAfterTheCursorHasPassedAreRefined() {
    List<SqlSession> writers =
        List.of(shard.connect(Site.A, "app", "public"), shard.connect(Site.A, "app", "public"));
    // Each has more entries than a batch, and the second one writes in a subtransaction.
    writers.getFirst().execute("BEGIN; " + INSERT.formatted(1000, 1499));
    writers.getLast().execute("BEGIN; SAVEPOINT s; " + INSERT.formatted(2000, 2499));
    for (int id = 2; id <= 4; id++) {
      oldApp.execute(INSERT.formatted(id, id));
      awaitRefinement();
    }
    writers.forEach(writer -> writer.execute("COMMIT"));
    awaitRefinement();
    assertThat(newApp.queryLong("SELECT count(*) FROM t WHERE city = 'Boston'")).isEqualTo(1004);
  }

  @Test
  void pollsDoNotReadTheDeadEntriesOfALongSnapshot() {
    owner.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");
    oldApp.execute(INSERT.formatted(1000, 3999));
    // A read of the queue would count as well.
    shard.waitUntil(() -> newApp.queryLong("SELECT count(city) FROM t") == 3001);
    awaitPollThatReadsNoEntry();
  }

  @Test
  void pollsDoNotReadTheEntriesOfAnOpenTransaction() {
    owner.execute("BEGIN; " + INSERT.formatted(1000, 3999));
    oldApp.execute(INSERT.formatted(2, 2));
    shard.waitUntil(() -> newApp.queryLong("SELECT count(city) FROM t") == 2);
    awaitPollThatReadsNoEntry();
    owner.execute("COMMIT");
    shard.waitUntil(() -> newApp.queryLong("SELECT count(city) FROM t") == 3002);
  }

  private void awaitPollThatReadsNoEntry() {
    SqlSession admin = shard.connect(Site.A, "admin", "public");
    String readCount =
        "SELECT pg_stat_get_tuples_returned('twoshape.queue'::regclass) + pg_stat_get_tuples_returned('twoshape.queue_pkey'::regclass)";
    String scanCount =
        "SELECT seq_scan + idx_scan FROM pg_stat_all_tables WHERE relid = 'twoshape.queue'::regclass";
    shard.waitUntil(
        () -> {
          long firstReadCount = admin.queryLong(readCount);
          long firstScanCount = admin.queryLong(scanCount);
          // Another session may report a scan, but not this many.
          shard.waitUntil(() -> admin.queryLong(scanCount) > firstScanCount + 10);
          return admin.queryLong(readCount) == firstReadCount;
        });
  }
}
