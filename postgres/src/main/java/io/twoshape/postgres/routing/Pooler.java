package io.twoshape.postgres.routing;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * <p>If they share a port, the kernel gives each connection to a random process, and no process
 * knows the others. So this class opens connections until they find no further one
 * (journal/pgbouncer-processes.md).
 */
final class Pooler implements AutoCloseable {
  /** No client uses it. See {@link #warmUp}. */
  static final String WARM_UP_POOL = "twoshape_warm_up";

  private static final String MISSING_DATABASE = "twoshape_unrouted";

  private static final Logger LOG = LoggerFactory.getLogger(Pooler.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** A frozen process must not hold the others' route. */
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(1);

  /** With 14 (n + 1) samples, a process beside n known ones is missed once in a million. */
  private static final int SAMPLE_COUNT_PER_PROCESS = 14;

  /** Socket activation shares a port without so_reuseport, so every tenth check takes a sample. */
  private static final int CHECK_COUNT_PER_SAMPLE = 10;

  private static final String CONNECTION_REFUSED = "08001";

  private final DatabaseUrl consoleUrl;
  private final PoolFile file;
  private final Map<String, PoolTarget> targets = new ConcurrentHashMap<>();
  private final Map<String, Duration> pauseTimeoutsByPool = new ConcurrentHashMap<>();
  private final Map<String, PoolLine> closedLinesByPool = new ConcurrentHashMap<>();
  private final PauseBatch batch = new PauseBatch();
  private final List<PoolerProcess> processes = new CopyOnWriteArrayList<>();
  private final Semaphore wakeUps = new Semaphore(0);
  private final AtomicBoolean searchDue = new AtomicBoolean(true);
  private final Thread thread = Thread.ofVirtual().unstarted(this::repeatChecks);
  private volatile Optional<Pooler> linkPooler = Optional.empty();
  private boolean reusesPort;
  private int checkCountSinceDiscovery;
  private volatile String failure = "";

  /** Finds the processes, or throws {@link DatabaseException} if their settings are unusable. */
  Pooler(DatabaseUrl consoleUrl, PoolFile file) {
    this.consoleUrl = consoleUrl;
    this.file = file;
    try {
      findProcesses();
    } catch (DatabaseException e) {
      processes.forEach(PoolerProcess::close);
      throw e;
    }
    thread.start();
  }

  DatabaseUrl getConsoleUrl() {
    return consoleUrl;
  }

  boolean hadPool(String pool) {
    return file.hadPool(pool);
  }

  boolean hadDestination(String pool, PoolLine line) {
    return file.hadDestination(pool, line);
  }

  /** Makes {@code pools} lead to no database until they are routed. */
  void disablePools(List<String> pools) throws InterruptedException {
    PoolLine line = new PoolLine(consoleUrl.getSingleAddress(), MISSING_DATABASE, Map.of());
    addFixedPools(Maps.toMap(pools, _ -> line));
  }

  /** Pauses and resumes an unused pool, so that the first cutover loads no class. */
  void warmUp() throws InterruptedException {
    PoolLine line = new PoolLine(consoleUrl.getSingleAddress(), "none", Map.of());
    // The clock supersedes the targets of another router, which has finished with this pool.
    long epoch = System.currentTimeMillis();
    routePool(WARM_UP_POOL, line, epoch);
    runSteps();
    pausePool(WARM_UP_POOL, epoch + 1);
    var _ = awaitPause(WARM_UP_POOL, STEP_TIMEOUT);
    routePool(WARM_UP_POOL, line, epoch + 1);
    runSteps();
    targets.remove(WARM_UP_POOL);
  }

  /** Adds pools that never pause or switch. */
  void addFixedPools(Map<String, PoolLine> lines) throws InterruptedException {
    lines.forEach((pool, line) -> targets.put(pool, PoolTarget.createFixed(line)));
    runSteps();
  }

  /** Starts to give {@code pool} its {@code line}, and to resume it. A failure is retried. */
  void routePool(String pool, PoolLine line, long epoch) {
    targets.put(pool, PoolTarget.createRouted(line, epoch));
    var _ = requestSteps();
    // A process that has started since the last search would still use the closed site.
    searchDue.set(true);
  }

  /** Starts to hold the new transactions of a routed {@code pool}. */
  void pausePool(String pool, long epoch) {
    targets.computeIfPresent(pool, (_, old) -> old.withPause(epoch));
    var _ = requestSteps();
  }

  /** As {@link #pausePool}, but the pause waits briefly for those of the other routed pools. */
  void pausePoolInBatch(String pool, long epoch) {
    Optional.ofNullable(targets.get(pool)).ifPresent(old -> batch.addPause(old.withPause(epoch)));
    pausePool(pool, epoch);
  }

  /** A pause of {@code pool} ends after {@code timeout}, even if it has no new route. */
  void setPauseTimeout(String pool, Duration timeout) {
    pauseTimeoutsByPool.put(pool, timeout);
  }

  /** If {@code pool} is switched away from {@code line}, no request there can still succeed. */
  void setClosedLine(String pool, PoolLine line) {
    closedLinesByPool.put(pool, line);
  }

  /** {@code pooler} has the link pools to which this one's pools lead. It may be this one. */
  void setLinkPooler(Pooler pooler) {
    linkPooler = Optional.of(pooler);
  }

  boolean hasPausedTarget() {
    return targets.values().stream().anyMatch(PoolTarget::paused);
  }

  /** Resumes the paused pools now. */
  void expirePauses() throws InterruptedException {
    pauseTimeoutsByPool.replaceAll((_, _) -> Duration.ZERO);
    runSteps();
  }

  /**
   * Returns whether every process has paused {@code pool}. It then waits up to {@code timeout} for
   * the open transactions.
   */
  boolean awaitPause(String pool, Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + STEP_TIMEOUT.toNanos();
    List<PoolerProcess> known = List.copyOf(processes);
    for (PoolerProcess process : known) {
      if (!process.awaitPause(pool, Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
        LOG.warn("a PgBouncer process has not paused pool {}", pool);
        return false;
      }
    }
    deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (PoolerProcess process : known) {
      process.awaitIdlePool(pool, Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }
    return !known.isEmpty() && failure.isEmpty();
  }

  /** Makes each process reconnect {@code pool} in its next step. */
  void reconnectPool(String pool) {
    processes.forEach(process -> process.requestReconnect(pool));
    var _ = requestSteps();
  }

  /** Makes each process close every connection of {@code pool} in its next step. */
  void killPool(String pool) {
    processes.forEach(process -> process.requestKill(pool));
  }

  /** Returns the load of {@code pool} in each process. */
  List<PoolLoad> listLoads(String pool) {
    return processes.stream().map(process -> process.getLoad(pool)).toList();
  }

  /** Describes a queue of {@code pool} that would add to a write pause. */
  Optional<String> findBacklog(String pool) {
    if (processes.stream().anyMatch(process -> process.hasPauseBacklog(pool))) {
      return Optional.of("clients of pool %s still wait after its last pause".formatted(pool));
    }
    return listLoads(pool).stream().anyMatch(PoolLoad::hasRecentBacklog)
        ? Optional.of(
            "clients of pool %s have queued within the last %s s; wait, reduce their load, or enlarge the pool"
                .formatted(pool, BacklogDetector.QUIET_PERIOD.toSeconds()))
        : Optional.empty();
  }

  /** Returns why {@code pool} cannot follow a cutover now. */
  Optional<String> findProblem(String pool) {
    return Optional.of(failure)
        .filter(text -> !text.isEmpty())
        .or(() -> processes.stream().flatMap(each -> each.findProblem(pool).stream()).findFirst());
  }

  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
    processes.forEach(PoolerProcess::close);
  }

  /** Waits until each process has tried to reach the current targets. */
  void runSteps() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + STEP_TIMEOUT.toNanos();
    for (Future<?> step : requestSteps()) {
      try {
        step.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException | TimeoutException e) {
        LOG.warn("a PgBouncer process has not finished its commands: {}", e.toString());
      }
    }
  }

  /**
   * Returns false if {@code line} leads to no link pool. A step calls this, so it takes no lock.
   */
  private boolean tryKillLink(PoolLine line) {
    Optional<Pooler> owner =
        linkPooler.filter(each -> each.consoleUrl.getSingleAddress().equals(line.address()));
    owner.ifPresent(
        each -> {
          each.killPool(line.database());
          each.wakeUps.release();
        });
    return owner.isPresent();
  }

  /** The lock keeps a lost process from being closed meanwhile. */
  private synchronized List<Future<?>> requestSteps() {
    return processes.stream().<Future<?>>map(PoolerProcess::requestStep).toList();
  }

  private synchronized void removeProcesses(List<PoolerProcess> removed) {
    if (processes.removeAll(removed)) {
      failure = "a process has stopped answering its console";
      removed.forEach(PoolerProcess::close);
      searchDue.set(true);
    }
  }

  private void repeatChecks() {
    try {
      while (true) {
        Duration delay = CHECK_INTERVAL;
        try {
          checkProcesses();
          failure = "";
        } catch (DatabaseException e) {
          if (!e.getMessage().equals(failure) && !Thread.currentThread().isInterrupted()) {
            LOG.error("PgBouncer: {}", e.getMessage());
          }
          failure = e.getMessage();
          delay = processes.isEmpty() ? RETRY_DELAY : CHECK_INTERVAL;
        }
        var _ = wakeUps.tryAcquire(delay.toNanos(), TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException _) {
      // The pooler is closed.
    }
  }

  private void checkProcesses() {
    removeProcesses(processes.stream().filter(PoolerProcess::isLost).toList());
    try {
      findProcesses();
    } catch (DatabaseException e) {
      searchDue.set(true);
      throw e;
    } finally {
      var _ = requestSteps();
    }
  }

  private void findProcesses() {
    boolean searching = searchDue.getAndSet(false);
    // A process that no connection reaches is shutting down, and waits for this router's consoles.
    List<PoolerProcess> unreached = new ArrayList<>(processes);
    unreached.removeIf(process -> !process.mayAwaitConsoles() || hasPausedTarget());
    checkCountSinceDiscovery++;
    int sampleCount = 0;
    try {
      while (processes.isEmpty()
          || processes.stream().anyMatch(this::lacksPauseConsole)
          || sampleCount < computeSampleCount(searching, !unreached.isEmpty())) {
        int knownCount = processes.size();
        unreached.remove(sampleProcess());
        if (processes.size() > knownCount) {
          searching = true;
          sampleCount = 0;
          checkCountSinceDiscovery = 0;
        } else if (++sampleCount > SAMPLE_COUNT_PER_PROCESS * processes.size() * 2) {
          throw new DatabaseException("a process accepts no further console connection");
        }
      }
    } catch (DatabaseException e) {
      if (e.getSqlState().equals(CONNECTION_REFUSED)) {
        removeProcesses(unreached);
      }
      throw e;
    }
    removeProcesses(unreached);
  }

  private int computeSampleCount(boolean searching, boolean hasUnreachedProcess) {
    boolean sharesPort = reusesPort || processes.size() > 1;
    int searchCount = SAMPLE_COUNT_PER_PROCESS * (processes.size() + 1);
    if (hasUnreachedProcess || (sharesPort && searching)) {
      return searchCount;
    }
    // The processes of one port usually start together.
    boolean isDue =
        checkCountSinceDiscovery < searchCount
            || checkCountSinceDiscovery % CHECK_COUNT_PER_SAMPLE == 0;
    return sharesPort || (isDue && !usesUnixSocket() && !hasPausedTarget()) ? 1 : 0;
  }

  private boolean usesUnixSocket() {
    return consoleUrl.host().startsWith("/");
  }

  private boolean lacksPauseConsole(PoolerProcess process) {
    return !process.isLost() && !process.hasPauseConsole();
  }

  /** Opens one connection, and returns the process that it has reached. */
  private PoolerProcess sampleProcess() {
    PoolerConsole console = new PoolerConsole(consoleUrl);
    try {
      Set<String> consoleIds = usesUnixSocket() ? Set.of() : console.listConsoleIds();
      PoolerProcess process =
          processes.stream()
              .filter(known -> usesUnixSocket() || known.sharesConsole(consoleIds))
              .findFirst()
              .orElse(null);
      if (process == null) {
        requireSettings(console);
        process =
            new PoolerProcess(
                console,
                consoleIds,
                file,
                targets,
                new PauseExpiry(targets, pauseTimeoutsByPool),
                new StuckConnections(console, closedLinesByPool, this::tryKillLink),
                batch,
                wakeUps::release);
        processes.add(process);
        LOG.info("found PgBouncer process {} at {}", processes.size(), consoleUrl);
        var _ = requestSteps();
      } else if (lacksPauseConsole(process)) {
        process.setPauseConsole(console);
      } else {
        console.close();
      }
      return process;
    } catch (DatabaseException e) {
      console.close();
      throw e;
    }
  }

  private void requireSettings(PoolerConsole console) {
    Map<String, String> settings = console.readSettings();
    if (processes.isEmpty()) {
      PoolerChecks.listReloadDelays(settings).forEach(delay -> LOG.warn("{}", delay));
    }
    if (!settings.getOrDefault("server_login_retry", "").equals("0")) {
      throw new DatabaseException(
          "set server_login_retry = 0 in PgBouncer, or one refused connection pauses a pool for that long");
    }
    reusesPort = settings.getOrDefault("so_reuseport", "").equals("1");
    if (reusesPort && usesUnixSocket()) {
      throw new DatabaseException(
          "with so_reuseport, a Unix socket reaches only one process; name the shared TCP port");
    }
  }
}
