package io.twoshape.postgres.term;

import com.google.common.base.Stopwatch;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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
  private final Deque<IdleSession> idleSessions = new ConcurrentLinkedDeque<>();

  /**
   * Steps take turns with this permit. Otherwise simultaneous ones would keep spare sessions open.
   */
  private final Semaphore permit = new Semaphore(1, true);

  private volatile @Nullable SqlSession permitHolder;

  SessionPool(ShardTerm term, Site site) {
    this.term = term;
    this.site = site;
  }

  SqlSession acquireSession(Duration timeout) {
    boolean hasPermit = false;
    try {
      hasPermit = permit.tryAcquire(RELEASE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      // The step's next statement fails.
      Thread.currentThread().interrupt();
    }
    IdleSession idle = idleSessions.pollFirst();
    SqlSession session = idle == null ? term.createSession(site, timeout) : idle.session();
    session.setTimeout(timeout);
    if (hasPermit) {
      permitHolder = session;
    }
    return session;
  }

  void releaseSession(SqlSession session) {
    boolean hasPermit = session.equals(permitHolder);
    if (hasPermit) {
      permitHolder = null;
    }
    idleSessions.addFirst(new IdleSession(session, Stopwatch.createStarted()));
    if (hasPermit) {
      permit.release();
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
}
