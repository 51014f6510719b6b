package io.twoshape.testkit.measure;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.orchestrator.api.HistoryEntry;
import java.util.List;

/**
 * What the generator that runs the steps saw. Times are seconds from the start of the load.
 *
 * @param startTimeMillis the wall-clock time of that start
 * @param failure why the run ended early; empty if it completed
 */
public record RunLog(
    Parameters parameters,
    long startTimeMillis,
    double loadSeconds,
    double durationSeconds,
    double auditSeconds,
    List<StepRecord> steps,
    List<CutoverRecord> switches,
    List<Interval> controlWindows,
    List<HistoryEntry> controlHistory,
    List<FaultRecord> faults,
    List<String> faultWarnings,
    List<StallRecord> stalls,
    List<StatusSample> statusSamples,
    List<ShardTimeline.Span> spans,
    List<NodeResources> nodes,
    long lostRaceCount,
    long heldByLagCount,
    String failure) {

  /** The size of the run, after scaling. */
  public record Parameters(
      String scenario,
      long seed,
      int rowCount,
      int clientCount,
      int shardCount,
      int storeNodeCount,
      double offeredWritesPerSecond,
      double offeredReadsPerSecond,
      double linkRoundTripMs,
      long pauseLimitMs,
      List<ErrorCode> expectedFailures) {}

  /** How a step's time is used in the report. */
  public enum StepKind {
    BASELINE,
    MIGRATION,
    LAG_INJECTION,
    OTHER
  }

  /** One finished step. */
  public record StepRecord(String name, StepKind kind, Interval interval, CpuUsage cpuCores) {}

  /** CPU seconds, or cores once divided by a duration. Nodes on other machines count as 0. */
  public record CpuUsage(double store, double control, double route, double generator) {
    public CpuUsage computeCoresSince(CpuUsage earlier, double seconds) {
      double divisor = Math.max(seconds, 1e-3);
      return new CpuUsage(
          (store - earlier.store) / divisor,
          (control - earlier.control) / divisor,
          (route - earlier.route) / divisor,
          (generator - earlier.generator) / divisor);
    }
  }

  /**
   * One cutover command.
   *
   * @param startEpoch the epoch before the command
   * @param endEpoch the epoch after it
   * @param gateWaitMs the time from the command until its gates opened
   * @param interval the cutover's window, which covers all its attempts
   * @param commandInterval from the command to its result, in which the checker judges pauses
   */
  public record CutoverRecord(
      Site targetSite,
      boolean completed,
      long startEpoch,
      long endEpoch,
      double gateWaitMs,
      Interval interval,
      Interval commandInterval) {}

  /**
   * One injected fault.
   *
   * @param nodeId 0 for a fault of the link, or of a process that is not a node
   * @param insideSwitch whether a probe sent after the injection still found the source sealed
   */
  public record FaultRecord(
      String step,
      String kind,
      String target,
      int nodeId,
      Interval interval,
      boolean insideSwitch) {}

  /** One burst in which a process and its children were stopped. */
  public record StallRecord(String process, Interval interval) {}

  /** The control leader's view at one time. {@code lagMs} is negative if the lag is unknown. */
  public record StatusSample(
      double seconds, long epoch, Phase phase, Site primarySite, boolean copied, long lagMs) {}

  /** The resources of one local node process. */
  public record NodeResources(
      int id, NodeInfo.Role role, Site site, long peakRssMib, List<ResourceSample> samples) {}

  /**
   * A node's memory, open file descriptors and data directory size.
   *
   * @param anonymousMib the resident memory without mapped files
   * @param liveHeapMib 0 if it is not sampled or not yet known
   */
  public record ResourceSample(
      double seconds,
      long rssMib,
      long anonymousMib,
      long liveHeapMib,
      long fileDescriptorCount,
      long diskMib) {}
}
