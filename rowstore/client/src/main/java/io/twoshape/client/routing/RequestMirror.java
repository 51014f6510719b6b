package io.twoshape.client.routing;

import io.twoshape.client.routing.Call.Attempt;
import io.twoshape.core.driver.MirrorStatistics;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Before a cutover, sends copies of requests to the standby, and reports the latency at both sites.
 * A reply to a copy is only timed.
 */
final class RequestMirror {
  /** After this time without a request to mirror, the target may be cold. */
  private static final long IDLE_NANOS_MAX = 10_000_000_000L;

  /** A mirrored request. Its call is reported with it, so that the two sites' counts compare. */
  private static final class Copy {
    final ClientMessage.Request request;
    final NodeChannel source;
    final NodeChannel target;
    final long sourceLatencyNanos;
    long sentNanos;

    Copy(
        ClientMessage.Request request,
        NodeChannel source,
        NodeChannel target,
        long sourceLatencyNanos) {
      this.request = request;
      this.source = source;
      this.target = target;
      this.sourceLatencyNanos = sourceLatencyNanos;
    }
  }

  private static final class LatencyAccumulator {
    private int servedCount;
    private int failedCount;
    private int failedNodeId;
    private @Nullable ErrorCode refusal;
    private long sumNanos;
    private long minNanos = Long.MAX_VALUE;

    void addLatency(NodeChannel node, long nanos, long latencyMaxNanos, @Nullable ErrorCode code) {
      if (code != null || nanos > latencyMaxNanos) {
        failedCount++;
        failedNodeId = node.id;
        refusal = code;
      } else {
        servedCount++;
        sumNanos += nanos;
        minNanos = Math.min(minNanos, nanos);
      }
    }

    MirrorStatistics.Latencies summarizeLatencies() {
      long meanDelayNanos = servedCount == 0 ? 0 : sumNanos / servedCount - minNanos;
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
  private final FailureDetector detector;
  private final boolean enabled;
  private final long clientId;
  private final MirrorBatcher<Copy> batcher;

  /** The calls being timed, oldest first. One that has ended stays until it reaches the head. */
  private final Queue<Call> timedCalls = new ArrayDeque<>();

  private final Map<Long, Copy> sentCopiesByCallId = new LinkedHashMap<>();
  private LatencyAccumulator sourceLatencies = new LatencyAccumulator();
  private LatencyAccumulator targetLatencies = new LatencyAccumulator();
  private int diskReadCount;
  private @Nullable NodeChannel reportRecipient;
  private boolean intervalRunning;

  private MirrorRateLimiter limiter;
  private long epoch;
  private long lastRequestNanos;
  private long latencyMaxNanos;
  private boolean targetReplied;

  RequestMirror(EventLoop loop, Network network, FailureDetector detector, boolean enabled) {
    this.enabled = enabled;
    this.loop = loop;
    this.network = network;
    this.detector = detector;
    batcher = new MirrorBatcher<>(loop, this::sendCopy);
    clientId = loop.getRandom().nextLong();
    limiter = new MirrorRateLimiter(null, loop.nanoTime());
  }

  /** Starts to time the call of {@code firstAttempt}. */
  void startSample(Attempt firstAttempt) {
    if (!enabled) {
      return;
    }
    long nowNanos = firstAttempt.sentNanos;
    if (firstAttempt.epoch > epoch || nowNanos - lastRequestNanos >= IDLE_NANOS_MAX) {
      limiter =
          new MirrorRateLimiter(epoch > 0 && firstAttempt.epoch > epoch ? limiter : null, nowNanos);
      epoch = Math.max(epoch, firstAttempt.epoch);
      targetReplied = false;
    }
    lastRequestNanos = nowNanos;
    latencyMaxNanos = TimeUnit.MILLISECONDS.toNanos(firstAttempt.node.getMirrorLatencyMaxMillis());
    firstAttempt.getCall().setTimedAttempt(firstAttempt);
    timedCalls.add(firstAttempt.getCall());
    startInterval();
  }

  /**
   * Copies a timed call to the leader of {@code standby} if the rate allows. This waits for the end
   * of the call, because its reply names the standby's current leader.
   *
   * @param result null if the call was abandoned
   */
  void onCallEnded(Attempt firstAttempt, @Nullable Result result, LeaderLocator standby) {
    NodeChannel target = standby.getLeader();
    Call call = firstAttempt.getCall();
    call.setTimedAttempt(null);
    long nowNanos = loop.nanoTime();
    expireCalls(nowNanos);
    long latencyNanos = nowNanos - call.startNanos;
    limiter.recordRequest(latencyNanos);
    reportRecipient = firstAttempt.node;
    if (target != null && target.isRelayed() && target.getNextHop().site == target.site) {
      // Probes have proven this route, and the clients with a direct one judge the node.
      return;
    }
    if (target == null
        || latencyNanos > latencyMaxNanos
        || !limiter.tryAcquireToken(nowNanos, call.getShard(), standby.isLeaderReplaced())) {
      sourceLatencies.addLatency(firstAttempt.node, latencyNanos, latencyMaxNanos, null);
      return;
    }
    ClientMessage.Request request = call.createRequest(firstAttempt, loop);
    int replyBytes =
        result instanceof Result.Found found ? found.columns().measureEncodedBytes() : 0;
    batcher.addCopy(
        target.id,
        new Copy(request, firstAttempt.node, target, latencyNanos),
        measureRowBytes(request.operation()) + replyBytes);
  }

  void onReply(ClientMessage.MirroredReply reply) {
    Copy copy = sentCopiesByCallId.remove(reply.callId());
    if (copy == null) {
      return;
    }
    ErrorCode refusal = reply.result() instanceof Result.Retry retry ? retry.code() : null;
    long nowNanos = loop.nanoTime();
    copy.target.onMirroredReply(nowNanos);
    recordCopy(copy, nowNanos, refusal);
    diskReadCount += reply.readDisk() ? 1 : 0;
    if (!reply.recentlyPrimary()) {
      limiter.markShardCold(copy.request.shard());
    }
    if (!targetReplied && refusal == null) {
      // This node leads a shard at the target, so the control leader will send it the seal.
      targetReplied = true;
      network.send(copy.target.id, ClientMessage.PROTOCOL, new ClientMessage.SubscribeToSeal());
    }
  }

  private static int measureRowBytes(Operation operation) {
    int bytes = 0;
    if (operation instanceof Operation.Write write) {
      for (Mutation mutation : write.mutations()) {
        bytes += mutation.columns().measureEncodedBytes();
      }
    }
    return bytes;
  }

  private void sendCopy(Copy copy) {
    copy.sentNanos = loop.nanoTime();
    sentCopiesByCallId.put(copy.request.callId(), copy);
    network.send(
        copy.target.id, ClientMessage.PROTOCOL, new ClientMessage.MirroredRequest(copy.request));
  }

  private void recordCopy(Copy copy, long nowNanos, @Nullable ErrorCode refusal) {
    sourceLatencies.addLatency(copy.source, copy.sourceLatencyNanos, latencyMaxNanos, null);
    targetLatencies.addLatency(copy.target, nowNanos - copy.sentNanos, latencyMaxNanos, refusal);
    if (refusal != null || nowNanos - copy.sentNanos > latencyMaxNanos) {
      limiter.markShardCold(copy.request.shard());
    }
  }

  /** Removes the oldest calls that have ended or are overdue, and counts the latter as failed. */
  private void expireCalls(long nowNanos) {
    for (; !timedCalls.isEmpty(); timedCalls.remove()) {
      Call call = timedCalls.element();
      Attempt timedAttempt = call.getTimedAttempt();
      if (timedAttempt != null) {
        long ageNanos = nowNanos - timedAttempt.sentNanos;
        if (ageNanos <= latencyMaxNanos) {
          return;
        }
        sourceLatencies.addLatency(timedAttempt.node, ageNanos, latencyMaxNanos, null);
        reportRecipient = Objects.requireNonNullElse(reportRecipient, timedAttempt.node);
        call.setTimedAttempt(null);
      }
    }
  }

  private void expireCopies(long nowNanos) {
    for (Iterator<Copy> copies = sentCopiesByCallId.values().iterator(); copies.hasNext(); ) {
      Copy copy = copies.next();
      if (nowNanos - copy.sentNanos <= latencyMaxNanos) {
        return;
      }
      copies.remove();
      detector.onMirrorTimeout(copy.target, copy.sentNanos);
      recordCopy(copy, nowNanos, null);
    }
  }

  private void startInterval() {
    if (!intervalRunning) {
      intervalRunning = true;
      loop.schedule(MirrorRateLimiter.INTERVAL, this::endInterval);
    }
  }

  private void endInterval() {
    expireCalls(loop.nanoTime());
    expireCopies(loop.nanoTime());
    MirrorStatistics.Latencies source = sourceLatencies.summarizeLatencies();
    MirrorStatistics.Latencies target = targetLatencies.summarizeLatencies();
    limiter.endInterval(source, target, diskReadCount);
    if (source.requestCount() > 0) {
      var statistics =
          new MirrorStatistics(
              clientId,
              source,
              target,
              diskReadCount,
              targetReplied && limiter.acceptsPartialRate());
      network.send(
          Objects.requireNonNull(reportRecipient).getNextHop().id,
          ClientMessage.PROTOCOL,
          new ClientMessage.MirrorFeedback(statistics));
    }
    sourceLatencies = new LatencyAccumulator();
    targetLatencies = new LatencyAccumulator();
    diskReadCount = 0;
    intervalRunning = false;
    if (!timedCalls.isEmpty() || !batcher.isEmpty() || !sentCopiesByCallId.isEmpty()) {
      startInterval();
    }
  }
}
