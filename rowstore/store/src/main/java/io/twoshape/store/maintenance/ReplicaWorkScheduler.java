package io.twoshape.store.maintenance;

import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.lsm.SortedStores;
import io.twoshape.store.pacing.CheckpointPacer;
import io.twoshape.store.pacing.DutyCycle;
import io.twoshape.store.pacing.LatencyGovernor;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.function.DoubleFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Shares a node's background time among its replicas, by {@link ReplicaWorker.Priority} and then
 * lowest shard first, so few shards are on disk twice.
 */
public final class ReplicaWorkScheduler {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);
  private static final int TICKS_PER_SAMPLE = 5;

  /** The space estimate of {@code migrate start} allows for this many replicas on disk twice. */
  private static final int ACTIVE_REWRITE_COUNT_MAX = 3;

  private final EventLoop loop;
  private final SortedStores stores;
  private final LatencyGovernor governor;
  private final Supplier<WorkOrder> workOrders;
  private final Supplier<Stream<ReplicaWorker>> workers;
  private final DoubleFunction<LatencyGovernor.Sample> latencySampler;
  private final DutyCycle dutyCycle;
  private final CheckpointPacer checkpoints;
  private int runningCount;
  private long tickDueNanos;
  private long tickDelayNanos;
  private int tickCount;

  /** {@code latencySampler} takes the loop's delay, and covers the time since its previous call. */
  public ReplicaWorkScheduler(
      EventLoop loop,
      SortedStores stores,
      LatencyGovernor governor,
      Supplier<WorkOrder> workOrders,
      DoubleFunction<LatencyGovernor.Sample> latencySampler,
      Supplier<Stream<ReplicaWorker>> workers) {
    this.loop = loop;
    this.stores = stores;
    this.governor = governor;
    this.workOrders = workOrders;
    this.workers = workers;
    this.latencySampler = latencySampler;
    this.dutyCycle = new DutyCycle(loop::nanoTime, loop::sleep);
    this.checkpoints = new CheckpointPacer(loop::nanoTime, governor);
  }

  /** Schedules the next tick, which schedules its successor. */
  public void scheduleTick() {
    tickDueNanos = loop.nanoTime() + TICK_INTERVAL.toNanos();
    loop.schedule(TICK_INTERVAL, this::onTick);
  }

  private void onTick() {
    // A timer's delay is the time that requests wait for the loop.
    tickDelayNanos += loop.computeElapsedNanos(tickDueNanos);
    if (++tickCount == TICKS_PER_SAMPLE) {
      governor.addSample(
          latencySampler.apply((double) tickDelayNanos / tickCount), workOrders.get().priority());
      tickCount = 0;
      tickDelayNanos = 0;
    }
    startSteps();
    if (runningCount == 0 || workers.get().noneMatch(ReplicaWorker::hasPendingRewrite)) {
      // No bulk load is due, and a rewrite is not finished while its old file waits to be reused.
      stores.deleteSpareFiles();
    }
    scheduleTick();
  }

  private void startSteps() {
    Iterator<ReplicaWorker> candidates =
        workers
            .get()
            .filter(ReplicaWorker::hasWork)
            .sorted(Comparator.comparing(ReplicaWorker::getPriority))
            .iterator();
    while (runningCount < governor.getThreadShare()
        && checkpoints.isStepDue()
        && candidates.hasNext()) {
      if (startStep(candidates.next())) {
        runningCount++;
      }
    }
    dutyCycle.divideShare(governor.getThreadShare(), runningCount);
    governor.setStepsRunning(runningCount > 0);
  }

  private boolean canBeginRewrite() {
    return workers.get().filter(ReplicaWorker::hasActiveRewrite).count() < ACTIVE_REWRITE_COUNT_MAX;
  }

  /** The cap is per shard, so the active rewrites get the shares of the node's other replicas. */
  private double computeRowsPerSecondMax() {
    return workOrders.get().rowsPerSecondMax()
        * Math.max(1, (double) workers.get().count() / ACTIVE_REWRITE_COUNT_MAX);
  }

  private boolean startStep(ReplicaWorker worker) {
    boolean rewriting = worker.hasPendingRewrite();
    return worker.startStep(
        dutyCycle,
        computeRowsPerSecondMax(),
        this::canBeginRewrite,
        () -> {
          runningCount--;
          if (rewriting && !worker.hasPendingRewrite()) {
            checkpoints.recordCheckpoint();
          }
          startSteps();
        });
  }
}
