package io.twoshape.testkit.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.testkit.measure.Interval;
import io.twoshape.testkit.measure.LatencySummary;
import io.twoshape.testkit.measure.MachineSeries;
import io.twoshape.testkit.measure.RequestFailures;
import io.twoshape.testkit.measure.RunLog;
import io.twoshape.testkit.measure.ShardTimeline;
import io.twoshape.testkit.measure.SlowWrites;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON report of a run. docs/reference/scenarios.md defines the fields. */
public record BenchReport(
    int formatVersion,
    @JsonUnwrapped RunLog.Parameters parameters,
    int generatorCount,
    long startTimeMillis,
    boolean passed,
    String failure,
    long violationCount,
    long switchCount,
    double worstWritePauseMs,
    double firstPauseMs,
    double medianPauseMs,
    double worstReadPauseMs,
    @Nullable Double controlMedianMs,
    @Nullable Double controlWorstMs,
    double migrationSeconds,
    double writesPerSecond,
    double readsPerSecond,
    long failedRequestCount,
    long unexpectedFailureCount,
    double loadSeconds,
    double durationSeconds,
    double auditSeconds,
    double checkSeconds,
    ScaleFailures scaleFailures,
    LatencySummary switchPauses,
    LatencySummary medianAppServerPauses,
    LatencyReport latency,
    LagReport lag,
    Map<ErrorCode, Long> writeRefusals,
    Map<ErrorCode, Long> readRefusals,
    Map<ErrorCode, RequestFailures> requestFailures,
    Map<String, Long> unansweredWriteOutcomes,
    Map<String, Long> retries,
    CheckReport check,
    List<StepReport> steps,
    List<ShardTimeline.Span> spans,
    List<CutoverReport> switches,
    List<PauseWindow> controlWindows,
    List<AppServerReport> appServers,
    List<SlowWrites.SlowWrite> slowWrites,
    List<RunLog.FaultRecord> faults,
    List<String> faultWarnings,
    List<RunLog.StallRecord> stalls,
    List<RunLog.NodeResources> nodes) {
  static final int FORMAT_VERSION = 1;

  /** How often each failure that only appears at scale arose and was handled. */
  public record ScaleFailures(
      long backfillLostRaceCount,
      long stragglerCount,
      long refusedStragglerCount,
      long cutoverHeldByLagCount) {}

  /**
   * The latency of the requests that were due in one interval.
   *
   * @param sendDelay the part of the latency that passed before the generator sent the request
   * @param machine that of generator 1
   */
  public record Window(
      @JsonUnwrapped Interval interval,
      boolean containsSwitch,
      LatencySummary writes,
      LatencySummary reads,
      LatencySummary sendDelay,
      MachineSeries.Summary machine) {}

  /** Latency over time. The worst windows follow the baseline and contain no cutover. */
  public record LatencyReport(
      @Nullable Window baseline,
      @Nullable Window worstWriteWindow,
      @Nullable Window worstReadWindow,
      Window overall,
      List<Window> windows,
      List<Window> seconds) {}

  /** Replication lag. The first two fields leave out the first copy and lag injections. */
  public record LagReport(
      long worstMs, long unknownSampleCount, List<RunLog.StatusSample> samples) {}

  /** One step's time, CPU use and latency. */
  public record StepReport(
      String name,
      boolean inMigrationTime,
      double seconds,
      RunLog.CpuUsage cpuCores,
      @JsonUnwrapped Window window) {}

  /** The slowest write and the slowest read that overlapped an interval. */
  public record PauseWindow(
      @JsonUnwrapped Interval interval,
      double writePauseMs,
      double readPauseMs,
      @Nullable AppServerSpread appServers,
      MachineSeries.Summary machine) {}

  /**
   * The write pauses of the app servers in one window.
   *
   * @param slowestStealPercent the steal time of the machine of {@code slowestClient}
   */
  public record AppServerSpread(
      LatencySummary pauses, int slowestClient, double slowestStealPercent) {}

  /**
   * One app server's write pauses over all cutovers, and its machine's mean steal time.
   *
   * @param overLimitWriteCount its writes in the whole run that exceeded the limit on the pause
   */
  public record AppServerReport(
      int client,
      int generator,
      LatencySummary pauses,
      long overLimitWriteCount,
      double stealPercent) {}

  /**
   * One cutover command.
   *
   * @param sealCount above 1 if the orchestrator aborted an attempt and tried again
   * @param sealBacklogsMs the age of the oldest unanswered request when each seal was proposed
   * @param commandWritePauseMs the slowest write during the command, with its wait for the gates
   * @param shardWritePausesMs each shard's write pause, or 0 if it is below 50 ms
   * @param history the control log's entries for the epochs that the command created
   */
  public record CutoverReport(
      Site targetSite,
      boolean completed,
      long sealCount,
      List<Double> sealBacklogsMs,
      double gateWaitMs,
      double commandWritePauseMs,
      @JsonUnwrapped PauseWindow window,
      List<Double> shardWritePausesMs,
      List<HistoryEntry> history) {}
}
