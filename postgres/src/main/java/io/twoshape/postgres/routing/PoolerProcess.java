package io.twoshape.postgres.routing;

import com.google.common.collect.Maps;
import io.twoshape.postgres.routing.PoolerConsole.PoolState;
import io.twoshape.postgres.sql.DatabaseException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the pools of one PgBouncer process to their targets, on one thread. Each step starts from
 * what the process reports, so it also repairs a command that was lost or has failed.
 */
final class PoolerProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PoolerProcess.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  /** A seal waits 200 ms for its routers. */
  private static final Duration LOGIN_TIMEOUT = Duration.ofMillis(150);

  /** Then the clients of a pool that RELOAD has not switched get errors instead of waiting. */
  private static final Duration SWITCH_TIMEOUT = Duration.ofSeconds(5);

  private final PoolerConsole console;
  private final Set<String> consoleIds;
  private final Map<String, PoolTarget> targets;
  private final Runnable onLost;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

  /** PAUSE blocks its console, so each pool needs one that was opened outside the write pause. */
  private final Queue<PoolerConsole> spareConsoles = new ConcurrentLinkedQueue<>();

  private final Map<String, Thread> pauseThreads = new ConcurrentHashMap<>();
  private final Map<String, String> reportedFailures = new HashMap<>();
  private final SettingOverride connectionLimit;
  private final SettingOverride poolMinimum;
  private Optional<String> reloadError = Optional.empty();
  private boolean reloaded;
  private volatile boolean lost;

  /**
   * @param consoleIds what {@code console} has listed, which includes itself
   * @param targets a live view
   * @param onLost runs when {@code console} fails
   */
  PoolerProcess(
      PoolerConsole console,
      Set<String> consoleIds,
      Map<String, PoolTarget> targets,
      Runnable onLost) {
    this.console = console;
    this.consoleIds = consoleIds;
    this.targets = targets;
    this.onLost = onLost;
    connectionLimit = new SettingOverride(console, "max_db_connections", "1");
    poolMinimum = new SettingOverride(console, "min_pool_size", "0");
  }

  /** Returns whether a console that lists {@code otherIds} is connected to this process. */
  boolean sharesConsole(Set<String> otherIds) {
    return !Collections.disjoint(consoleIds, otherIds);
  }

  boolean isLost() {
    return lost;
  }

  int getSpareConsoleCount() {
    return spareConsoles.size();
  }

  void addSpareConsole(PoolerConsole spare) {
    spareConsoles.add(spare);
  }

  Future<?> requestStep() {
    return thread.submit(this::tryStep);
  }

  /** Waits until no transaction of the paused {@code pool} is open, or for {@code timeout}. */
  void awaitIdlePool(String pool, Duration timeout) throws InterruptedException {
    Thread pause = pauseThreads.get(pool);
    var _ = pause == null || pause.join(timeout);
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
    pauseThreads.values().forEach(Thread::interrupt);
    console.close();
    spareConsoles.forEach(PoolerConsole::close);
  }

  private void tryStep() {
    try {
      if (!lost) {
        runStep();
      }
    } catch (DatabaseException e) {
      if (!thread.isShutdown()) {
        LOG.warn("lost a PgBouncer process: {}", e.getMessage());
      }
      lost = true;
      onLost.run();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runStep() throws InterruptedException {
    Map<String, PoolTarget> routed = Map.copyOf(Maps.filterValues(targets, each -> !each.paused()));
    Map<String, PoolState> states = console.readPoolStates();
    // The first RELOAD also ends the overrides of a router that was killed.
    if (!reloaded || hasWrongAddress(routed, states)) {
      reloadError = console.reloadConfiguration();
      reloaded = true;
      states = console.readPoolStates();
    }
    for (Map.Entry<String, PoolTarget> entry : routed.entrySet()) {
      resumePool(entry.getKey(), entry.getValue(), Optional.ofNullable(states.get(entry.getKey())));
    }

    if (targets.values().stream().anyMatch(PoolTarget::paused)) {
      // PgBouncer would start a login for this minimum in a paused pool, and end it at once.
      poolMinimum.applyValue();
      pausePools(states);
    } else {
      poolMinimum.restoreValue();
    }
  }

  private static boolean hasWrongAddress(
      Map<String, PoolTarget> routed, Map<String, PoolState> states) {
    return routed.entrySet().stream()
        .anyMatch(
            entry -> {
              PoolState state = states.get(entry.getKey());
              return state == null || !state.leadsTo(entry.getValue().url());
            });
  }

  private void resumePool(String pool, PoolTarget target, Optional<PoolState> state) {
    boolean switched = state.filter(each -> each.leadsTo(target.url())).isPresent();
    if (state.filter(PoolState::paused).isPresent()
        && (switched || System.nanoTime() - target.sinceNanos() > SWITCH_TIMEOUT.toNanos())) {
      console.resumePool(pool);
      // After an aborted seal, PAUSE may still wait for a transaction.
      Optional.ofNullable(pauseThreads.remove(pool)).ifPresent(Thread::interrupt);
    }

    if (switched) {
      if (reportedFailures.remove(pool) != null) {
        LOG.info("pool {} now leads to {}", pool, target.url());
      }
      return;
    }
    String failure =
        state.isEmpty()
            ? "PgBouncer has no database %s; its [databases] section must include this command's file"
                .formatted(pool)
            : "pool %s still leads to %s:%s/%s instead of %s (%s); correct the error in PgBouncer's log"
                .formatted(
                    pool,
                    state.get().host(),
                    state.get().port(),
                    state.get().database(),
                    target.url(),
                    reloadError.orElse("RELOAD had no effect"));
    if (!failure.equals(reportedFailures.put(pool, failure))) {
      LOG.error("{}", failure);
    }
  }

  /**
   * PAUSE ends a login in progress, which PgBouncer records as a failure. After RESUME it would
   * refuse every query until a login succeeds. So no login may start, and the running ones finish.
   */
  private void pausePools(Map<String, PoolState> states) throws InterruptedException {
    Set<String> pools = listUnpausedPools(states);
    if (pools.isEmpty()) {
      return;
    }
    connectionLimit.applyValue();
    long startNanos = System.nanoTime();
    while (console.hasLogin(pools) && System.nanoTime() - startNanos < LOGIN_TIMEOUT.toNanos()) {
      Thread.sleep(POLL_INTERVAL);
      pools = listUnpausedPools(states);
    }
    pools.forEach(this::startPause);
    // A PAUSE that PgBouncer has not read yet could follow the next step's RESUME.
    while (hasPendingPause(pools)) {
      Thread.sleep(POLL_INTERVAL);
    }
    connectionLimit.restoreValue();
  }

  private Set<String> listUnpausedPools(Map<String, PoolState> states) {
    Set<String> runningPools = Maps.filterValues(states, state -> !state.paused()).keySet();
    return Set.copyOf(
        Maps.filterEntries(
                targets,
                entry -> entry.getValue().paused() && runningPools.contains(entry.getKey()))
            .keySet());
  }

  private boolean hasPendingPause(Set<String> pools) {
    return Maps.filterValues(console.readPoolStates(), state -> !state.paused()).keySet().stream()
        .filter(pools::contains)
        .map(pauseThreads::get)
        .anyMatch(pause -> pause != null && pause.isAlive());
  }

  /** Without a spare console, the next step pauses {@code pool}. */
  private void startPause(String pool) {
    PoolerConsole spare = spareConsoles.poll();
    if (spare == null) {
      return;
    }
    pauseThreads.put(
        pool,
        Thread.startVirtualThread(
            () -> {
              try {
                spare.pausePool(pool);
                spareConsoles.add(spare);
              } catch (DatabaseException e) {
                spare.close();
                LOG.warn("pool {} did not become idle: {}", pool, e.getMessage());
              }
            }));
  }
}
