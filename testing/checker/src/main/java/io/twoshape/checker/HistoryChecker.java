package io.twoshape.checker;

import io.twoshape.checker.format.EpochWrites;
import io.twoshape.checker.format.History;
import io.twoshape.checker.format.HistoryRecorder;
import io.twoshape.checker.format.PartitionRange;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.checker.report.Counter;
import io.twoshape.checker.report.FindingCollector;
import io.twoshape.checker.timeline.FenceChecker;
import io.twoshape.checker.timeline.SiteChecker;
import io.twoshape.checker.timeline.Timeline;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;

/** Decides the promises P1 to P6 from what clients and operators sent and received. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /**
   * Checks the merged {@code files} of one run, each binary or JSON Lines.
   *
   * @throws io.twoshape.plan.input.InvalidInputException if a file is malformed or incomplete
   */
  public static CheckReport checkFiles(List<Path> files, CheckOptions options) throws IOException {
    try (History history = History.open(files);
        ExecutorService executor = Executors.newFixedThreadPool(options.threadCount())) {
      return checkHistory(history, options, executor);
    }
  }

  /** Checks {@code events} in memory, on the calling thread. */
  public static CheckReport checkEvents(
      HistoryHeader header, List<? extends Event> events, CheckOptions options) {
    try (History history = HistoryRecorder.recordInMemory(header, events)) {
      return checkHistory(history, options, Runnable::run);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Combines the reports on the slices of one history.
   *
   * @throws IllegalArgumentException unless {@code reports} cover every partition exactly once
   */
  public static CheckReport mergeReports(List<CheckReport> reports) {
    List<PartitionRange> ranges =
        reports.stream()
            .map(CheckReport::partitions)
            .sorted(Comparator.comparingInt(PartitionRange::first))
            .toList();
    if (!Arrays.equals(
        ranges.stream()
            .flatMapToInt(PartitionRange::streamPartitions)
            .limit(History.PARTITION_COUNT + 1)
            .toArray(),
        PartitionRange.ALL.streamPartitions().toArray())) {
      throw new IllegalArgumentException(
          "the checks cover partitions %s; expected each of %s once"
              .formatted(ranges, PartitionRange.ALL));
    }
    FindingCollector findings = new FindingCollector();
    Evidence evidence = new Evidence();
    for (CheckReport report : reports) {
      findings.addReport(report);
      report.counts().forEach(evidence::addValue);
    }
    return evidence.createReport(PartitionRange.ALL, findings);
  }

  private static CheckReport checkHistory(History history, CheckOptions options, Executor executor)
      throws IOException {
    Timeline timeline = new Timeline(history.getModel(), history.getSteps());
    FindingCollector findings = new FindingCollector();
    // Every slice holds the epochs' writes over all keys, so only the first compares the sites.
    if (history.getPartitions().first() == 0) {
      new FenceChecker(timeline, findings).checkSites(history.getEpochWrites());
    }
    SiteChecker siteChecker = new SiteChecker(timeline, history.getSteps(), findings);
    List<FutureTask<Evidence>> passes =
        createPasses(history, timeline, siteChecker, findings, options);
    passes.forEach(executor::execute);
    Evidence evidence = awaitPasses(passes);
    siteChecker.checkCutovers();
    evidence.addValue(
        Counter.EPOCHS_WITH_WRITES,
        history.getEpochWrites().stream().mapToLong(EpochWrites::epoch).distinct().count());
    evidence.addValue(Counter.AUDITS, history.getAuditsById().size());
    evidence.addValue(Counter.SWITCHES, timeline.getCutovers().getCount());
    evidence.addValue(Counter.ROLLBACKS, timeline.getRollbacks().getCount());
    return evidence.createReport(history.getPartitions(), findings);
  }

  private static List<FutureTask<Evidence>> createPasses(
      History history,
      Timeline timeline,
      SiteChecker siteChecker,
      FindingCollector findings,
      CheckOptions options) {
    // The largest partition holds the hottest key, which no other thread can help with.
    List<Integer> partitions =
        history
            .getPartitions()
            .streamPartitions()
            .boxed()
            .sorted(Comparator.comparingLong(history::getPartitionBytes).reversed())
            .toList();
    List<FutureTask<Evidence>> passes = new ArrayList<>();
    for (int partition : partitions) {
      int passCount =
          (int) Math.ceilDiv(history.getPartitionBytes(partition), options.passBytesMax());
      for (int passIndex : IntStream.range(0, passCount).toArray()) {
        passes.add(
            new FutureTask<>(
                () ->
                    new PartitionPass(history, timeline, siteChecker, findings, options)
                        .checkKeys(partition, passIndex, passCount)));
      }
    }
    return passes;
  }

  private static Evidence awaitPasses(List<FutureTask<Evidence>> passes) throws IOException {
    Evidence total = new Evidence();
    try {
      for (FutureTask<Evidence> pass : passes) {
        pass.get().getCounts().forEach(total::addValue);
      }
      return total;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the history check was interrupted");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException("the history check failed: " + e.getCause(), e);
    } finally {
      passes.forEach(pass -> pass.cancel(false));
    }
  }
}
