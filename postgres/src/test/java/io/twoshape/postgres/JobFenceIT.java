package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A database refuses a worker's job once it has seen that job's successor. */
final class JobFenceIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @AutoClose private final DrivenShard shard = new DrivenShard();

  JobFenceIT() throws Exception {}

  @Test
  void successorEndsTheSessionsOfAStaleJobAndRefusesItsNewOnes() {
    shard.createTables(MoveFixture.NOTES);
    new MoveFixture(shard).prepareCutover();
    shard.endTerm();
    ShardTerm stale = createJob(10);
    ShardTerm successor = createJob(11);
    try (SqlSession staleSession = stale.createSession(Site.A, TIMEOUT);
        SqlSession successorSession = successor.createSession(Site.A, TIMEOUT)) {
      staleSession.execute(stale.formatFence(shard.getEpoch()));
      // A frozen worker holds the lock of its batch.
      staleSession.execute("BEGIN; " + stale.formatFence(shard.getEpoch()));

      successorSession.execute(successor.formatFence(shard.getEpoch()));

      assertThatThrownBy(() -> staleSession.execute("COMMIT"))
          .isInstanceOf(DatabaseException.class);
      assertThatThrownBy(() -> staleSession.execute(stale.formatFence(shard.getEpoch())))
          .hasMessageContaining("job 10 is not current");
      assertThatThrownBy(() -> staleSession.execute(stale.formatCommand(shard.getEpoch())))
          .hasMessageContaining("job 10 is not current");
      assertThatThrownBy(() -> staleSession.execute(stale.formatJobFence()))
          .hasMessageContaining("job 10 is not current");
      successorSession.execute(successor.formatJobFence());
    }
  }

  private ShardTerm createJob(long number) {
    return new ShardTerm(shard.shard, shard.getTerm(), number, () -> fail("no orders"), () -> {});
  }
}
