package io.twoshape.postgres.term;

import com.google.common.base.Stopwatch;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The sessions that some steps share at one site. A new session costs the server as much as
 * hundreds of polls, so the steps use one in turn. The next step opens another only when a lease
 * has long expired. An overloaded server thus gets one further session per lease, and not one per
 * waiting step. It is thread-safe.
 */
final class SessionPool {
  /** A borrowed session. The next step waits for its release until {@code expiryNanos}. */
  record Lease(SessionPool pool, SqlSession session, CountDownLatch released, long expiryNanos) {
    void release() {
      pool.idleSessions.addFirst(new IdleSession(session, Stopwatch.createStarted()));
      released.countDown();
    }
  }

  private record IdleSession(SqlSession session, Stopwatch idleTime) {}

  private final Function<Duration, SqlSession> createSession;
  private final Duration leaseTime;
  private final Duration growthDelay;
  private final Deque<IdleSession> idleSessions = new ConcurrentLinkedDeque<>();

  /** The first waiting step holds it. It guards {@link #lastLease}. */
  private final Lock waitLock = new ReentrantLock(true);

  private @Nullable Lease lastLease;

  /**
   * {@code createSession} takes the statement timeout. It is called once a lease has been expired
   * for {@code growthDelay}, whereas an idle session is used at the expiry.
   */
  SessionPool(
      Function<Duration, SqlSession> createSession, Duration leaseTime, Duration growthDelay) {
    this.growthDelay = growthDelay;
    this.createSession = createSession;
    this.leaseTime = leaseTime;
  }

  Lease acquireLease(Duration statementTimeout) {
    waitLock.lock();
    try {
      awaitLastLease(Duration.ZERO);
      if (idleSessions.isEmpty()) {
        awaitLastLease(growthDelay);
      }
      IdleSession idle = idleSessions.pollFirst();
      SqlSession session = idle == null ? createSession.apply(statementTimeout) : idle.session();
      session.setTimeout(statementTimeout);
      lastLease =
          new Lease(this, session, new CountDownLatch(1), System.nanoTime() + leaseTime.toNanos());
      return lastLease;
    } finally {
      waitLock.unlock();
    }
  }

  /** Closes the sessions that have been unused for {@code idleTimeMin}. */
  void closeIdleSessions(Duration idleTimeMin) {
    for (IdleSession idle : List.copyOf(idleSessions)) {
      if (idle.idleTime().elapsed().compareTo(idleTimeMin) >= 0 && idleSessions.remove(idle)) {
        idle.session().close();
      }
    }
  }

  private void awaitLastLease(Duration extension) {
    try {
      if (lastLease != null) {
        long remainingNanos = lastLease.expiryNanos() + extension.toNanos() - System.nanoTime();
        var _ = lastLease.released().await(remainingNanos, TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException e) {
      // The step's next statement fails.
      Thread.currentThread().interrupt();
    }
  }
}
