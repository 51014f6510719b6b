package io.twoshape.simulator;

import io.twoshape.simulator.cluster.Coverage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The totals of consecutive seeds. Each seed runs on one thread; several seeds run at once. */
public final class SimulationBatch {
  /** More failures add no information, and each keeps its stack trace in memory. */
  private static final int FAILURE_COUNT_MAX = 50;

  private final Coverage coverage = new Coverage();
  private final List<SimulationResult> failures = new ArrayList<>();
  private Duration simulatedTime = Duration.ZERO;
  private long runCount;
  private long eventCount;

  private SimulationBatch() {}

  /**
   * Runs {@code seedCount} seeds, or fewer if many fail. Calls to {@code onResult} do not overlap.
   */
  public static SimulationBatch run(
      long firstSeed, long seedCount, int threadCount, Consumer<SimulationResult> onResult) {
    SimulationBatch batch = new SimulationBatch();
    AtomicLong nextOffset = new AtomicLong();
    Runnable worker =
        () -> {
          for (long offset = nextOffset.getAndIncrement();
              offset < seedCount && batch.getFailures().size() < FAILURE_COUNT_MAX;
              offset = nextOffset.getAndIncrement()) {
            batch.addResult(Simulation.run(firstSeed + offset, null), onResult);
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return batch;
  }

  private synchronized void addResult(
      SimulationResult result, Consumer<SimulationResult> onResult) {
    runCount++;
    eventCount += result.eventCount();
    simulatedTime = simulatedTime.plus(result.simulatedTime());
    coverage.addCounts(result.coverage());
    if (result.failure() != null) {
      failures.add(result);
    }
    onResult.accept(result);
  }

  public synchronized List<SimulationResult> getFailures() {
    return List.copyOf(failures);
  }

  public Coverage getCoverage() {
    return coverage;
  }

  public synchronized String formatSummary() {
    return String.format(
        Locale.ROOT,
        "%,d seeds passed, %,d failed (%,d events, %,d s simulated)",
        runCount - failures.size(),
        failures.size(),
        eventCount,
        simulatedTime.toSeconds());
  }
}
