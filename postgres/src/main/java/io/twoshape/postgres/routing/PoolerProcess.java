package io.twoshape.postgres.routing;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.twoshape.postgres.routing.PoolerConsole.PoolState;
import io.twoshape.postgres.routing.PoolerConsole.RoleUsage;
import io.twoshape.postgres.sql.DatabaseException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the pools of one PgBouncer process to their targets, on one thread. Each step starts from
 * what the process reports, so it also repairs a command that was lost or has failed.
 */
final class PoolerProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PoolerProcess.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  /** The shards of a cutover open within this time, and then share one RELOAD. */
  private static final Duration OPENING_SPREAD_MAX = Duration.ofMillis(50);

  /** PgBouncer answers PAUSE only when all pools are idle, so one of them needs a poll. */
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(10);

  /** Restoring a setting takes two round trips, which the last acknowledgements would wait for. */
  private static final Duration LIMIT_RESTORE_DELAY = Duration.ofMillis(50);

  /** No router waits longer for a paused pool's transactions, or for PgBouncer to read PAUSE. */
  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(1);

  /** Steps run once a second. */
  private static final Duration SILENCE_MAX = Duration.ofMillis(2500);

  /** Then the clients of a pool that RELOAD has not switched get errors instead of waiting. */
  private static final Duration SWITCH_TIMEOUT = Duration.ofSeconds(5);

  /** From this release on, SIGTERM closes PgBouncer's listeners and then waits for every client. */
  private static final int FIRST_RELEASE_THAT_AWAITS_CLIENTS = 23;

  private final PoolerConsole console;
  private final boolean awaitsClients;
  private final PauseExpiry expiry;
  private final StuckConnections stuckConnections;
  private final Set<String> consoleIds;
  private final PoolFile file;
  private final Map<String, PoolTarget> targets;
  private final PauseBatch batch;
  private final Runnable onLost;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

  private final Semaphore wakeUps = new Semaphore(0);
  private final Map<String, String> failuresByPool = new ConcurrentHashMap<>();
  private final Set<String> pendingReconnects = ConcurrentHashMap.newKeySet();
  private final Set<String> pendingKills = ConcurrentHashMap.newKeySet();

  /** The last target of each pool for which this router has sent RELOAD. */
  private final Map<String, PoolTarget> reloadedTargets = new HashMap<>();

  private final Confirmations pausedPools = new Confirmations();
  private final Confirmations idlePools = new Confirmations();
  private final AtomicReference<@Nullable Future<?>> waitingStep = new AtomicReference<>();
  private final LoadSampler sampler = new LoadSampler();
  private final SettingOverride connectionLimit;
  private final SettingOverride poolMinimum;
  private Optional<String> reloadError = Optional.empty();
  private volatile String fileFailure = "";
  private volatile long answerNanos = System.nanoTime();
  private volatile boolean lost;
  private volatile @Nullable PauseConsole pauseConsole;

  /**
   * @param consoleIds what {@code console} has listed, which includes itself
   * @param targets a live view
   * @param onLost runs when a console fails
   */
  PoolerProcess(
      PoolerConsole console,
      Set<String> consoleIds,
      PoolFile file,
      Map<String, PoolTarget> targets,
      PauseExpiry expiry,
      StuckConnections stuckConnections,
      PauseBatch batch,
      Runnable onLost) {
    this.console = console;
    awaitsClients = console.readMinorVersion() >= FIRST_RELEASE_THAT_AWAITS_CLIENTS;
    this.expiry = expiry;
    this.stuckConnections = stuckConnections;
    this.consoleIds = consoleIds;
    this.file = file;
    this.targets = targets;
    this.batch = batch;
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

  /** Returns whether only consoles would keep this process from exiting after SIGTERM. */
  boolean mayAwaitConsoles() {
    return awaitsClients && !sampler.hasClients();
  }

  boolean hasPauseConsole() {
    return pauseConsole != null;
  }

  /** {@code second} is connected to the same process. Without it, no pool pauses. */
  void setPauseConsole(PoolerConsole second) {
    pauseConsole = new PauseConsole(second, wakeUps::release);
  }

  PoolLoad getLoad(String pool) {
    return sampler.getLoad(pool);
  }

  boolean hasPauseBacklog(String pool) {
    return sampler.hasPauseBacklog(pool);
  }

  Optional<String> findProblem(String pool) {
    if (lost || System.nanoTime() - answerNanos > SILENCE_MAX.toNanos()) {
      return Optional.of("a process has stopped answering its console");
    }
    return fileFailure.isEmpty()
        ? Optional.ofNullable(failuresByPool.get(pool))
        : Optional.of(fileFailure);
  }

  void requestReconnect(String pool) {
    pendingReconnects.add(pool);
  }

  void requestKill(String pool) {
    pendingKills.add(pool);
  }

  /** Returns a step that has not started yet. The requests of many shards share one. */
  Future<?> requestStep() {
    FutureTask<?> step = new FutureTask<>(this::tryStep, null);
    Future<?> waiting = waitingStep.compareAndExchange(null, step);
    if (waiting != null) {
      return waiting;
    }
    wakeUps.release();
    thread.execute(step);
    return step;
  }

  /** Returns whether the target of {@code pool} is a pause that takes effect in {@code timeout}. */
  boolean awaitPause(String pool, Duration timeout) throws InterruptedException {
    PoolTarget target = targets.get(pool);
    return target != null && target.paused() && pausedPools.awaitTarget(pool, target, timeout);
  }

  /** Waits until no transaction of the paused {@code pool} is open, or for {@code timeout}. */
  void awaitIdlePool(String pool, Duration timeout) throws InterruptedException {
    PoolTarget target = targets.get(pool);
    var _ = target != null && target.paused() && idlePools.awaitTarget(pool, target, timeout);
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
    console.close();
    Optional.ofNullable(pauseConsole).ifPresent(PauseConsole::close);
  }

  private void tryStep() {
    waitingStep.set(null);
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
    for (String pool : Set.copyOf(pendingKills)) {
      console.killPool(pool);
      pendingKills.remove(pool);
      // A link pool needs no RELOAD, which before 1.24 would close the other links' TLS
      // connections.
      if (Optional.ofNullable(targets.get(pool)).filter(PoolTarget::isFixed).isPresent()) {
        console.resumePools(Set.of(pool));
      }
    }
    Map<String, PoolState> states = console.readPoolStates();
    var _ = Optional.ofNullable(pauseConsole).flatMap(PauseConsole::findRefusal);
    answerNanos = System.nanoTime();
    awaitOtherOpenings(states);
    while (batch.isIncomplete(targets.values(), System.nanoTime())) {
      Thread.sleep(POLL_INTERVAL);
    }
    // Another router writes the file before its commands, so this order reveals that it is ahead.
    Map<String, PoolTarget> current = storeTargets();
    Map<String, PoolTarget> routed = Map.copyOf(Maps.filterValues(current, each -> !each.paused()));
    Map<String, PoolTarget> held = new HashMap<>(Maps.filterValues(current, PoolTarget::paused));
    Set<String> expiredPools = expiry.listExpiredPools(current, states);
    held.keySet().removeAll(expiredPools);
    // Another router may have paused a pool, or this one through a console that it has lost.
    sampler.addPauses(
        Sets.union(held.keySet(), Maps.filterValues(states, PoolState::paused).keySet()));
    resumePools(
        routed,
        expiredPools,
        Maps.filterEntries(routed, entry -> needsReload(entry, states)).isEmpty()
            ? states
            : reloadPools(routed, states));

    if (held.isEmpty()) {
      poolMinimum.restoreValue();
      connectionLimit.restoreValue();
      for (String pool : Sets.intersection(stuckConnections.takeStuckPools(), routed.keySet())) {
        LOG.warn("disconnecting the requests of pool {} that wait for the closed site", pool);
        if (!stuckConnections.tryKillLink(pool)) {
          disconnectPool(pool);
        }
      }
      for (String pool : Set.copyOf(Sets.intersection(pendingReconnects, states.keySet()))) {
        console.reconnectPool(pool);
        pendingReconnects.remove(pool);
      }
      sampler.sampleIfDue(console, states);
    } else {
      pausePools(held, states);
    }
  }

  /** KILL ends every client, so the transactions at the open site get time to finish first. */
  private void disconnectPool(String pool) throws InterruptedException {
    var _ = sendPauses(Set.of(pool));
    Stopwatch pauseAge = Stopwatch.createStarted();
    while (pauseAge.elapsed().compareTo(PAUSE_TIMEOUT) < 0
        && console.listServerConnections().stream()
            .anyMatch(connection -> connection.pool().equals(pool) && !connection.isObsolete())) {
      Thread.sleep(IDLE_POLL_INTERVAL);
    }
    console.killPool(pool);
    console.resumePools(Set.of(pool));
  }

  /** Before 1.24, a RELOAD with TLS interrupts the logins of the pools that have resumed. */
  private void awaitOtherOpenings(Map<String, PoolState> states) throws InterruptedException {
    while (targets.values().stream().anyMatch(PoolTarget::paused)
        && listOpenedTargets(states).values().stream()
            .mapToLong(target -> System.nanoTime() - target.sinceNanos())
            .max()
            .stream()
            .anyMatch(ageNanos -> ageNanos < OPENING_SPREAD_MAX.toNanos())) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private Map<String, PoolTarget> listOpenedTargets(Map<String, PoolState> states) {
    return Maps.filterEntries(
        targets, entry -> !entry.getValue().paused() && isPaused(states, entry.getKey()));
  }

  private Map<String, PoolTarget> storeTargets() {
    Map<String, PoolTarget> requested = Map.copyOf(targets);
    try {
      Map<String, PoolTarget> current = file.mergeTargets(requested);
      fileFailure = "";
      return current;
    } catch (UncheckedIOException e) {
      String failure = "the router cannot write its file: " + e.getMessage();
      if (!failure.equals(fileFailure)) {
        LOG.error("{}", failure);
      }
      fileFailure = failure;
      return requested;
    }
  }

  /** The first RELOAD and each after a pause also end the overrides of a router that was killed. */
  private boolean needsReload(Map.Entry<String, PoolTarget> entry, Map<String, PoolState> states) {
    return !leadsTo(states, entry.getKey(), entry.getValue())
        || isPaused(states, entry.getKey())
        || (!reloadedTargets.containsKey(entry.getKey())
            && !(entry.getValue().isFixed()
                && file.hadLine(entry.getKey(), entry.getValue().line())));
  }

  /** Returns the new states. A pool resumes with its first RELOAD, unless that fails. */
  private Map<String, PoolState> reloadPools(
      Map<String, PoolTarget> routed, Map<String, PoolState> states) throws InterruptedException {
    Set<String> resumedPools =
        Set.copyOf(
            Sets.filter(
                routed.keySet(),
                pool ->
                    fileFailure.isEmpty()
                        && isPaused(states, pool)
                        && !Objects.equals(routed.get(pool), reloadedTargets.get(pool))));
    stuckConnections.recordConnections(routed.keySet(), states);
    reloadError = console.reloadConfiguration(resumedPools);
    reloadedTargets.putAll(routed);
    Map<String, PoolState> newStates = console.readPoolStates();
    Set<String> failedPools =
        Sets.filter(
            resumedPools,
            pool -> !leadsTo(newStates, pool, Objects.requireNonNull(routed.get(pool))));
    return failedPools.isEmpty() ? newStates : sendPauses(failedPools);
  }

  private void resumePools(
      Map<String, PoolTarget> routed, Set<String> expiredPools, Map<String, PoolState> states) {
    Set<String> duePools = new HashSet<>();
    Set<String> unroutedPools = new HashSet<>(expiredPools);
    routed.forEach(
        (pool, target) -> {
          if (!leadsTo(states, pool, target)) {
            reportWrongAddress(pool, target, states.get(pool));
            if (target.isOlderThan(SWITCH_TIMEOUT)) {
              unroutedPools.add(pool);
            }
            return;
          }
          if (isPaused(states, pool)) {
            duePools.add(pool);
          }
          if (failuresByPool.remove(pool) != null) {
            LOG.info("pool {} now leads to {}", pool, target.line());
          }
        });
    for (String pool : Sets.filter(unroutedPools, pool -> isPaused(states, pool))) {
      LOG.error("resuming pool {} without a route to an open site, so its clients may fail", pool);
      duePools.add(pool);
    }
    for (String pool : listUnservedPools(Sets.difference(unroutedPools, duePools))) {
      console.killPool(pool);
      duePools.add(pool);
    }
    console.resumePools(duePools);
  }

  /** If a closed database refuses a login, PgBouncer 1.18 keeps the queued clients waiting. */
  private Set<String> listUnservedPools(Set<String> pools) {
    return pools.isEmpty()
        ? Set.of()
        : console.listRoleUsages().stream()
            .filter(usage -> usage.connectionCount() == 0)
            .filter(usage -> usage.longestWait().compareTo(SWITCH_TIMEOUT) > 0)
            .map(RoleUsage::pool)
            .filter(pools::contains)
            .collect(Collectors.toSet());
  }

  private void reportWrongAddress(String pool, PoolTarget target, @Nullable PoolState state) {
    String failure =
        state == null
            ? "PgBouncer has no database %s; its [databases] section must include this command's file"
                .formatted(pool)
            : "pool %s still leads to %s:%s/%s instead of %s (%s); correct the error in PgBouncer's log"
                .formatted(
                    pool,
                    state.host(),
                    state.port(),
                    state.database(),
                    target.line(),
                    reloadError.orElse("RELOAD had no effect"));
    if (!failure.equals(failuresByPool.put(pool, failure))) {
      LOG.error("{}", failure);
    }
  }

  /**
   * PAUSE ends a login in progress, which PgBouncer records as a failure. After RESUME it would
   * refuse every query until a login succeeds. So no login may start, and the running ones finish.
   */
  private void pausePools(Map<String, PoolTarget> held, Map<String, PoolState> states)
      throws InterruptedException {
    boolean holdsClients = !held.keySet().equals(Set.of(Pooler.WARM_UP_POOL));
    held.keySet().retainAll(states.keySet());
    Set<String> runningPools = new HashSet<>(held.keySet());
    runningPools.removeIf(
        pool -> isPaused(states, pool) && pausedPools.hasTarget(pool, held.get(pool)));
    if (holdsClients) {
      Map<String, String> settings = console.readSettings();
      // PgBouncer would start a login for this minimum in a paused pool, and end it at once.
      poolMinimum.applyValue(settings);
      if (!runningPools.isEmpty()) {
        connectionLimit.applyValue(settings);
      }
    }
    Stopwatch pauseAge = Stopwatch.createStarted();
    while (true) {
      wakeUps.drainPermits();
      PoolerConsole.Activity activity = console.readActivity();
      Set<String> readyPools = Set.copyOf(Sets.difference(runningPools, activity.poolsWithLogin()));
      Set<String> unfinishedPools = Set.copyOf(Sets.union(runningPools, activity.busyPools()));
      idlePools.addTargets(Maps.filterKeys(held, pool -> !unfinishedPools.contains(pool)));
      if (!readyPools.isEmpty()) {
        Map<String, PoolState> newStates = sendPauses(readyPools);
        held.keySet().removeIf(pool -> readyPools.contains(pool) && !isPaused(newStates, pool));
        pausedPools.addTargets(Maps.filterKeys(held, readyPools::contains));
        runningPools.removeAll(readyPools);
        pauseAge.reset().start();
        continue;
      }
      if (runningPools.isEmpty()) {
        held.entrySet()
            .removeIf(
                entry ->
                    !unfinishedPools.contains(entry.getKey())
                        || entry.getValue().isOlderThan(PAUSE_TIMEOUT));
      }
      // The next step has newer targets, and keeps the limit if it still needs it.
      boolean isLastPoll = held.isEmpty() || waitingStep.get() != null;
      if (runningPools.isEmpty()
          && (isLastPoll || pauseAge.elapsed().compareTo(LIMIT_RESTORE_DELAY) > 0)) {
        connectionLimit.restoreValue();
      }
      if (isLastPoll) {
        return;
      }
      Duration delay = runningPools.isEmpty() ? IDLE_POLL_INTERVAL : POLL_INTERVAL;
      var _ = wakeUps.tryAcquire(delay.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** Returns the states once PgBouncer has read each PAUSE, which could else follow a RESUME. */
  private Map<String, PoolState> sendPauses(Set<String> pools) throws InterruptedException {
    PauseConsole second = pauseConsole;
    Map<String, PoolState> states = Map.of();
    if (second == null) {
      // The next step pauses them.
      return states;
    }
    for (List<String> part : PoolerConsole.partitionPools(pools)) {
      second.sendPauses(part);
      states = awaitPauses(second, part);
    }
    return states;
  }

  /** The timeout ends the wait for a pool that another router has already resumed. */
  private Map<String, PoolState> awaitPauses(PauseConsole second, List<String> pools)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Map<String, PoolState> states = console.readPoolStates();
      Optional<String> refusal = second.findRefusal();
      refusal.ifPresent(message -> LOG.warn("PgBouncer has refused PAUSE: {}", message));
      if (refusal.isPresent()
          || pools.stream().allMatch(pool -> isPaused(states, pool))
          || System.nanoTime() - startNanos > PAUSE_TIMEOUT.toNanos()) {
        return states;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static boolean isPaused(Map<String, PoolState> states, String pool) {
    PoolState state = states.get(pool);
    return state != null && state.paused();
  }

  private static boolean leadsTo(Map<String, PoolState> states, String pool, PoolTarget target) {
    PoolState state = states.get(pool);
    return state != null && state.leadsTo(target.line());
  }
}
