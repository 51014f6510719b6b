package io.twoshape.postgres.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class LoginLimiterTest {
  private static final Duration LONG_TIME = Duration.ofHours(1);

  @Test
  void loginWaitsUntilOneOfThoseInProgressHasEnded() throws Exception {
    LoginLimiter limiter = new LoginLimiter(LONG_TIME, LONG_TIME);
    FutureTask<Boolean> extraLogin = new FutureTask<>(() -> limiter.callLogin(() -> true));
    var _ = callInsideLogins(limiter, LoginLimiter.PERMIT_COUNT, () -> startBlocked(extraLogin));
    assertThat(extraLogin.get()).isTrue();
  }

  @Test
  void hungLoginsLoseTheirPermits() throws SQLException {
    LoginLimiter limiter = new LoginLimiter(Duration.ofMillis(1), LONG_TIME);
    assertThat(callInsideLogins(limiter, 3 * LoginLimiter.PERMIT_COUNT, () -> true)).isTrue();
  }

  @Test
  void failedLoginsDelayTheNextOneWhichAnInterruptEnds() {
    LoginLimiter limiter = new LoginLimiter(LONG_TIME, LONG_TIME);
    LoginLimiter.Login<Boolean> refusedLogin =
        () -> {
          throw new SQLException("too many clients");
        };
    assertThatThrownBy(() -> callInsideLogins(limiter, LoginLimiter.PERMIT_COUNT, refusedLogin))
        .hasMessage("too many clients");
    FutureTask<Boolean> extraLogin = new FutureTask<>(() -> limiter.callLogin(() -> true));
    startBlocked(extraLogin).interrupt();
    assertThatThrownBy(extraLogin::get).hasMessageContaining("interrupted");
  }

  @Test
  void databasesOfOneServerShareALimiter() {
    assertThat(getLimiter("127.0.0.1:1/first"))
        .isSameAs(getLimiter("127.0.0.1:1/second"))
        .isNotSameAs(getLimiter("127.0.0.1:2/first"));
  }

  private static LoginLimiter getLimiter(String location) {
    return LoginLimiter.getShared("test", DatabaseUrl.parse("postgresql://twoshape@" + location));
  }

  private static Thread startBlocked(FutureTask<Boolean> login) {
    Thread thread = Thread.ofPlatform().daemon().start(login);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> thread.getState() == Thread.State.WAITING || login.isDone());
    assertThat(login).isNotDone();
    return thread;
  }

  private static <T> T callInsideLogins(
      LoginLimiter limiter, int loginCount, LoginLimiter.Login<T> action) throws SQLException {
    return loginCount == 0
        ? action.call()
        : limiter.callLogin(() -> callInsideLogins(limiter, loginCount - 1, action));
  }
}
