package io.twoshape.store.pacing;

import io.twoshape.core.driver.WorkPriority;
import java.util.DoubleSummaryStatistics;
import java.util.Optional;

/**
 * Sets how many threads' worth of background work a node runs. The share starts low, rises while
 * the latencies of reads and of writes stay near their levels before the work, and falls otherwise
 * (journal/pacing-by-cause.md).
 */
public final class LatencyGovernor {
  /**
   * The latencies of one interval of about 100 ms.
   *
   * @param readNanos the {@link #LATENCY_QUANTILE} of reads, or 0 if there were none
   * @param writeNanos the same of writes, or 0 if there were none
   * @param loopDelayNanos the mean wait for the event loop, which those two do not include
   */
  public record Sample(double readNanos, double writeNanos, double loopDelayNanos) {}

  /** How much of a sample's latency background work can explain. */
  enum WorkLevel {
    NONE,
    LOW,
    HIGH
  }

  /**
   * A saturated core or disk delays most requests. A higher quantile follows collections and JIT
   * compilation, which no share removes.
   */
  public static final double LATENCY_QUANTILE = 0.9;

  static final double THREAD_SHARE_MIN = 0.1;

  /** Below this share, latency that stays high is attributed to the load. */
  private static final double LOW_THREAD_SHARE = 0.25;

  /** Doubles the share in under a second while latency is unchanged. */
  private static final double INCREASE_GAIN = 0.25;

  private static final double DECREASE_GAIN = 0.4;

  /** Latency stays raised for a while after work, and must not become the baseline. */
  private static final int SETTLING_SAMPLE_COUNT = 30;

  /** A share that has been unused for this long does not rise, since no sample has tested it. */
  private static final int UNUSED_SAMPLE_COUNT = 5;

  private static final int STARVATION_SAMPLE_COUNT = 50;

  private final double speedShare;
  private final int threadCountMax;
  private final LatencyLimit readLimit = new LatencyLimit();
  private final LatencyLimit writeLimit = new LatencyLimit();
  private DoubleSummaryStatistics leaderShares = new DoubleSummaryStatistics();
  private double threadShare;
  private boolean stepsRunning;
  private long idleSampleCount = SETTLING_SAMPLE_COUNT;
  private long emptySampleCount = SETTLING_SAMPLE_COUNT;
  private long lowSampleCount;
  private long slowReadSampleCount;

  /** {@code speedShare} is the minimum share under {@link WorkPriority#SPEED}. */
  public LatencyGovernor(double speedShare, int threadCountMax) {
    this.speedShare = speedShare;
    this.threadCountMax = threadCountMax;
    this.threadShare = THREAD_SHARE_MIN;
  }

  public double getThreadShare() {
    return threadShare;
  }

  /** Returns the share that this node, as a shard's leader, asks the other replicas to keep to. */
  public double getLeaderShare() {
    return hasRequests() ? threadShare : threadCountMax;
  }

  /** Takes a leader's {@link #getLeaderShare}. A node without requests has no other signal. */
  public void addLeaderShare(double share) {
    leaderShares.accept(share);
  }

  /** Says which resource is short, if the share has been low for several seconds. */
  public Optional<String> findStarvationCause() {
    if (lowSampleCount < STARVATION_SAMPLE_COUNT) {
      return Optional.empty();
    }
    // A write needs what a read needs, and an fsync.
    return Optional.of(
        2 * slowReadSampleCount > lowSampleCount
            ? "reads are slow, so CPU or network is short"
            : "writes are slow, so disk bandwidth is probably short");
  }

  boolean isLimiting() {
    return threadShare < threadCountMax;
  }

  boolean hasRunningSteps() {
    return stepsRunning;
  }

  /**
   * Records whether a rewrite or a verification runs. Otherwise site copies get the whole share.
   */
  public void setStepsRunning(boolean running) {
    stepsRunning = running;
    if (running) {
      recordWork();
    }
  }

  /** Records that background work runs in the current sample's interval. */
  void recordWork() {
    idleSampleCount = 0;
  }

  public void addSample(Sample sample, WorkPriority priority) {
    idleSampleCount++;
    emptySampleCount = sample.readNanos + sample.writeNanos > 0 ? 0 : emptySampleCount + 1;
    WorkLevel level = getWorkLevel();
    double readHeadroom = updateLimit(readLimit, sample.readNanos, sample.loopDelayNanos);
    double writeHeadroom = updateLimit(writeLimit, sample.writeNanos, sample.loopDelayNanos);
    if (level == WorkLevel.LOW) {
      lowSampleCount++;
      slowReadSampleCount += readHeadroom < Math.max(0, writeHeadroom) ? 1 : 0;
    } else {
      lowSampleCount = 0;
      slowReadSampleCount = 0;
    }
    threadShare =
        Math.clamp(
            computeShare(Math.min(readHeadroom, writeHeadroom)),
            priority == WorkPriority.SPEED ? speedShare : THREAD_SHARE_MIN,
            threadCountMax);
    leaderShares = new DoubleSummaryStatistics();
  }

  /** Returns the headroom of {@code latencyNanos}. */
  private double updateLimit(LatencyLimit limit, double latencyNanos, double loopDelayNanos) {
    if (latencyNanos == 0) {
      return 1;
    }
    limit.addSample(latencyNanos + loopDelayNanos, getWorkLevel());
    // A node that restarts during a migration measures its baseline at the minimum share.
    return limit.isCalibrated() ? limit.computeHeadroom(latencyNanos + loopDelayNanos) : -1;
  }

  private double computeShare(double headroom) {
    if (!hasRequests() && leaderShares.getCount() > 0) {
      return leaderShares.getAverage();
    }
    if (getWorkLevel() == WorkLevel.NONE) {
      return hasRequests() ? THREAD_SHARE_MIN : threadCountMax;
    }
    if (headroom > 0 && idleSampleCount > UNUSED_SAMPLE_COUNT && hasRequests()) {
      return threadShare;
    }
    return threadShare * StrictMath.exp(headroom * (headroom > 0 ? INCREASE_GAIN : DECREASE_GAIN));
  }

  private WorkLevel getWorkLevel() {
    if (idleSampleCount > SETTLING_SAMPLE_COUNT) {
      return WorkLevel.NONE;
    }
    return threadShare < LOW_THREAD_SHARE ? WorkLevel.LOW : WorkLevel.HIGH;
  }

  private boolean hasRequests() {
    return emptySampleCount < SETTLING_SAMPLE_COUNT;
  }
}
