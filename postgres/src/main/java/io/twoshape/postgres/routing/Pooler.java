package io.twoshape.postgres.routing;

import com.google.common.util.concurrent.Uninterruptibles;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every PgBouncer process behind one console address. It keeps each at the requested state, and
 * knows nothing of shards or epochs. It is thread-safe.
 *
 * <p>Under so_reuseport, the kernel gives each connection to a random process, and no process knows
 * the others. So this class opens connections until they find no further one
 * (journal/pgbouncer-processes.md).
 */
final class Pooler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Pooler.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** A frozen process must not hold the others' route. */
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(1);

  /** The seal ends a transaction that is still open after this time. */
  private static final Duration PAUSE_TIMEOUT = Duration.ofMillis(100);

  /** With 14 (n + 1) samples, a process beside n known ones is missed once in a million. */
  private static final int SAMPLE_COUNT_PER_PROCESS = 14;

  private final DatabaseUrl consoleUrl;
  private final PoolFile file;
  private final int poolCount;
  private final Map<String, PoolTarget> targets = new ConcurrentHashMap<>();
  private final List<PoolerProcess> processes = new CopyOnWriteArrayList<>();
  private final Semaphore wakeUps = new Semaphore(0);
  private final AtomicBoolean searchDue = new AtomicBoolean(true);
  private final Thread thread = Thread.ofVirtual().unstarted(this::repeatChecks);
  private boolean sharesPort;

  /** Finds the processes, or throws {@link DatabaseException} if their settings are unusable. */
  Pooler(DatabaseUrl consoleUrl, PoolFile file, int poolCount) {
    this.consoleUrl = consoleUrl;
    this.file = file;
    this.poolCount = poolCount;
    try {
      findProcesses();
    } catch (DatabaseException e) {
      processes.forEach(PoolerProcess::close);
      throw e;
    }
    thread.start();
  }

  boolean hasPool(String pool) {
    return file.hasPool(pool);
  }

  /** Points {@code pool} at {@code url}, and resumes it. A failure is logged, and retried. */
  void routePool(String pool, DatabaseUrl url) throws InterruptedException {
    try {
      file.setPool(pool, url);
    } catch (UncheckedIOException e) {
      LOG.error("cannot write the address of pool {}: {}", pool, e.getMessage());
    }
    targets.put(pool, new PoolTarget(url, false, System.nanoTime()));
    runSteps();
    // A process that has started since the last search would still use the closed site.
    searchDue.set(true);
  }

  /** Holds the new transactions of a routed {@code pool}, and waits briefly for the open ones. */
  void pausePool(String pool) throws InterruptedException {
    targets.computeIfPresent(pool, (_, old) -> new PoolTarget(old.url(), true, System.nanoTime()));
    runSteps();
    long startNanos = System.nanoTime();
    for (PoolerProcess process : processes) {
      process.awaitIdlePool(pool, PAUSE_TIMEOUT.minusNanos(System.nanoTime() - startNanos));
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
    processes.forEach(PoolerProcess::close);
  }

  private void runSteps() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + STEP_TIMEOUT.toNanos();
    for (Future<?> step : requestSteps()) {
      try {
        step.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException | TimeoutException e) {
        LOG.warn("a PgBouncer process has not finished its commands: {}", e.toString());
      }
    }
  }

  /** The lock keeps a lost process from being closed meanwhile. */
  private synchronized List<Future<?>> requestSteps() {
    return processes.stream().<Future<?>>map(PoolerProcess::requestStep).toList();
  }

  private synchronized void removeLostProcesses() {
    List<PoolerProcess> lost = processes.stream().filter(PoolerProcess::isLost).toList();
    if (processes.removeAll(lost)) {
      lost.forEach(PoolerProcess::close);
      searchDue.set(true);
    }
  }

  private void repeatChecks() {
    String lastFailure = "";
    try {
      while (true) {
        Duration delay = CHECK_INTERVAL;
        try {
          checkProcesses();
          lastFailure = "";
        } catch (DatabaseException | UncheckedIOException e) {
          String failure = String.valueOf(e.getMessage());
          if (!failure.equals(lastFailure) && !Thread.currentThread().isInterrupted()) {
            LOG.error("PgBouncer: {}", failure);
          }
          lastFailure = failure;
          delay = processes.isEmpty() ? RETRY_DELAY : CHECK_INTERVAL;
        }
        var _ = wakeUps.tryAcquire(delay.toNanos(), TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException _) {
      // The pooler is closed.
    }
  }

  private void checkProcesses() {
    removeLostProcesses();
    try {
      findProcesses();
      file.writeChanges();
    } catch (DatabaseException e) {
      searchDue.set(true);
      throw e;
    } finally {
      var _ = requestSteps();
    }
  }

  private void findProcesses() {
    boolean searching = searchDue.getAndSet(false);
    int sampleCount = 0;
    while (processes.isEmpty()
        || processes.stream().anyMatch(this::lacksConsoles)
        || (sharesPort
            && sampleCount < (searching ? SAMPLE_COUNT_PER_PROCESS * (processes.size() + 1) : 1))) {
      if (sampleProcess()) {
        searching = true;
        sampleCount = 0;
      } else if (++sampleCount > SAMPLE_COUNT_PER_PROCESS * processes.size() * (poolCount + 1)) {
        throw new DatabaseException("a process accepts no further console connection");
      }
    }
  }

  private boolean lacksConsoles(PoolerProcess process) {
    return !process.isLost() && process.getSpareConsoleCount() < poolCount;
  }

  /** Opens one connection, and returns whether it has reached a process that was unknown. */
  private boolean sampleProcess() {
    PoolerConsole console = new PoolerConsole(consoleUrl);
    try {
      requireSettings(console);
      Set<String> consoleIds = sharesPort ? console.listConsoleIds() : Set.of();
      PoolerProcess known =
          processes.stream()
              .filter(process -> !sharesPort || process.sharesConsole(consoleIds))
              .findFirst()
              .orElse(null);
      if (known == null) {
        processes.add(new PoolerProcess(console, consoleIds, targets, wakeUps::release));
        LOG.info("found PgBouncer process {} at {}", processes.size(), consoleUrl);
        var _ = requestSteps();
      } else if (lacksConsoles(known)) {
        known.addSpareConsole(console);
      } else {
        console.close();
      }
      return known == null;
    } catch (DatabaseException e) {
      console.close();
      throw e;
    }
  }

  private void requireSettings(PoolerConsole console) {
    if (!console.readSetting("server_login_retry").equals("0")) {
      throw new DatabaseException(
          "set server_login_retry = 0 in PgBouncer, or one refused connection pauses a pool for that long");
    }
    sharesPort = console.readSetting("so_reuseport").equals("1");
    if (sharesPort && consoleUrl.host().startsWith("/")) {
      throw new DatabaseException(
          "with so_reuseport, a Unix socket reaches only one process; name the shared TCP port");
    }
  }
}
