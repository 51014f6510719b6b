package io.twoshape.testkit.workload;

import io.twoshape.testkit.measure.LoadMeasurements;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.scenario.Action;
import io.twoshape.testkit.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** The running load of one generator process, steered from one thread. */
public final class LoadGenerator {
  // About half of what a loop can send, so that it rarely queues and soon catches up after a stall.
  private static final int REQUESTS_PER_SECOND_PER_LOOP = 24_000;

  /** A loop that sends more paces its polls, which no single app server would. */
  private static final int UNPACED_REQUESTS_PER_SECOND_PER_LOOP = 6_000;

  private static final int CORES_PER_UNPACED_LOOP = 4;

  private final ClientLoops loops;
  private final List<LoadWorker> workers = new ArrayList<>();
  private long frozenSinceMicros;

  /**
   * Starts this generator's share of the clients.
   *
   * @param originMicros the past {@link RunClock} time from which all generators of the run count
   */
  public LoadGenerator(ClientLoops loops, Workload workload, long originMicros) {
    this.loops = loops;
    long startMicros = RunClock.readMicros();
    GeneratorShare share = workload.share();
    share
        .selectIndexes(workload.scenario().clients().count())
        .boxed()
        .collect(
            Collectors.groupingBy(
                clientIndex -> clientIndex / share.count() % loops.getLoopCount()))
        .forEach(
            (loopIndex, clientIndexes) -> {
              LoadWorker worker =
                  new LoadWorker(loops, loopIndex, workload, originMicros, startMicros);
              workers.add(worker);
              worker.getLoop().execute(() -> worker.startLoad(clientIndexes));
            });
  }

  /** Returns how many event loops carry one generator's share of the load without queueing. */
  public static int computeLoopCount(Scenario scenario, GeneratorShare share, int coreCount) {
    long rate = (long) Math.ceil(scenario.load().getRequestsPerSecond() / share.count());
    long neededCount = Math.ceilDiv(rate, REQUESTS_PER_SECOND_PER_LOOP);
    long unpacedCount =
        Math.min(
            Math.ceilDiv(rate, UNPACED_REQUESTS_PER_SECOND_PER_LOOP),
            coreCount / CORES_PER_UNPACED_LOOP);
    return Math.clamp(Math.max(neededCount, unpacedCount), 1, coreCount);
  }

  /** Returns how far the slowest loop is behind its schedule. */
  public double measureBacklogSeconds() {
    return workers.stream().mapToLong(LoadWorker::getBacklogMicros).reduce(0, Math::max) / 1e6;
  }

  /** Returns how long {@code action} must wait before it may be applied. */
  public Duration computeDelay(Action.ClientAction action) {
    return action instanceof Action.WakeStragglers wake
        ? wake.frozenTimeMin().minusNanos(1000 * (RunClock.readMicros() - frozenSinceMicros))
        : Duration.ZERO;
  }

  public void applyAction(Action.ClientAction action) {
    awaitWorkers((worker, onApplied) -> worker.applyAction(action, onApplied));
    if (action instanceof Action.FreezeStragglers) {
      frozenSinceMicros = RunClock.readMicros();
    }
  }

  /** Stops the load, waits for every request to end, and returns what the clients measured. */
  public LoadMeasurements stopLoad() {
    awaitWorkers(LoadWorker::stopLoad);
    awaitWorkers(LoadWorker::resolveWrites);
    LoadMeasurements total = LoadMeasurements.createEmpty();
    workers.forEach(worker -> total.addAll(worker.getMeasurements()));
    return total;
  }

  private void awaitWorkers(BiConsumer<LoadWorker, Runnable> task) {
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    for (LoadWorker worker : workers) {
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      worker.getLoop().execute(() -> task.accept(worker, () -> result.complete(true)));
      results.add(result);
    }
    results.forEach(loops::awaitResult);
  }
}
