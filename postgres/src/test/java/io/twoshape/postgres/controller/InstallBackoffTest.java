package io.twoshape.postgres.controller;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class InstallBackoffTest {
  @Test
  void failedAttemptDelaysOnlyItsOwnEpoch() {
    InstallBackoff backoff = new InstallBackoff();
    DatabaseException failure = new DatabaseException("lock timeout");
    SqlSession unconnected =
        new SqlSession(DatabaseUrl.parse("postgresql://app@127.0.0.1/shop"), "test", Duration.ZERO);
    Runnable attempt =
        () -> {
          // This is the highest lock_timeout_ms.
          Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
          throw failure;
        };
    backoff.requireEndedBreak(3);
    assertThatThrownBy(() -> backoff.runAttempt(unconnected, attempt)).isSameAs(failure);

    assertThatThrownBy(() -> backoff.requireEndedBreak(3)).isSameAs(failure);
    assertThatCode(() -> backoff.requireEndedBreak(4)).doesNotThrowAnyException();
  }
}
