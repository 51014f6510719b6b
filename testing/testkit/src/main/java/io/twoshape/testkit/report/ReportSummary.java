package io.twoshape.testkit.report;

import io.twoshape.checker.report.Counter;
import io.twoshape.testkit.measure.LatencySummary;
import io.twoshape.testkit.measure.MachineSeries;
import io.twoshape.testkit.measure.RunLog;
import io.twoshape.testkit.report.BenchReport.StepReport;
import io.twoshape.testkit.report.BenchReport.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The headline figures of a run, which the terminal and the HTML report both show. */
public final class ReportSummary {
  private final BenchReport report;
  private final Map<String, String> figures = new LinkedHashMap<>();

  public ReportSummary(BenchReport report) {
    this.report = report;
    addLoadFigures();
    addMigrationFigures();
    addLatencyFigures();
    addResourceFigures();
    addFailureFigures();
  }

  /** Returns the figures, the verdict of each promise, and the result. */
  public String formatText() {
    StringBuilder text = new StringBuilder();
    figures.forEach((label, value) -> text.append("%-22s %s%n".formatted(label, value)));
    return text.append("%n%s%n%s%n".formatted(report.check().formatText(), formatResult()))
        .toString();
  }

  Map<String, String> getFigures() {
    return figures;
  }

  String formatResult() {
    return "%s: %,d violations in %,d operations and %,d audited rows%s%s"
        .formatted(
            report.passed() ? "PASSED" : "FAILED",
            report.violationCount(),
            report.check().countOperations(),
            report.check().getCount(Counter.AUDITED_ROWS),
            report.unexpectedFailureCount() == 0
                ? ""
                : "; %,d requests failed unexpectedly".formatted(report.unexpectedFailureCount()),
            report.failure().isEmpty() ? "" : "; the run ended early: " + report.failure());
  }

  private void addLoadFigures() {
    RunLog.Parameters run = report.parameters();
    figures.put(
        "Scenario",
        "%s, seed %d: %,d rows, %d shards on %d servers, %d clients"
            .formatted(
                run.scenario(),
                run.seed(),
                run.rowCount(),
                run.shardCount(),
                run.storeNodeCount(),
                run.clientCount()));
    figures.put(
        "Duration",
        "load rows %.1f s, steps %.1f s, audit %.1f s, check %.1f s"
            .formatted(
                report.loadSeconds(),
                report.durationSeconds(),
                report.auditSeconds(),
                report.checkSeconds()));
    figures.put(
        "Throughput",
        "%,.0f writes/s and %,.0f reads/s (offered %,.0f and %,.0f); %,d requests failed"
            .formatted(
                report.writesPerSecond(),
                report.readsPerSecond(),
                run.offeredWritesPerSecond(),
                run.offeredReadsPerSecond(),
                report.failedRequestCount()));
    report
        .requestFailures()
        .forEach(
            (code, failures) ->
                figures.put(
                    "  " + code,
                    "%,d writes and %,d reads%s, such as: %s"
                        .formatted(
                            failures.writeCount(),
                            failures.readCount(),
                            run.expectedFailures().contains(code) ? " (expected)" : "",
                            failures.message())));
  }

  private void addMigrationFigures() {
    if (!report.switches().isEmpty()) {
      figures.put(
          "Worst write pause",
          "%.0f ms over %d switches (first %.0f, median %.0f, p90 %.0f)"
              .formatted(
                  report.worstWritePauseMs(),
                  report.switchCount(),
                  report.firstPauseMs(),
                  report.medianPauseMs(),
                  report.switchPauses().p90Ms()));
      figures.put(
          "Median app server",
          "write pause %.0f ms in the median switch, %.0f ms in the worst"
              .formatted(
                  report.medianAppServerPauses().p50Ms(), report.medianAppServerPauses().maxMs()));
      figures.put(
          "During the commands",
          "slowest write %.0f ms, with the waits for the gates"
              .formatted(
                  report.switches().stream()
                      .mapToDouble(BenchReport.CutoverReport::commandWritePauseMs)
                      .max()
                      .orElseThrow()));
      figures.put("Worst read pause", "%.0f ms".formatted(report.worstReadPauseMs()));
      addCutoverConditions();
    }
    if (!report.controlWindows().isEmpty()) {
      figures.put(
          "Control windows",
          "slowest write %.0f ms over %d windows without a cutover (median %.0f)"
              .formatted(
                  report.controlWorstMs(),
                  report.controlWindows().size(),
                  report.controlMedianMs()));
    }
    Map<String, Double> secondsByStep = new LinkedHashMap<>();
    report.steps().stream()
        .filter(StepReport::inMigrationTime)
        .forEach(step -> secondsByStep.merge(step.name(), step.seconds(), Double::sum));
    if (!secondsByStep.isEmpty()) {
      figures.put("Migration time", "%.1f s".formatted(report.migrationSeconds()));
      secondsByStep.forEach(
          (name, seconds) -> figures.put("  " + name, "%.2f s".formatted(seconds)));
      figures.put(
          "Replication lag",
          "worst %,d ms outside the copy and the drill; unknown in %d samples"
              .formatted(report.lag().worstMs(), report.lag().unknownSampleCount()));
    }
  }

  /** Shows whether a pause began with a queue, or on a machine that was short of cores. */
  private void addCutoverConditions() {
    LatencySummary backlogs =
        LatencySummary.summarize(
            report.switches().stream().flatMap(each -> each.sealBacklogsMs().stream()).toList());
    if (backlogs.count() > 0) {
      figures.put(
          "Backlog before a seal",
          "oldest request %.0f ms in the median of %d seals, %.0f ms in the worst"
              .formatted(backlogs.p50Ms(), backlogs.count(), backlogs.maxMs()));
    }
    MachineSeries.Summary machine =
        report.switches().stream()
            .map(BenchReport.CutoverReport::window)
            .max(Comparator.comparingDouble(BenchReport.PauseWindow::writePauseMs))
            .orElseThrow()
            .machine();
    StringBuilder text = new StringBuilder("steal time %.1f%%".formatted(machine.stealPercent()));
    machine
        .threads()
        .forEach(
            (role, load) ->
                text.append(
                    "; %s ran for %.0f%% and waited for a core for %.0f%%"
                        .formatted(role, load.cpuPercent(), load.runQueuePercent())));
    figures.put("In the worst switch", text.toString());
  }

  private void addLatencyFigures() {
    BenchReport.LatencyReport latency = report.latency();
    figures.put("Write latency", describeLatency(latency.worstWriteWindow(), Window::writes));
    figures.put("Read latency", describeLatency(latency.worstReadWindow(), Window::reads));
    figures.put(
        "Generator send delay",
        "p99 %.1f ms, included in the latencies".formatted(latency.overall().sendDelay().p99Ms()));
  }

  private String describeLatency(
      @Nullable Window worstWindow, Function<Window, LatencySummary> selector) {
    List<String> parts = new ArrayList<>();
    Window baseline = report.latency().baseline();
    if (baseline != null) {
      parts.add(
          "baseline p50 %.1f ms, p99 %.1f ms"
              .formatted(selector.apply(baseline).p50Ms(), selector.apply(baseline).p99Ms()));
    }
    if (worstWindow != null) {
      parts.add(
          "worst window p99 %.1f ms (at %.0f s)"
              .formatted(
                  selector.apply(worstWindow).p99Ms(), worstWindow.interval().startSeconds()));
    }
    parts.add("max %.0f ms".formatted(selector.apply(report.latency().overall()).maxMs()));
    return String.join("; ", parts);
  }

  private void addResourceFigures() {
    MachineSeries.Summary machine = report.latency().overall().machine();
    if (machine.fsync().count() > 0) {
      figures.put(
          "Disk",
          "fsync p50 %.1f ms, p99 %.1f ms, max %.0f ms; %.0f MiB/s written"
              .formatted(
                  machine.fsync().p50Ms(),
                  machine.fsync().p99Ms(),
                  machine.fsync().maxMs(),
                  machine.writeMibPerSecond()));
    }
    report.appServers().stream()
        .max(Comparator.comparingDouble(BenchReport.AppServerReport::stealPercent))
        .ifPresent(
            server ->
                figures.put(
                    "Steal time",
                    "%.1f%% on the worst generator's machine (generator %d)"
                        .formatted(server.stealPercent(), server.generator())));
    report.steps().stream()
        .filter(step -> step.window().equals(report.latency().baseline()))
        .findFirst()
        .map(StepReport::cpuCores)
        .ifPresent(
            cores ->
                figures.put(
                    "Baseline CPU cores",
                    report.nodes().isEmpty()
                        ? "generator %.1f".formatted(cores.generator())
                        : "store %.1f, control %.1f, route %.1f, generator %.1f"
                            .formatted(
                                cores.store(), cores.control(), cores.route(), cores.generator())));
    report.nodes().stream()
        .max(Comparator.comparingLong(RunLog.NodeResources::peakRssMib))
        .ifPresent(
            node ->
                figures.put(
                    "Peak node memory",
                    "%,d MiB resident (node %d)".formatted(node.peakRssMib(), node.id())));
  }

  private static String describeStalls(List<RunLog.StallRecord> stalls) {
    DoubleSummaryStatistics seconds =
        stalls.stream().mapToDouble(stall -> stall.interval().computeSeconds()).summaryStatistics();
    long processCount = stalls.stream().map(RunLog.StallRecord::process).distinct().count();
    double spanSeconds =
        stalls.getLast().interval().endSeconds() - stalls.getFirst().interval().startSeconds();
    return "%,d bursts of up to %.0f ms stopped %d processes for %.1f%% of %.0f s"
        .formatted(
            stalls.size(),
            1e3 * seconds.getMax(),
            processCount,
            100 * seconds.getSum() / processCount / spanSeconds,
            spanSeconds);
  }

  private void addFailureFigures() {
    if (!report.unansweredWriteOutcomes().isEmpty()) {
      figures.put(
          "Unanswered writes", "resolved afterwards as " + report.unansweredWriteOutcomes());
    }
    report.retries().entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .ifPresent(
            commonest ->
                figures.put(
                    "Retried attempts",
                    "%,d; the most frequent cause: %s"
                        .formatted(
                            report.retries().values().stream().mapToLong(Long::longValue).sum(),
                            commonest.getKey())));
    if (!report.faults().isEmpty()) {
      figures.put(
          "Faults",
          "%d injected, %d of them inside a cutover"
              .formatted(
                  report.faults().size(),
                  report.faults().stream().filter(RunLog.FaultRecord::insideSwitch).count()));
    }
    if (!report.stalls().isEmpty()) {
      figures.put("Stalls", describeStalls(report.stalls()));
    }
    if (!report.faultWarnings().isEmpty()) {
      figures.put(
          "Fault warnings",
          "%d; the first: %s"
              .formatted(report.faultWarnings().size(), report.faultWarnings().getFirst()));
    }
    if (report.migrationSeconds() > 0) {
      BenchReport.ScaleFailures counts = report.scaleFailures();
      figures.put(
          "Backfill races",
          "%,d rows skipped because a client wrote them first"
              .formatted(counts.backfillLostRaceCount()));
      figures.put(
          "Stragglers",
          "%d of %d frozen old-shape writes refused after contract"
              .formatted(counts.refusedStragglerCount(), counts.stragglerCount()));
      figures.put(
          "Lagging cutovers",
          "%d held back until the standby had caught up".formatted(counts.cutoverHeldByLagCount()));
    }
  }
}
