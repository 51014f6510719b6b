package io.twoshape.postgres.term;

import com.google.common.collect.Maps;
import io.twoshape.core.cluster.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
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

  private static final Duration SLEEP_TIME_MAX = Duration.ofSeconds(1);

  /** Steps with a longer delay start at multiples of this, so that they share their wake-ups. */
  private static final long TICK_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * One event changes several inputs in turn, and an overloaded server must not inspect each. So a
   * change starts a pooled step only after a break of this many times its last duration.
   */
  private static final int BREAK_FACTOR = 2;

  private static final long BREAK_NANOS_MAX = Duration.ofSeconds(3).toNanos();

  private static final class Entry {
    final Reconciler reconciler;
    final Supplier<?> inputs;
    final int breakFactor;
    @Nullable Object lastInputs;
    volatile long dueNanos = System.nanoTime();
    volatile long breakEndNanos = System.nanoTime();
    volatile boolean running;

    Entry(Reconciler reconciler, Supplier<?> inputs, int breakFactor) {
      this.breakFactor = breakFactor;
      this.reconciler = reconciler;
      this.inputs = inputs;
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private final Map<Site, SessionPool> pools;
  private final Runnable onWakeUp;
  private final Semaphore wakeUps = new Semaphore(0);
  private final Thread thread = Thread.ofVirtual().unstarted(this::scheduleSteps);

  /** It is random, so that the shards of one server do not poll it at the same time. */
  private final long firstTickNanos =
      System.nanoTime() - ThreadLocalRandom.current().nextLong(TICK_NANOS);

  private volatile long deferralEndNanos = System.nanoTime();

  /** {@code onWakeUp} runs on the scheduler's thread, after each step and each {@link #wakeUp}. */
  public StepScheduler(ShardTerm term, Runnable onWakeUp) {
    this.onWakeUp = onWakeUp;
    pools = Maps.toMap(List.of(Site.values()), site -> new SessionPool(term, site));
  }

  /** Adds a reconciler that keeps its own sessions. {@code inputs} returns an immutable value. */
  public void addReconciler(Reconciler reconciler, Supplier<?> inputs) {
    entries.add(new Entry(reconciler, inputs, 0));
  }

  /** Adds a reconciler that borrows its sessions for each step, and changes none of their state. */
  public void addPooledReconciler(Reconciler reconciler, Supplier<?> inputs) {
    reconciler.usePools(pools);
    entries.add(new Entry(reconciler, inputs, BREAK_FACTOR));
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

  /** Starts no step for a change of inputs until {@code delay} has passed. */
  public void deferChanges(Duration delay) {
    deferralEndNanos = System.nanoTime() + delay.toNanos();
  }

  private void scheduleSteps() {
    try {
      while (true) {
        wakeUps.drainPermits();
        onWakeUp.run();
        pools.values().forEach(pool -> pool.closeIdleSessions(SESSION_IDLE_TIME_MAX));
        var _ = wakeUps.tryAcquire(startDueSteps(), TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException e) {
      while (entries.stream().anyMatch(entry -> entry.running)) {
        wakeUps.acquireUninterruptibly();
      }
      entries.forEach(entry -> entry.reconciler.closeSessions());
      pools.values().forEach(pool -> pool.closeIdleSessions(Duration.ZERO));
    }
  }

  /** Returns the nanoseconds until the next step is due. */
  private long startDueSteps() {
    long nowNanos = System.nanoTime();
    long sleepNanos = SLEEP_TIME_MAX.toNanos();
    for (Entry entry : entries) {
      if (entry.running) {
        continue;
      }
      Object inputs = entry.inputs.get();
      long remainingNanos = entry.dueNanos - nowNanos;
      if (!inputs.equals(entry.lastInputs)) {
        long breakNanos = Math.max(deferralEndNanos - nowNanos, entry.breakEndNanos - nowNanos);
        remainingNanos = Math.min(remainingNanos, breakNanos);
      }
      if (remainingNanos <= 0) {
        entry.lastInputs = inputs;
        entry.running = true;
        Thread.startVirtualThread(() -> runStep(entry));
      } else {
        sleepNanos = Math.min(sleepNanos, remainingNanos);
      }
    }
    return sleepNanos;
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
      entry.breakEndNanos =
          endNanos + Math.min(entry.breakFactor * (endNanos - startNanos), BREAK_NANOS_MAX);
      entry.dueNanos = computeDueNanos(delay);
      entry.running = false;
      wakeUp();
    }
  }
}
