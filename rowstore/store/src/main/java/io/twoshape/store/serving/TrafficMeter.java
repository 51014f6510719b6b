package io.twoshape.store.serving;

import io.twoshape.core.driver.LatencyCounts;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.Result;
import io.twoshape.store.pacing.LatencyGovernor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Counts a node's answered requests by shape and by app server, and their latency. */
public final class TrafficMeter {
  private static final int CLIENT_COUNT_MAX = 4096;

  private static final class Counts {
    long readCount;
    long writeCount;
    long refusedCount;
    long lastSeenNanos;

    void add(ServerCall call, boolean retired) {
      lastSeenNanos = call.arrivalNanos();
      if (retired) {
        refusedCount++;
      } else if (call.isWrite()) {
        writeCount++;
      } else {
        readCount++;
      }
    }
  }

  private record ShapeKey(String table, String shape) {}

  private record ShapeCounts(Counts total, LinkedHashMap<String, Counts> byClient) {}

  private final EventLoop loop;
  private final Map<ShapeKey, ShapeCounts> shapes = new LinkedHashMap<>();
  private final long[] readLatencies = new long[LatencyCounts.BUCKET_COUNT];
  private final long[] writeLatencies = new long[LatencyCounts.BUCKET_COUNT];

  private LatencyCounts sampledReads = LatencyCounts.EMPTY;
  private LatencyCounts sampledWrites = LatencyCounts.EMPTY;

  public TrafficMeter(EventLoop loop) {
    this.loop = loop;
  }

  public void recordReply(ServerCall call, Result result) {
    String shape = call.request().shape();
    ErrorCode refusal = result instanceof Result.Refused refused ? refused.code() : null;
    if (result instanceof Result.Retry) {
      return;
    }
    long latencyNanos = loop.computeElapsedNanos(call.arrivalNanos());
    (call.isWrite() ? writeLatencies : readLatencies)
        [LatencyCounts.computeBucket(latencyNanos / 1000)]++;
    // A read of the default shape follows the migration by itself, so no gate waits for it.
    // An abort names the shape of the write that it cancels, which its client may have left since.
    ShapeCounts counts =
        shape == null || call.isAbort()
            ? null
            : findShapeCounts(new ShapeKey(call.request().table(), shape), refusal);
    if (counts != null) {
      boolean retired = refusal == ErrorCode.SHAPE_RETIRED;
      counts.total.add(call, retired);
      counts
          .byClient
          .computeIfAbsent(
              Objects.requireNonNullElse(call.request().callerName(), call.client().name()),
              _ -> new Counts())
          .add(call, retired);
      if (counts.byClient.size() > CLIENT_COUNT_MAX) {
        counts.byClient.pollFirstEntry();
      }
    }
  }

  /** Describes the replies since the previous call. */
  public LatencyGovernor.Sample takeLatencySample(double loopDelayNanos) {
    LatencyCounts previousReads = sampledReads;
    LatencyCounts previousWrites = sampledWrites;
    sampledReads = LatencyCounts.copyOf(readLatencies);
    sampledWrites = LatencyCounts.copyOf(writeLatencies);
    return new LatencyGovernor.Sample(
        sampledReads.subtract(previousReads).computeQuantileMillis(LatencyGovernor.LATENCY_QUANTILE)
            * 1e6,
        sampledWrites
                .subtract(previousWrites)
                .computeQuantileMillis(LatencyGovernor.LATENCY_QUANTILE)
            * 1e6,
        loopDelayNanos);
  }

  public List<ShapeUsage> getShapeUsage() {
    List<ShapeUsage> usages = new ArrayList<>();
    shapes.forEach(
        (key, shape) ->
            shape.byClient.forEach(
                (name, counts) ->
                    usages.add(
                        new ShapeUsage(
                            name,
                            key.table,
                            key.shape,
                            TimeUnit.NANOSECONDS.toMillis(
                                loop.computeElapsedNanos(counts.lastSeenNanos)),
                            counts.readCount,
                            counts.writeCount,
                            counts.refusedCount))));
    return usages;
  }

  public TrafficTotals getTotals() {
    List<TrafficTotals.ShapeTraffic> traffic = new ArrayList<>();
    shapes.forEach(
        (key, shape) ->
            traffic.add(
                new TrafficTotals.ShapeTraffic(
                    key.table,
                    key.shape,
                    shape.total.readCount,
                    shape.total.writeCount,
                    shape.total.refusedCount)));
    return new TrafficTotals(
        traffic, LatencyCounts.copyOf(readLatencies), LatencyCounts.copyOf(writeLatencies));
  }

  /**
   * Creates counters only when the answer proves that the shape exists, which bounds their number.
   */
  private @Nullable ShapeCounts findShapeCounts(ShapeKey key, @Nullable ErrorCode refusal) {
    boolean exists =
        refusal == null
            || refusal == ErrorCode.NOT_FOUND
            || refusal == ErrorCode.VERSION_MISMATCH
            || refusal == ErrorCode.SHAPE_RETIRED;
    return exists
        ? shapes.computeIfAbsent(key, _ -> new ShapeCounts(new Counts(), new LinkedHashMap<>()))
        : shapes.get(key);
  }
}
