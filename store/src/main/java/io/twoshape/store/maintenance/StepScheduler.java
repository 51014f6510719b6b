package io.twoshape.store.maintenance;

import io.twoshape.store.shard.NodeContext;
import java.time.Duration;
import java.util.Iterator;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Shares a node's background time among its replicas, lowest shard first. Few shards are thus on
 * disk twice, and the replicas of a shard finish together.
 */
public final class StepScheduler {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);
  private static final int TICKS_PER_SAMPLE = 5;
  private static final double CREDIT_NANOS_MAX = 20e6;

  private final NodeContext node;
  private final Supplier<Stream<ReplicaWorker>> workers;
  private final DoubleSupplier requestLatencyNanos;
  private final LatencyGovernor governor;
  private int runningCount;
  private double creditNanos;
  private long creditedUntilNanos;
  private long tickDueNanos;
  private long tickDelayNanos;
  private int tickCount;
  private boolean workedInSample;

  /** {@code requestLatencyNanos} returns the mean latency since its previous call. */
  public StepScheduler(
      NodeContext node,
      DoubleSupplier requestLatencyNanos,
      Supplier<Stream<ReplicaWorker>> workers) {
    this.node = node;
    this.workers = workers;
    this.requestLatencyNanos = requestLatencyNanos;
    this.governor = new LatencyGovernor(node.settings().backgroundTaskCount());
    this.creditedUntilNanos = node.loop().nanoTime();
  }

  /** Schedules the next tick, which schedules its successor. */
  public void scheduleTick() {
    tickDueNanos = node.loop().nanoTime() + TICK_INTERVAL.toNanos();
    node.loop().schedule(TICK_INTERVAL, this::onTick);
  }

  private void onTick() {
    // A timer's delay is the time that requests wait for the loop, and is a signal on a standby
    // too.
    tickDelayNanos += node.computeElapsedNanos(tickDueNanos);
    if (++tickCount == TICKS_PER_SAMPLE) {
      governor.addSample(
          (double) tickDelayNanos / tickCount + requestLatencyNanos.getAsDouble(), workedInSample);
      tickCount = 0;
      tickDelayNanos = 0;
      workedInSample = runningCount > 0;
    }
    startSteps();
    boolean idle = runningCount == 0 && creditNanos >= 0;
    if (idle || workers.get().noneMatch(ReplicaWorker::hasPendingRewrite)) {
      // No bulk load is due, and a rewrite is not finished while its old file waits to be reused.
      node.stores().deleteSpareFiles();
    }
    scheduleTick();
  }

  private void startSteps() {
    updateCredit();
    // Rewrites feed the site copy, so they go first. Verification then overlaps the last copies.
    startStepsInOrder(workers.get().filter(worker -> !worker.isDeferrable()));
    startStepsInOrder(workers.get().filter(ReplicaWorker::isDeferrable));
  }

  private void startStepsInOrder(Stream<ReplicaWorker> candidates) {
    for (Iterator<ReplicaWorker> iterator = candidates.iterator();
        creditNanos >= 0 && runningCount < governor.getThreadShare() && iterator.hasNext(); ) {
      if (iterator.next().startStep(this::onStepDone)) {
        runningCount++;
        workedInSample = true;
      }
    }
  }

  private void onStepDone() {
    updateCredit();
    runningCount--;
    startSteps();
  }

  private void updateCredit() {
    long elapsedNanos = node.computeElapsedNanos(creditedUntilNanos);
    creditedUntilNanos += elapsedNanos;
    creditNanos =
        Math.min(
            CREDIT_NANOS_MAX,
            creditNanos + (double) elapsedNanos * (governor.getThreadShare() - runningCount));
  }
}
