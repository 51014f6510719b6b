package io.twoshape.postgres.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

/** No session here runs a statement, so none connects. */
final class SessionPoolTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final List<SqlSession> sessions = new ArrayList<>();

  @Test
  void waitingStepsShareOneSessionHoweverLongTheQueueIs() throws InterruptedException {
    SessionPool pool = createPool(Duration.ofMinutes(1));
    Callable<Boolean> step =
        () -> {
          SessionPool.Lease lease = pool.acquireLease(TIMEOUT);
          Thread.sleep(20);
          lease.release();
          return true;
        };
    var _ = ParallelCalls.runAll(Collections.nCopies(20, step));
    assertThat(sessions).hasSize(1);
  }

  @Test
  void stuckStepCostsOneFurtherSession() {
    SessionPool pool = createPool(Duration.ofMillis(10));
    SessionPool.Lease stuck = pool.acquireLease(TIMEOUT);
    for (int index = 0; index < 5; index++) {
      SessionPool.Lease lease = pool.acquireLease(TIMEOUT);
      assertThat(lease.session()).isNotSameAs(stuck.session());
      lease.release();
    }
    assertThat(sessions).hasSize(2);
  }

  private SessionPool createPool(Duration leaseTime) {
    DatabaseUrl url = DatabaseUrl.parse("postgresql://twoshape@127.0.0.1/unused");
    return new SessionPool(
        timeout -> {
          sessions.add(new SqlSession(url, "twoshape test", timeout));
          return sessions.getLast();
        },
        leaseTime);
  }
}
