package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** A client that keeps writing at the current primary, and records what was acknowledged. */
final class MoveWriter implements AutoCloseable {
  private final DrivenShard shard;
  private final Set<String> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private final Thread thread;
  private volatile boolean stopped;

  /** {@code $ID} in {@code sql} stands for a new positive number in each write. */
  MoveWriter(DrivenShard shard, String sql) {
    this.shard = shard;
    thread = Thread.startVirtualThread(() -> repeatWrites(sql));
  }

  /** Waits until several more writes have been acknowledged. */
  void awaitWrites() {
    int expectedCount = acknowledgedIds.size() + 10;
    shard.waitUntil(() -> acknowledgedIds.size() >= expectedCount);
  }

  /** Stops, and requires that {@code idQuery} returns each acknowledged id at the primary. */
  void assertNoWriteIsLost(String idQuery) {
    awaitWrites();
    close();
    assertThat(Set.copyOf(shard.queryAsAdmin(shard.getEpoch().primarySite(), idQuery)))
        .containsAll(acknowledgedIds);
  }

  @Override
  public void close() {
    stopped = true;
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void repeatWrites(String sql) {
    SqlSession session = null;
    for (int id = 1; !stopped; id++) {
      if (session == null) {
        Site site = shard.getEpoch().primarySite();
        session = shard.getServer(site).connect(shard.shard.getUrl(site).database(), "app");
      }
      try {
        session.execute("SET search_path = public; " + sql.replace("$ID", Integer.toString(id)));
        acknowledgedIds.add(Integer.toString(id));
      } catch (DatabaseException e) {
        // A cutover ends the session.
        session.close();
        session = null;
      }
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
    if (session != null) {
      session.close();
    }
  }
}
