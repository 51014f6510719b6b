package io.twoshape.testkit.report;

import io.twoshape.checker.CheckOptions;
import io.twoshape.checker.HistoryChecker;
import io.twoshape.checker.format.PartitionRange;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.testkit.measure.Interval;
import io.twoshape.testkit.measure.LatencySummary;
import io.twoshape.testkit.measure.LoadMeasurements;
import io.twoshape.testkit.measure.MachineSeries;
import io.twoshape.testkit.measure.RequestFailures;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.measure.RunLog;
import io.twoshape.testkit.measure.RunLog.StepKind;
import io.twoshape.testkit.report.BenchReport.PauseWindow;
import io.twoshape.testkit.report.BenchReport.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a {@link BenchReport} from the measurements of every generator. */
public final class ReportBuilder {
  private static final int WINDOW_SECONDS = 10;

  private final RunLog run;
  private final int generatorCount;
  private final String failure;
  private final MachineSeries machine;
  private final AppServerPauses appServers;
  private final LoadMeasurements measurements = LoadMeasurements.createEmpty();

  /** Creates a builder for the reports of all generators, the first generator's first. */
  public ReportBuilder(List<GeneratorReport> reports) {
    run = Objects.requireNonNull(reports.getFirst().run());
    generatorCount = reports.getFirst().generatorCount();
    failure = describeFailure(reports);
    machine = reports.getFirst().machine();
    appServers = new AppServerPauses(reports);
    reports.forEach(report -> measurements.addAll(report.measurements()));
  }

  /** Names the missing generators, the failure of generator 1, and the first of any other. */
  private static String describeFailure(List<GeneratorReport> reports) {
    List<String> failures = new ArrayList<>();
    List<Integer> missingNumbers =
        IntStream.rangeClosed(1, reports.getFirst().generatorCount())
            .filter(
                number -> reports.stream().noneMatch(report -> report.generatorNumber() == number))
            .boxed()
            .toList();
    if (!missingNumbers.isEmpty()) {
      failures.add(
          "generators "
              + missingNumbers
              + " gave no report, so reads of their writes can appear as violations");
    }
    failures.add(reports.getFirst().failure());
    reports.stream()
        .skip(1)
        .filter(report -> !report.failure().isEmpty())
        .findFirst()
        .ifPresent(
            report ->
                failures.add("generator " + report.generatorNumber() + ": " + report.failure()));
    failures.removeIf(String::isEmpty);
    return String.join("; ", failures);
  }

  /** Checks the run's history files and returns the complete report. */
  public BenchReport checkAndBuild(List<Path> historyFiles) throws IOException {
    long startMicros = RunClock.readMicros();
    CheckReport check =
        HistoryChecker.checkFiles(
            historyFiles,
            CheckOptions.DEFAULT.withPauseLimit(
                Duration.ofMillis(run.parameters().pauseLimitMs())));
    if (!check.partitions().equals(PartitionRange.ALL)) {
      throw new InvalidInputException(
          historyFiles.getFirst().toString(), 0, "it holds only partitions " + check.partitions());
    }
    return buildReport(check, RunClock.measureSecondsSince(startMicros));
  }

  public BenchReport buildReport(CheckReport check, double checkSeconds) {
    List<BenchReport.CutoverReport> switches =
        run.switches().stream().map(this::describeCutover).toList();
    List<PauseWindow> cutovers = switches.stream().map(BenchReport.CutoverReport::window).toList();
    List<PauseWindow> controls = run.controlWindows().stream().map(this::measurePauses).toList();
    LatencySummary pauses = summarizeWritePauses(cutovers);
    LatencySummary controlPauses = summarizeWritePauses(controls);
    BenchReport.LatencyReport latency = describeLatency();
    Collection<RequestFailures> failures = measurements.failures().values();
    long failedWriteCount = failures.stream().mapToLong(RequestFailures::writeCount).sum();
    long failedReadCount = failures.stream().mapToLong(RequestFailures::readCount).sum();
    long unexpectedFailureCount =
        measurements.failures().entrySet().stream()
            .filter(entry -> !run.parameters().expectedFailures().contains(entry.getKey()))
            .mapToLong(entry -> entry.getValue().countRequests())
            .sum();
    return new BenchReport(
        BenchReport.FORMAT_VERSION,
        run.parameters(),
        generatorCount,
        run.startTimeMillis(),
        check.isPassed() && failure.isEmpty() && unexpectedFailureCount == 0,
        failure,
        check.violationCount(),
        switches.stream().filter(BenchReport.CutoverReport::completed).count(),
        pauses.maxMs(),
        cutovers.isEmpty() ? 0 : cutovers.getFirst().writePauseMs(),
        pauses.p50Ms(),
        cutovers.stream().mapToDouble(PauseWindow::readPauseMs).max().orElse(0),
        controls.isEmpty() ? null : controlPauses.p50Ms(),
        controls.isEmpty() ? null : controlPauses.maxMs(),
        streamIntervals(StepKind.MIGRATION).mapToDouble(Interval::computeSeconds).sum(),
        (latency.overall().writes().count() - failedWriteCount) / run.durationSeconds(),
        (latency.overall().reads().count() - failedReadCount) / run.durationSeconds(),
        failedWriteCount + failedReadCount,
        unexpectedFailureCount,
        run.loadSeconds(),
        run.durationSeconds(),
        run.auditSeconds(),
        checkSeconds,
        countScaleFailures(),
        pauses,
        LatencySummary.summarize(
            cutovers.stream()
                .flatMap(cutover -> Stream.ofNullable(cutover.appServers()))
                .map(spread -> spread.pauses().p50Ms())
                .toList()),
        latency,
        describeLag(),
        measurements.writeRefusals(),
        measurements.readRefusals(),
        measurements.failures(),
        measurements.unansweredWriteOutcomes(),
        measurements.retries(),
        check,
        run.steps().stream().map(this::describeStep).toList(),
        run.spans(),
        switches,
        controls,
        appServers.describeServers(cutovers, latency.overall().interval()),
        measurements.slowWrites().listWrites(),
        run.faults(),
        run.faultWarnings(),
        run.stalls(),
        run.nodes());
  }

  private BenchReport.CutoverReport describeCutover(RunLog.CutoverRecord record) {
    PauseWindow window = measurePauses(record.interval());
    List<HistoryEntry> history =
        run.controlHistory().stream()
            .filter(
                entry ->
                    entry.epoch().number() > record.startEpoch()
                        && entry.epoch().number() <= record.endEpoch())
            // The last epoch lasts beyond the cutover, so it also has the commands that follow.
            .takeWhile(entry -> !entry.action().startsWith("migrate "))
            .toList();
    return new BenchReport.CutoverReport(
        record.targetSite(),
        record.completed(),
        // Each attempt takes two epochs: its seal and its decision.
        (record.endEpoch() - record.startEpoch()) / 2,
        measureSealBacklogs(history),
        record.gateWaitMs(),
        measurements.slowestWrites().findWorstMillis(record.commandInterval()),
        window,
        IntStream.range(0, run.parameters().shardCount())
            .mapToObj(measurements::getSlowestShardWrites)
            // A shard's slots are wider than the run's, so the run's pause is the tighter bound.
            .map(
                writes ->
                    Math.min(writes.findWorstMillis(record.interval()), window.writePauseMs()))
            .toList(),
        history);
  }

  private List<Double> measureSealBacklogs(List<HistoryEntry> history) {
    Set<Long> sealedEpochs = new HashSet<>();
    List<Double> backlogsMillis = new ArrayList<>();
    for (HistoryEntry entry : history) {
      if (entry.epoch().sealed() && sealedEpochs.add(entry.epoch().number())) {
        double seconds = (entry.timeMillis() - run.startTimeMillis()) / 1e3;
        backlogsMillis.add(
            Math.max(
                measurements.slowestWrites().findBacklogMillis(seconds),
                measurements.slowestReads().findBacklogMillis(seconds)));
      }
    }
    return backlogsMillis;
  }

  private PauseWindow measurePauses(Interval interval) {
    double writePauseMillis = measurements.slowestWrites().findWorstMillis(interval);
    return new PauseWindow(
        interval,
        writePauseMillis,
        measurements.slowestReads().findWorstMillis(interval),
        appServers.measureSpread(interval, writePauseMillis),
        machine.summarize(interval));
  }

  private static LatencySummary summarizeWritePauses(List<PauseWindow> windows) {
    return LatencySummary.summarize(windows.stream().map(PauseWindow::writePauseMs).toList());
  }

  private BenchReport.StepReport describeStep(RunLog.StepRecord step) {
    return new BenchReport.StepReport(
        step.name(),
        step.kind() == StepKind.MIGRATION,
        step.interval().computeSeconds(),
        step.cpuCores(),
        measureWindow(step.interval()));
  }

  private BenchReport.ScaleFailures countScaleFailures() {
    Map<String, Long> outcomes = measurements.stragglerOutcomes();
    return new BenchReport.ScaleFailures(
        run.lostRaceCount(),
        outcomes.values().stream().mapToLong(Long::longValue).sum(),
        outcomes.getOrDefault(ErrorCode.SHAPE_RETIRED.name(), 0L),
        run.heldByLagCount());
  }

  private BenchReport.LatencyReport describeLatency() {
    Optional<Interval> baseline = streamIntervals(StepKind.BASELINE).findFirst();
    long baselineEnd = baseline.map(interval -> Math.round(interval.endSeconds())).orElse(0L);
    List<Window> windows = measureWindows(baselineEnd, WINDOW_SECONDS);
    List<Window> candidates =
        windows.stream()
            .filter(
                window ->
                    !window.containsSwitch() && window.interval().startSeconds() >= baselineEnd)
            .toList();
    return new BenchReport.LatencyReport(
        baseline.map(this::measureWindow).orElse(null),
        findWorstWindow(candidates, Window::writes),
        findWorstWindow(candidates, Window::reads),
        measureWindow(new Interval(0, Math.ceil(run.durationSeconds()))),
        windows,
        measureWindows(0, 1));
  }

  private static @Nullable Window findWorstWindow(
      List<Window> windows, Function<Window, LatencySummary> selector) {
    return windows.stream()
        .max(Comparator.comparingDouble(window -> selector.apply(window).p99Ms()))
        .orElse(null);
  }

  /** Covers the run with windows, one of which starts at {@code boundarySecond}. */
  private List<Window> measureWindows(long boundarySecond, int windowSeconds) {
    List<Window> windows = new ArrayList<>();
    double end = Math.ceil(run.durationSeconds());
    for (int start = -Math.floorMod(-boundarySecond, windowSeconds);
        start < end;
        start += windowSeconds) {
      windows.add(
          measureWindow(new Interval(Math.max(0, start), Math.min(end, start + windowSeconds))));
    }
    return windows;
  }

  private Window measureWindow(Interval interval) {
    return new Window(
        interval,
        run.switches().stream().anyMatch(record -> record.interval().overlaps(interval)),
        measurements.writes().summarize(interval),
        measurements.reads().summarize(interval),
        measurements.sendDelays().summarize(interval),
        machine.summarize(interval));
  }

  private BenchReport.LagReport describeLag() {
    List<Interval> injections = streamIntervals(StepKind.LAG_INJECTION).toList();
    List<Long> lags =
        run.statusSamples().stream()
            .filter(
                sample ->
                    sample.copied()
                        && injections.stream()
                            .noneMatch(injection -> injection.contains(sample.seconds())))
            .map(RunLog.StatusSample::lagMs)
            .toList();
    return new BenchReport.LagReport(
        lags.stream().reduce(0L, Math::max),
        lags.stream().filter(lag -> lag < 0).count(),
        run.statusSamples());
  }

  private Stream<Interval> streamIntervals(StepKind kind) {
    return run.steps().stream()
        .filter(step -> step.kind() == kind)
        .map(RunLog.StepRecord::interval);
  }
}
