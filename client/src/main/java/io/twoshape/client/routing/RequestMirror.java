package io.twoshape.client.routing;

import io.twoshape.core.driver.MirrorStatistics;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.rpc.message.ClientMessage;
import io.twoshape.rpc.message.Result;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Before a cutover, sends copies of requests to the standby, and reports the latency at both sites.
 * The rate of copies rises while both are within the limit and the real requests are not delayed. A
 * reply to a copy is only timed.
 */
final class RequestMirror {
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final int COPY_COUNT_INITIAL = 8;
  private static final int COPY_COUNT_MIN = 2;

  /** After this time without a request to mirror, the target may be cold. */
  private static final long IDLE_NANOS_MAX = 10_000_000_000L;

  /** By this much, and a tenth, the real requests' mean latency may exceed its baseline. */
  private static final long DELAY_TOLERANCE_NANOS = 4_000_000;

  private static final long THROTTLE_NANOS = 2_000_000_000;

  private static final long UNANSWERED = -1;

  /** The latencies of one call and of its copy. */
  static final class Sample {
    private final Attempt firstAttempt;
    private final long latencyMaxNanos;
    private @Nullable NodeState target;

    /** Of the copy, once there is one. */
    private long sentNanos;

    private long sourceNanos = UNANSWERED;
    private long targetNanos = UNANSWERED;
    private @Nullable ErrorCode targetRefusal;
    private boolean readDisk;

    private Sample(Attempt attempt) {
      firstAttempt = attempt;
      sentNanos = attempt.sentNanos;
      latencyMaxNanos = TimeUnit.MILLISECONDS.toNanos(attempt.node.mirrorLatencyMaxMillis);
    }

    private boolean hasEnded(long nowNanos) {
      return nowNanos - sentNanos > latencyMaxNanos
          || (sourceNanos != UNANSWERED && (target == null || targetNanos != UNANSWERED));
    }
  }

  private static final class LatencyAccumulator {
    private int servedCount;
    private int failedCount;
    private int failedNodeId;
    private @Nullable ErrorCode refusal;
    private long sumNanos;
    private long minNanos = Long.MAX_VALUE;

    void addLatency(NodeState node, long nanos, long latencyMaxNanos, @Nullable ErrorCode code) {
      if (code != null || nanos == UNANSWERED || nanos > latencyMaxNanos) {
        failedCount++;
        failedNodeId = node.id;
        refusal = code;
      } else {
        servedCount++;
        sumNanos += nanos;
        minNanos = Math.min(minNanos, nanos);
      }
    }

    long computeMeanNanos() {
      return sumNanos / Math.max(1, servedCount);
    }

    MirrorStatistics.Latencies summarizeLatencies() {
      long meanDelayNanos = servedCount == 0 ? 0 : computeMeanNanos() - minNanos;
      return new MirrorStatistics.Latencies(
          servedCount + failedCount,
          failedCount,
          failedNodeId,
          refusal,
          TimeUnit.NANOSECONDS.toMicros(meanDelayNanos));
    }
  }

  private final EventLoop loop;
  private final Network network;
  private final long clientId;
  private final Map<Long, Sample> samplesByCallId = new LinkedHashMap<>();

  // A token bucket, which gains and holds copiesPerInterval.
  private int copiesPerInterval;
  private double tokenCount;
  private long refillNanos;

  private long epoch;

  /** The lowest mean latency of the real requests in an interval of {@link #epoch}. */
  private long baselineNanos;

  private long throttleEndNanos;

  RequestMirror(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
    clientId = loop.getRandom().nextLong();
    refillNanos = loop.nanoTime() - IDLE_NANOS_MAX;
  }

  /** Starts to time the call of {@code firstAttempt}. */
  Sample startSample(Attempt firstAttempt) {
    if (samplesByCallId.isEmpty()) {
      loop.schedule(INTERVAL, this::endInterval);
    }
    if (firstAttempt.epoch > epoch || firstAttempt.sentNanos - refillNanos >= IDLE_NANOS_MAX) {
      epoch = Math.max(epoch, firstAttempt.epoch);
      copiesPerInterval = COPY_COUNT_INITIAL;
      baselineNanos = Long.MAX_VALUE;
      throttleEndNanos = firstAttempt.sentNanos;
    }
    Sample sample = new Sample(firstAttempt);
    samplesByCallId.put(firstAttempt.callId(), sample);
    return sample;
  }

  /**
   * Copies the request to {@code target} if the rate allows. This waits for the end of the call,
   * because its reply names the standby's current leader.
   */
  void onCallEnded(Sample sample, @Nullable NodeState target) {
    Call call = sample.firstAttempt.call;
    long nowNanos = loop.nanoTime();
    sample.sourceNanos = nowNanos - call.startNanos;
    if (target != null
        && sample.sourceNanos <= sample.latencyMaxNanos
        && tryAcquireToken(nowNanos)) {
      sample.target = target;
      sample.sentNanos = nowNanos;
      network.send(
          target.id,
          ClientMessage.PROTOCOL,
          new ClientMessage.MirroredRequest(call.createRequest(sample.firstAttempt)));
    }
  }

  void onReply(ClientMessage.MirroredReply reply) {
    Sample sample = samplesByCallId.get(reply.callId());
    if (sample != null && sample.targetNanos == UNANSWERED) {
      sample.targetNanos = loop.nanoTime() - sample.sentNanos;
      sample.readDisk = reply.readDisk();
      sample.targetRefusal = reply.result() instanceof Result.Retry retry ? retry.code() : null;
    }
  }

  private boolean tryAcquireToken(long nowNanos) {

    double intervalCount = (double) (nowNanos - refillNanos) / INTERVAL.toNanos();
    tokenCount = Math.min(copiesPerInterval, tokenCount + intervalCount * copiesPerInterval);
    refillNanos = nowNanos;
    boolean acquired = tokenCount >= 1;
    tokenCount -= acquired ? 1 : 0;
    return acquired;
  }

  private void endInterval() {
    LatencyAccumulator source = new LatencyAccumulator();
    LatencyAccumulator target = new LatencyAccumulator();
    NodeState recipient = null;
    int diskReadCount = 0;
    long nowNanos = loop.nanoTime();
    for (Iterator<Sample> samples = samplesByCallId.values().iterator(); samples.hasNext(); ) {
      Sample sample = samples.next();
      if (sample.hasEnded(nowNanos)) {
        samples.remove();
        diskReadCount += sample.readDisk ? 1 : 0;
        NodeState sourceNode = sample.firstAttempt.node;
        source.addLatency(sourceNode, sample.sourceNanos, sample.latencyMaxNanos, null);
        if (sample.target != null) {
          target.addLatency(
              sample.target, sample.targetNanos, sample.latencyMaxNanos, sample.targetRefusal);
        }
        recipient = recipient == null || sample.sourceNanos != UNANSWERED ? sourceNode : recipient;
      }
    }
    if (recipient != null) {
      var statistics =
          new MirrorStatistics(
              clientId,
              source.summarizeLatencies(),
              target.summarizeLatencies(),
              diskReadCount,
              nowNanos - throttleEndNanos < 0);
      adjustRate(statistics, source.computeMeanNanos());
      network.send(
          recipient.getNextHop().id,
          ClientMessage.PROTOCOL,
          new ClientMessage.MirrorFeedback(statistics));
    }
    if (!samplesByCallId.isEmpty()) {
      loop.schedule(INTERVAL, this::endInterval);
    }
  }

  private void adjustRate(MirrorStatistics statistics, long meanNanos) {
    long nowNanos = loop.nanoTime();
    if (!statistics.source().isWithinLimit()) {
      copiesPerInterval = COPY_COUNT_MIN;
      throttleEndNanos = nowNanos;
      return;
    }
    baselineNanos = Math.min(baselineNanos, meanNanos);
    if (!statistics.target().isWithinLimit()) {
      // A rate that the target has limited proves nothing.
      throttleEndNanos = nowNanos;
      copiesPerInterval = Math.max(COPY_COUNT_MIN, copiesPerInterval / 2);
    } else if (meanNanos > baselineNanos + baselineNanos / 10 + DELAY_TOLERANCE_NANOS) {
      throttleEndNanos = nowNanos + THROTTLE_NANOS;
      copiesPerInterval = Math.max(COPY_COUNT_INITIAL, copiesPerInterval / 2);
    } else if (!statistics.isFullyMirrored() && statistics.target().requestCount() > 0) {
      // A step of a quarter of the load builds little backlog before it is measured.
      copiesPerInterval +=
          Math.min(
              copiesPerInterval,
              Math.max(COPY_COUNT_INITIAL, statistics.source().requestCount() / 4));
    }
  }
}
