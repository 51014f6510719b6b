package io.twoshape.postgres.term;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats one job for a shard until the term ends, and keeps its last failure. A {@link
 * StepScheduler} runs its steps or, after {@link #start}, a thread of its own.
 */
public abstract class Reconciler {
  /**
   * The delay of a step that has nothing to do until its inputs change. It still ends, in case the
   * probe has missed a change.
   */
  protected static final Duration IDLE_DELAY = Duration.ofMinutes(1);

  protected static final Duration RETRY_DELAY = Duration.ofMillis(250);

  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

  /** Status lists a statement that has waited for longer. */
  private static final Duration STUCK_WAIT_TIME = Duration.ofSeconds(10);

  /** The SQLSTATE of a batch that has met a change of epoch, which is routine. */
  protected static final String BATCH_NOT_CURRENT = "TS001";

  /** Only a session of kind {@code UNTIMED} may wait for long without being reported as stuck. */
  private enum SessionKind {
    OWN,
    SHARED,
    TEMPORARY,
    UNTIMED
  }

  private record SessionKey(Site site, int workerIndex, SessionKind kind) {}

  protected final ShardTerm term;
  private final Duration statementTimeout;
  private final Map<SessionKey, SqlSession> sessions = new ConcurrentHashMap<>();
  private final Semaphore wakeUps = new Semaphore(0);
  private final Queue<SessionPool.Lease> leases = new ConcurrentLinkedQueue<>();
  private Map<Site, SessionPool> pools = Map.of();
  private boolean hasOwnSessions = true;
  private volatile @Nullable Thread stepThread;
  private volatile boolean stopped;
  private volatile Site lastSite = Site.A;
  private volatile String problem = "";
  private int failureCount;

  protected Reconciler(ShardTerm term, Duration statementTimeout) {
    this.term = term;
    this.statementTimeout = statementTimeout;
  }

  /** Runs the steps on a thread of their own. */
  public final void start() {
    Thread.startVirtualThread(this::repeatSteps);
  }

  /** Ends that thread's delay before the next step. */
  public final void wakeUp() {
    wakeUps.release();
  }

  public final void stop() {
    stopped = true;
    cancelStep();
    wakeUp();
  }

  /** Ends the step if its statement at {@code site} has waited for over {@code waitTimeMin}. */
  public final void cancelStepAt(Site site, Duration waitTimeMin) {
    sessions.forEach(
        (key, session) -> {
          if (key.site() == site && session.getWaitTime().compareTo(waitTimeMin) > 0) {
            cancelStep();
          }
        });
  }

  /** Returns why the last step failed, or that the current one is stuck. */
  public final Optional<String> findProblem() {
    for (Map.Entry<SessionKey, SqlSession> entry : sessions.entrySet()) {
      if (entry.getKey().kind() != SessionKind.UNTIMED
          && entry.getValue().getWaitTime().compareTo(STUCK_WAIT_TIME) > 0) {
        return Optional.of(
            term.shard()
                .locateMessage(
                    entry.getKey().site(),
                    "a statement of %s has waited for over %s s; pg_stat_activity shows whether it waits for a lock"
                        .formatted(getClass().getSimpleName(), STUCK_WAIT_TIME.toSeconds())));
      }
    }
    return Optional.of(problem).filter(text -> !text.isEmpty());
  }

  /** Moves toward {@code orders}, and returns the delay before the next step. */
  protected abstract Duration runStep(Orders orders) throws InterruptedException;

  /** Returns whether a command waits for this reconciler's next step. */
  boolean isAwaited(Orders orders) {
    return false;
  }

  /** Is called when a step has failed with {@code error}. */
  protected void onFailure(DatabaseException error) {}

  /** Returns the delay after {@code failureCount} steps have failed in succession. */
  protected Duration computeRetryDelay(int failureCount) {
    return RETRY_DELAY;
  }

  protected final SqlSession getSession(Site site) {
    return getSession(site, 0);
  }

  protected final SqlSession getSession(Site site, int workerIndex) {
    if (!hasOwnSessions) {
      return borrowSession(site, workerIndex);
    }
    lastSite = site;
    return sessions.computeIfAbsent(
        new SessionKey(site, workerIndex, SessionKind.OWN),
        _ -> createOwnSession(site, statementTimeout));
  }

  protected SqlSession createOwnSession(Site site, Duration timeout) {
    return term.createSession(site, timeout);
  }

  /**
   * Returns a session for finding out whether there is work, which mostly there is not. It opens
   * none of this reconciler's own, and the caller must change none of its state.
   */
  protected final SqlSession getSharedSession(Site site) {
    return pools.isEmpty() || sessions.containsKey(new SessionKey(site, 0, SessionKind.OWN))
        ? getSession(site)
        : borrowSession(site, 0);
  }

  private SqlSession borrowSession(Site site, int workerIndex) {
    lastSite = site;
    SessionKey key = new SessionKey(site, workerIndex, SessionKind.SHARED);
    SqlSession session = sessions.get(key);
    // Only one thread uses a key, and the pool may block, which computeIfAbsent forbids.
    if (session == null) {
      SessionPool.Lease lease =
          Objects.requireNonNull(pools.get(site)).acquireLease(statementTimeout);
      leases.add(lease);
      session = lease.session();
      sessions.put(key, session);
    }
    return session;
  }

  /** For statements that scan a whole table. {@link #cancelStepAt} still ends them. */
  protected final void runWithoutTimeout(Site site, Consumer<SqlSession> action) {
    runWithoutTimeout(site, 0, action);
  }

  /** As above, for one of several threads. */
  protected final void runWithoutTimeout(Site site, int workerIndex, Consumer<SqlSession> action) {
    var _ =
        callWithSession(
            new SessionKey(site, workerIndex, SessionKind.UNTIMED),
            term.createSession(site, Duration.ZERO),
            session -> {
              action.accept(session);
              return true;
            });
  }

  /** Watches {@code session} like this reconciler's own during {@code action}, and closes it. */
  protected final <T> T callWithSession(
      Site site, SqlSession session, Function<SqlSession, T> action) {
    return callWithSession(new SessionKey(site, 0, SessionKind.TEMPORARY), session, action);
  }

  private <T> T callWithSession(
      SessionKey key, SqlSession session, Function<SqlSession, T> action) {
    lastSite = key.site();
    try (session) {
      sessions.put(key, session);
      return action.apply(session);
    } finally {
      sessions.remove(key);
    }
  }

  /** Closes this reconciler's own sessions. A pool closes its idle ones by itself. */
  protected final void closeSessions() {
    for (SessionKey key : List.copyOf(sessions.keySet())) {
      if (key.kind() == SessionKind.OWN) {
        Optional.ofNullable(sessions.remove(key)).ifPresent(SqlSession::close);
      }
    }
  }

  /** With {@code hasOwnSessions}, only {@link #getSharedSession} uses {@code pools}. */
  final void usePools(Map<Site, SessionPool> pools, boolean hasOwnSessions) {
    this.pools = pools;
    this.hasOwnSessions = hasOwnSessions;
  }

  /** Runs one step on the caller's virtual thread, and returns the delay before the next. */
  final Duration tryStep() {
    stepThread = Thread.currentThread();
    try {
      Duration delay = stopped ? IDLE_DELAY : runStep(term.orders().get());
      problem = "";
      failureCount = 0;
      return delay;
    } catch (InterruptedException e) {
      return RETRY_DELAY;
    } catch (RuntimeException e) {
      return recordFailure(e);
    } finally {
      stepThread = null;
      sessions.keySet().removeIf(key -> key.kind() == SessionKind.SHARED);
      leases.forEach(SessionPool.Lease::release);
      leases.clear();
    }
  }

  /** Ends the running step. An interrupt also closes a socket on which it is blocked. */
  public final void cancelStep() {
    Thread thread = stepThread;
    if (thread != null) {
      thread.interrupt();
    }
  }

  private void repeatSteps() {
    try {
      while (!stopped) {
        wakeUps.drainPermits();
        try {
          var _ = wakeUps.tryAcquire(tryStep().toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
          // The interrupt was meant for the step.
        }
      }
    } finally {
      closeSessions();
    }
  }

  private Duration recordFailure(RuntimeException failure) {
    DatabaseException error = failure instanceof DatabaseException cause ? cause : null;
    if (Thread.currentThread().isInterrupted()
        || stopped
        || (error != null && error.getSqlState().equals(BATCH_NOT_CURRENT))) {
      return Duration.ofMillis(20);
    }
    String message =
        term.shard()
            .locateMessage(lastSite, error == null ? failure.toString() : error.getMessage());
    if (!message.equals(problem)) {
      LOG.warn("{}: {}", getClass().getSimpleName(), message, error == null ? failure : null);
    }
    problem = message;
    if (error != null) {
      onFailure(error);
    }
    return computeRetryDelay(++failureCount);
  }
}
