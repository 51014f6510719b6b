package io.twoshape.postgres.term;

import com.google.common.collect.Maps;
import io.twoshape.core.cluster.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread that sleeps until a reconciler is due: its inputs differ from those of its last step, or
 * that step's delay has passed. Each step runs on a virtual thread that ends with it, so a hung
 * database delays only the steps that use it.
 */
public final class StepScheduler {
  /** A new session's first inspection costs several times as much as a later one. */
  private static final Duration SESSION_IDLE_TIME_MAX = Duration.ofSeconds(4);

  /** Epochs come in series, so no session is closed within this time after one. */
  private static final Duration EPOCH_SERIES_GAP = Duration.ofSeconds(15);

  /** A poll takes a few round trips. One that waits for a lock delays the others this long. */
  private static final Duration POLL_LEASE_TIME = Duration.ofMillis(300);

  /** A server that only stalls must not get further logins. */
  private static final Duration POLL_GROWTH_DELAY = Duration.ofMillis(900);

  /** The next inspection starts beside one that has run for this long. */
  private static final Duration INSPECTION_LEASE_TIME = Duration.ofMillis(1500);

  private static final Duration SLEEP_TIME_MAX = Duration.ofSeconds(1);

  /** Steps with a longer delay start at multiples of this, so that they share their wake-ups. */
  private static final long TICK_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * One event changes several inputs in turn, and an overloaded server must not inspect each. So a
   * change starts a pooled step only after a break of this many times its last duration.
   */
  private static final int BREAK_FACTOR = 2;

  private static final long BREAK_NANOS_MAX = Duration.ofSeconds(3).toNanos();

  private enum Kind {
    DEDICATED_POLL,
    POLL,
    INSPECTION,
    JOB
  }

  private static final class Entry {
    final Reconciler reconciler;
    final Supplier<?> inputs;
    final Kind kind;
    final int breakFactor;
    BooleanSupplier isNeededBySeal = () -> false;
    @Nullable Object lastInputs;
    long startNanos = System.nanoTime();
    volatile long dueNanos = System.nanoTime();
    volatile long breakEndNanos = System.nanoTime();
    volatile boolean running;

    Entry(Reconciler reconciler, Supplier<?> inputs, Kind kind, int breakFactor) {
      this.reconciler = reconciler;
      this.inputs = inputs;
      this.kind = kind;
      this.breakFactor = breakFactor;
    }
  }

  private final ShardTerm term;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Site, SessionPool> pollPools;

  /** The inspections need no lease time, because only one of them starts per lease. */
  private final Map<Site, SessionPool> inspectionPools;

  private final Map<Site, SessionPool> jobPools;
  private final Runnable onWakeUp;
  private final Semaphore wakeUps = new Semaphore(0);
  private final Thread thread = Thread.ofVirtual().unstarted(this::scheduleSteps);

  /** It is random, so that the shards of one server do not poll it at the same time. */
  private final long firstTickNanos =
      System.nanoTime() - ThreadLocalRandom.current().nextLong(TICK_NANOS);

  private final StartDelays delays;
  private @Nullable Entry lastInspection;

  /** {@code onWakeUp} runs on the scheduler's thread, after each step and each {@link #wakeUp}. */
  public StepScheduler(ShardTerm term, Runnable onWakeUp) {
    this.term = term;
    this.onWakeUp = onWakeUp;
    delays = new StartDelays(term.shard().hostIndex(), term.orders().get(), System.nanoTime());
    pollPools = createPools(POLL_LEASE_TIME, POLL_GROWTH_DELAY);
    inspectionPools = createPools(Duration.ZERO, Duration.ZERO);
    jobPools = createPools(INSPECTION_LEASE_TIME, Duration.ZERO);
  }

  /**
   * Adds a reconciler whose short steps borrow their sessions, and change none of their state.
   * {@code inputs} returns an immutable value.
   */
  public void addPoll(Reconciler reconciler, Supplier<?> inputs) {
    reconciler.usePools(pollPools, false);
    entries.add(new Entry(reconciler, inputs, Kind.POLL, BREAK_FACTOR));
  }

  /** As above, but {@link Orders#installersOnly} does not hold it while {@code isNeededBySeal}. */
  public void addPoll(Reconciler reconciler, Supplier<?> inputs, BooleanSupplier isNeededBySeal) {
    addPoll(reconciler, inputs);
    entries.getLast().isNeededBySeal = isNeededBySeal;
  }

  /** As {@link #addPoll}, for a reconciler that keeps its own sessions, and is never held. */
  public void addDedicatedPoll(Reconciler reconciler, Supplier<?> inputs) {
    entries.add(new Entry(reconciler, inputs, Kind.DEDICATED_POLL, 0));
  }

  /** As {@link #addPoll}, for long steps. They run in turn, and delay no poll. */
  public void addInspection(Reconciler reconciler, Supplier<?> inputs) {
    reconciler.usePools(inspectionPools, false);
    entries.add(new Entry(reconciler, inputs, Kind.INSPECTION, BREAK_FACTOR));
  }

  /** Adds a reconciler that borrows a session to look for work, and opens its own to do it. */
  public void addJob(Reconciler reconciler, Supplier<?> inputs) {
    reconciler.usePools(jobPools, true);
    entries.add(new Entry(reconciler, inputs, Kind.JOB, 0));
  }

  /** Adds a job that borrows all its sessions, and changes none of their state. */
  public void addPooledJob(Reconciler reconciler, Supplier<?> inputs) {
    reconciler.usePools(jobPools, false);
    entries.add(new Entry(reconciler, inputs, Kind.JOB, BREAK_FACTOR));
  }

  public List<Reconciler> listReconcilers() {
    return entries.stream().map(entry -> entry.reconciler).toList();
  }

  public void start() {
    thread.start();
  }

  public void stop() {
    entries.forEach(entry -> entry.reconciler.stop());
    thread.interrupt();
  }

  /** Makes the scheduler read the inputs again. */
  public void wakeUp() {
    wakeUps.release();
  }

  private Map<Site, SessionPool> createPools(Duration leaseTime, Duration growthDelay) {
    return Maps.toMap(
        List.of(Site.values()),
        site ->
            new SessionPool(timeout -> term.createSession(site, timeout), leaseTime, growthDelay));
  }

  private void scheduleSteps() {
    try {
      while (true) {
        wakeUps.drainPermits();
        onWakeUp.run();
        long sleepNanos = startDueSteps();
        if (System.nanoTime() - delays.getEpochNanos() > EPOCH_SERIES_GAP.toNanos()) {
          closeIdleSessions(SESSION_IDLE_TIME_MAX);
        }
        var _ = wakeUps.tryAcquire(sleepNanos, TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException e) {
      while (entries.stream().anyMatch(entry -> entry.running)) {
        wakeUps.acquireUninterruptibly();
      }
      entries.forEach(entry -> entry.reconciler.closeSessions());
      closeIdleSessions(Duration.ZERO);
    }
  }

  private void closeIdleSessions(Duration idleTimeMin) {
    for (Map<Site, SessionPool> pools : List.of(pollPools, inspectionPools, jobPools)) {
      pools.values().forEach(pool -> pool.closeIdleSessions(idleTimeMin));
    }
  }

  /** Returns the nanoseconds until the next step is due. */
  private long startDueSteps() {
    long nowNanos = System.nanoTime();
    Orders orders = term.orders().get();
    delays.followOrders(orders, nowNanos);
    long sleepNanos = SLEEP_TIME_MAX.toNanos();
    Map<Entry, Object> dueInspections = new LinkedHashMap<>();
    for (Entry entry : entries) {
      if (entry.running) {
        continue;
      }
      long delayNanos = computeStartDelayNanos(entry, nowNanos);
      if (delayNanos > 0) {
        sleepNanos = Math.min(sleepNanos, delayNanos);
        continue;
      }
      Object inputs = entry.inputs.get();
      long remainingNanos = computeRemainingNanos(entry, inputs, orders, nowNanos);
      if (remainingNanos > 0) {
        sleepNanos = Math.min(sleepNanos, remainingNanos);
      } else if (entry.kind == Kind.INSPECTION) {
        dueInspections.put(entry, inputs);
      } else {
        startStep(entry, inputs);
      }
    }
    return dueInspections.isEmpty()
        ? sleepNanos
        : Math.min(sleepNanos, startInspection(dueInspections, orders, nowNanos));
  }

  private long computeRemainingNanos(Entry entry, Object inputs, Orders orders, long nowNanos) {
    long remainingNanos = entry.dueNanos - nowNanos;
    if (!inputs.equals(entry.lastInputs)) {
      boolean isAwaited = entry.reconciler.isAwaited(orders);
      remainingNanos = Math.min(remainingNanos, isAwaited ? 0 : entry.breakEndNanos - nowNanos);
    }
    return remainingNanos;
  }

  private long computeStartDelayNanos(Entry entry, long nowNanos) {
    return switch (entry.kind) {
      case DEDICATED_POLL -> 0;
      case POLL -> entry.isNeededBySeal.getAsBoolean() ? 0 : delays.computePollDelayNanos(nowNanos);
      case INSPECTION, JOB -> delays.computeWorkDelayNanos(nowNanos);
    };
  }

  /**
   * Starts the inspection that a command waits for, or else the one whose last start is the oldest.
   * Returns the nanoseconds until the next may start.
   */
  private long startInspection(Map<Entry, Object> inputsByEntry, Orders orders, long nowNanos) {
    if (lastInspection == null
        || !lastInspection.running
        || nowNanos - lastInspection.startNanos >= INSPECTION_LEASE_TIME.toNanos()) {
      Map.Entry<Entry, Object> next =
          Collections.min(
              inputsByEntry.entrySet(),
              Map.Entry.comparingByKey(
                  Comparator.comparing((Entry entry) -> !entry.reconciler.isAwaited(orders))
                      .thenComparingLong(entry -> entry.startNanos - nowNanos)));
      lastInspection = next.getKey();
      startStep(next.getKey(), next.getValue());
    }
    return lastInspection.startNanos + INSPECTION_LEASE_TIME.toNanos() - nowNanos;
  }

  private void startStep(Entry entry, Object inputs) {
    entry.lastInputs = inputs;
    entry.startNanos = System.nanoTime();
    entry.running = true;
    Thread.startVirtualThread(() -> runStep(entry));
  }

  private long computeDueNanos(Duration delay) {
    long dueNanos = System.nanoTime() + delay.toNanos();
    return delay.toNanos() < TICK_NANOS
        ? dueNanos
        : firstTickNanos + (dueNanos - firstTickNanos + TICK_NANOS / 2) / TICK_NANOS * TICK_NANOS;
  }

  private void runStep(Entry entry) {
    long startNanos = System.nanoTime();
    Duration delay = Reconciler.RETRY_DELAY;
    try {
      delay = entry.reconciler.tryStep();
    } finally {
      long endNanos = System.nanoTime();
      long breakNanos = Math.min(entry.breakFactor * (endNanos - startNanos), BREAK_NANOS_MAX);
      entry.breakEndNanos = endNanos + breakNanos;
      // A step that fails slowly, as a login at an overloaded server does, must not add to the
      // load.
      boolean needsBreak =
          entry.reconciler.findProblem().isPresent() && delay.toNanos() < breakNanos;
      entry.dueNanos = needsBreak ? entry.breakEndNanos : computeDueNanos(delay);
      entry.running = false;
      wakeUp();
    }
  }
}
