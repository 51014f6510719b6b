package io.twoshape.postgres.term;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that repeats one job for a shard until the term ends, and keeps its last failure. */
public abstract class Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** The SQLSTATE of a batch that has met a change of epoch, which is routine. */
  private static final String BATCH_NOT_CURRENT = "TS001";

  private record SessionKey(Site site, int workerIndex) {}

  protected final ShardTerm term;
  private final Duration statementTimeout;
  private final Map<SessionKey, SqlSession> sessions = new ConcurrentHashMap<>();
  private final Semaphore wakeUps = new Semaphore(0);
  private final Thread thread = Thread.ofVirtual().unstarted(this::repeatSteps);
  private volatile boolean stopped;
  private volatile Site lastSite = Site.A;
  private volatile String problem = "";

  protected Reconciler(ShardTerm term, Duration statementTimeout) {
    this.term = term;
    this.statementTimeout = statementTimeout;
  }

  public final void start() {
    thread.start();
  }

  public final void stop() {
    stopped = true;
    // This also closes a socket on which the thread is blocked.
    thread.interrupt();
  }

  /** Ends a step that may be blocked on a database which no longer matters. */
  public final void cancelStep() {
    thread.interrupt();
  }

  /** Ends the delay before the next step. */
  public final void wakeUp() {
    wakeUps.release();
  }

  /** Returns why the last step failed. */
  public final Optional<String> findProblem() {
    return Optional.of(problem).filter(text -> !text.isEmpty());
  }

  /** Moves toward {@code orders}, and returns the delay before the next step. */
  protected abstract Duration runStep(Orders orders) throws InterruptedException;

  protected final SqlSession getSession(Site site) {
    return getSession(site, 0);
  }

  protected final SqlSession getSession(Site site, int workerIndex) {
    lastSite = site;
    return sessions.computeIfAbsent(
        new SessionKey(site, workerIndex), _ -> term.createSession(site, statementTimeout));
  }

  protected final void closeSessions() {
    sessions.values().forEach(SqlSession::close);
  }

  private void repeatSteps() {
    try {
      while (!stopped) {
        wakeUps.drainPermits();
        try {
          var _ = wakeUps.tryAcquire(tryStep().toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
          problem = "";
        }
      }
    } finally {
      closeSessions();
    }
  }

  private Duration tryStep() throws InterruptedException {
    try {
      Duration delay = runStep(term.orders().get());
      problem = "";
      return delay;
    } catch (RuntimeException e) {
      if (stopped
          || (e instanceof DatabaseException error
              && error.getSqlState().equals(BATCH_NOT_CURRENT))) {
        return Duration.ofMillis(20);
      }
      String message =
          term.shard()
              .locateMessage(
                  lastSite,
                  e instanceof DatabaseException error ? error.getMessage() : e.toString());
      if (!message.equals(problem)) {
        LOG.warn(
            "{}: {}",
            getClass().getSimpleName(),
            message,
            e instanceof DatabaseException ? null : e);
      }
      problem = message;
      return RETRY_DELAY;
    }
  }
}
