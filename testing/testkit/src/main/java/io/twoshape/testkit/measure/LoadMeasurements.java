package io.twoshape.testkit.measure;

import io.twoshape.core.row.ErrorCode;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a group of clients measured. Each event loop fills its own, and they are added up at the
 * end.
 *
 * @param readRefusals the reads that returned no row, by error code; likewise {@code writeRefusals}
 * @param failures the refusals that the workload does not cause by itself
 * @param stragglerOutcomes how the writes of frozen clients ended: an error code or {@link
 *     #APPLIED}
 * @param unansweredWriteOutcomes likewise, what became of the writes that timed out
 * @param retries the attempts that SQL clients repeated, by their error
 */
public record LoadMeasurements(
    LatencySeries reads,
    LatencySeries writes,
    LatencySeries sendDelays,
    SlowestRequests slowestReads,
    SlowestRequests slowestWrites,
    Map<Integer, SlowestRequests> slowestWritesByClient,
    Map<Integer, SlowestRequests> slowestWritesByShard,
    Map<Integer, Long> overLimitWriteCountsByClient,
    SlowWrites slowWrites,
    Map<ErrorCode, Long> readRefusals,
    Map<ErrorCode, Long> writeRefusals,
    Map<ErrorCode, RequestFailures> failures,
    Map<String, Long> stragglerOutcomes,
    Map<String, Long> unansweredWriteOutcomes,
    Map<String, Long> retries) {
  public static final String APPLIED = "APPLIED";

  /** Slots of 10 ms for each of hundreds of clients would take hundreds of megabytes. */
  private static final int CLIENT_SLOT_MICROS = 100_000;

  public static LoadMeasurements createEmpty() {
    return new LoadMeasurements(
        new LatencySeries(),
        new LatencySeries(),
        new LatencySeries(),
        new SlowestRequests(),
        new SlowestRequests(),
        new HashMap<>(),
        new HashMap<>(),
        new HashMap<>(),
        new SlowWrites(),
        new EnumMap<>(ErrorCode.class),
        new EnumMap<>(ErrorCode.class),
        new EnumMap<>(ErrorCode.class),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>());
  }

  public SlowestRequests getSlowestWrites(int clientIndex) {
    return slowestWritesByClient.computeIfAbsent(
        clientIndex, _ -> new SlowestRequests(CLIENT_SLOT_MICROS, new int[0]));
  }

  /** These hold only the writes that took {@link SlowWrites#LATENCY_MICROS_MIN} or longer. */
  public SlowestRequests getSlowestShardWrites(int shard) {
    return slowestWritesByShard.computeIfAbsent(
        shard, _ -> new SlowestRequests(CLIENT_SLOT_MICROS, new int[0]));
  }

  public void addAll(LoadMeasurements other) {
    reads.addAll(other.reads);
    writes.addAll(other.writes);
    sendDelays.addAll(other.sendDelays);
    slowestReads.addAll(other.slowestReads);
    slowestWrites.addAll(other.slowestWrites);
    other.slowestWritesByClient.forEach(
        (clientIndex, writes) -> getSlowestWrites(clientIndex).addAll(writes));
    other.slowestWritesByShard.forEach(
        (shard, writes) -> getSlowestShardWrites(shard).addAll(writes));
    other.overLimitWriteCountsByClient.forEach(
        (clientIndex, count) -> overLimitWriteCountsByClient.merge(clientIndex, count, Long::sum));
    other.slowWrites.listWrites().forEach(slowWrites::addWrite);
    other.readRefusals.forEach((code, count) -> readRefusals.merge(code, count, Long::sum));
    other.writeRefusals.forEach((code, count) -> writeRefusals.merge(code, count, Long::sum));
    other.failures.forEach((code, counts) -> failures.merge(code, counts, RequestFailures::add));
    other.unansweredWriteOutcomes.forEach(
        (outcome, count) -> unansweredWriteOutcomes.merge(outcome, count, Long::sum));
    other.retries.forEach((cause, count) -> retries.merge(cause, count, Long::sum));
    other.stragglerOutcomes.forEach(
        (outcome, count) -> stragglerOutcomes.merge(outcome, count, Long::sum));
  }
}
