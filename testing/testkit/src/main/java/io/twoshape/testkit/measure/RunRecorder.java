package io.twoshape.testkit.measure;

import com.google.common.base.Throwables;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.orchestrator.api.StatusSummary;
import io.twoshape.server.ClusterException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Collects a {@link RunLog}. It is thread-safe. */
public final class RunRecorder {
  private final RunListener listener;
  private final long originMicros;
  private final List<RunLog.StepRecord> steps = new ArrayList<>();
  private final List<RunLog.CutoverRecord> switches = new ArrayList<>();
  private final List<Interval> controlWindows = new ArrayList<>();
  private final List<RunLog.FaultRecord> faults = new ArrayList<>();
  private final List<String> faultWarnings = new ArrayList<>();
  private final List<RunLog.StallRecord> stalls = new ArrayList<>();
  private final List<RunLog.StatusSample> statusSamples = new ArrayList<>();
  private final LongSummaryStatistics heldByLagCounts = new LongSummaryStatistics();
  private final ShardTimeline shardTimeline = new ShardTimeline();
  private List<RunLog.NodeResources> nodes = List.of();
  private List<HistoryEntry> controlHistory = List.of();
  private MachineSeries machineSeries = MachineSeries.createEmpty();
  private long lostRaceCount;
  private String failure = "";

  /** Creates a recorder for a load that started at {@link RunClock} time {@code originMicros}. */
  public RunRecorder(RunListener listener, long originMicros) {
    this.listener = listener;
    this.originMicros = originMicros;
  }

  public double measureElapsedSeconds() {
    return RunClock.measureSecondsSince(originMicros);
  }

  /** Returns the interval from {@link RunClock} time {@code startMicros} until now. */
  public Interval measureInterval(long startMicros) {
    return new Interval((startMicros - originMicros) / 1e6, measureElapsedSeconds());
  }

  public void reportMessage(String message) {
    listener.onMessage(message);
  }

  public synchronized void addStep(RunLog.StepRecord step) {
    steps.add(step);
  }

  public synchronized void addCutover(RunLog.CutoverRecord record) {
    switches.add(record);
  }

  public synchronized List<Interval> listCutoverWindows() {
    return switches.stream().map(RunLog.CutoverRecord::interval).toList();
  }

  public synchronized void addControlWindow(Interval window) {
    controlWindows.add(window);
  }

  public synchronized void setControlHistory(List<HistoryEntry> entries) {
    controlHistory = entries;
  }

  public synchronized void addFault(RunLog.FaultRecord fault) {
    faults.add(fault);
    reportMessage(
        "fault %s: %s%s, for %.1f s%s"
            .formatted(
                fault.kind(),
                fault.target(),
                fault.nodeId() == NodeInfo.NO_NODE ? "" : " (node " + fault.nodeId() + ")",
                fault.interval().computeSeconds(),
                fault.insideSwitch() ? ", inside the cutover" : ""));
  }

  /** Records that a fault, or its repair, did not take effect as the scenario describes. */
  public synchronized void addFaultWarning(String warning) {
    faultWarnings.add(warning);
    reportMessage("warning: " + warning);
  }

  public synchronized void addStall(RunLog.StallRecord stall) {
    stalls.add(stall);
  }

  public synchronized void addStatus(StatusSummary status) {
    boolean copied =
        status.replicating() && status.work().copy().state() == Status.Progress.State.DONE;
    // A stream that breaks after the first copy must still count toward the worst lag.
    boolean copiedBefore =
        status.replicating() && !statusSamples.isEmpty() && statusSamples.getLast().copied();
    statusSamples.add(
        new RunLog.StatusSample(
            measureElapsedSeconds(),
            status.epoch(),
            status.phase(),
            status.primarySite(),
            copied || copiedBefore,
            status.lagMillis()));
    lostRaceCount = Math.max(lostRaceCount, status.work().lostRaceCount());
    heldByLagCounts.accept(status.switches().heldByLagCount());
  }

  public synchronized void addShardStatuses(Status status) {
    shardTimeline.addStatus(status, measureElapsedSeconds());
  }

  public synchronized void setNodeResources(List<RunLog.NodeResources> resources) {
    nodes = resources;
  }

  public synchronized void setMachineSeries(MachineSeries series) {
    machineSeries = series;
  }

  public synchronized MachineSeries getMachineSeries() {
    return machineSeries;
  }

  /** Returns the first recorded failure, or an empty string. */
  public synchronized String getFailure() {
    return failure;
  }

  /**
   * Returns whether {@code stage} completed. If it throws, the failure is recorded, so that the
   * history up to it is still checked and reported.
   */
  public boolean runOrRecordFailure(Runnable stage) {
    try {
      stage.run();
      return true;
    } catch (ClusterException e) {
      recordFailure(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      recordFailure(Throwables.getStackTraceAsString(e));
    }
    return false;
  }

  /** Records why the run ended early, unless an earlier failure is recorded. */
  private synchronized void recordFailure(String reason) {
    reportMessage("failed: " + reason);
    failure = failure.isEmpty() ? reason : failure;
  }

  public synchronized RunLog buildLog(
      RunLog.Parameters parameters,
      double loadSeconds,
      double durationSeconds,
      double auditSeconds) {
    return new RunLog(
        parameters,
        originMicros / 1000,
        loadSeconds,
        durationSeconds,
        auditSeconds,
        List.copyOf(steps),
        List.copyOf(switches),
        List.copyOf(controlWindows),
        controlHistory,
        List.copyOf(faults),
        List.copyOf(faultWarnings),
        List.copyOf(stalls),
        List.copyOf(statusSamples),
        shardTimeline.listSpans(),
        nodes,
        lostRaceCount,
        statusSamples.isEmpty() ? 0 : heldByLagCounts.getMax() - heldByLagCounts.getMin(),
        failure);
  }
}
