package io.twoshape.postgres.term;

import com.google.common.base.Stopwatch;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The sessions that a controller's steps share at one site. It grows while a step is slow, so no
 * step holds up another, and shrinks to one session afterwards. It is thread-safe.
 */
final class SessionPool {
  /** Most steps end sooner than this, and a new session costs more than they do. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofMillis(100);

  private record IdleSession(SqlSession session, Stopwatch idleTime) {}

  private final ShardTerm term;
  private final Site site;
  private final BlockingDeque<IdleSession> idleSessions = new LinkedBlockingDeque<>();
  private final AtomicInteger borrowerCount = new AtomicInteger();

  SessionPool(ShardTerm term, Site site) {
    this.term = term;
    this.site = site;
  }

  SqlSession acquireSession(Duration timeout) {
    long waitMillis = borrowerCount.getAndIncrement() == 0 ? 0 : RELEASE_TIMEOUT.toMillis();
    IdleSession idle = null;
    try {
      idle = idleSessions.pollFirst(waitMillis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      // The step's next statement fails.
      Thread.currentThread().interrupt();
    }
    SqlSession session = idle == null ? term.createSession(site, timeout) : idle.session();
    session.setTimeout(timeout);
    return session;
  }

  void releaseSession(SqlSession session) {
    idleSessions.addFirst(new IdleSession(session, Stopwatch.createStarted()));
    borrowerCount.decrementAndGet();
  }

  /** Closes the sessions that have been unused for {@code idleTimeMin}. */
  void closeIdleSessions(Duration idleTimeMin) {
    for (IdleSession idle : idleSessions) {
      if (idle.idleTime().elapsed().compareTo(idleTimeMin) >= 0 && idleSessions.remove(idle)) {
        idle.session().close();
      }
    }
  }
}
