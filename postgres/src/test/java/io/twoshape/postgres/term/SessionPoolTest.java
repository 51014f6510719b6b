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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No session here runs a statement, so none connects. */
final class SessionPoolTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final List<SqlSession> sessions = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"PT1M, PT0S", "PT0S, PT1M"})
  void waitingStepsShareOneSessionHoweverLongTheQueueIs(Duration leaseTime, Duration growthDelay)
      throws InterruptedException {
    SessionPool pool = createPool(leaseTime, growthDelay);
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
    SessionPool pool = createPool(Duration.ofMillis(10), Duration.ZERO);
    SessionPool.Lease stuck = pool.acquireLease(TIMEOUT);
    for (int index = 0; index < 5; index++) {
      SessionPool.Lease lease = pool.acquireLease(TIMEOUT);
      assertThat(lease.session()).isNotSameAs(stuck.session());
      lease.release();
    }
    assertThat(sessions).hasSize(2);
  }

  private SessionPool createPool(Duration leaseTime, Duration growthDelay) {
    DatabaseUrl url = DatabaseUrl.parse("postgresql://twoshape@127.0.0.1/unused");
    return new SessionPool(
        timeout -> {
          sessions.add(new SqlSession(url, "twoshape test", timeout));
          return sessions.getLast();
        },
        leaseTime,
        growthDelay);
  }
}
