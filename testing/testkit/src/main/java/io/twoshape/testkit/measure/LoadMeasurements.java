package io.twoshape.testkit.measure;

import io.twoshape.core.row.ErrorCode;
import java.util.EnumMap;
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
    SlowWrites slowWrites,
    Map<ErrorCode, Long> readRefusals,
    Map<ErrorCode, Long> writeRefusals,
    Map<ErrorCode, RequestFailures> failures,
    Map<String, Long> stragglerOutcomes,
    Map<String, Long> unansweredWriteOutcomes,
    Map<String, Long> retries) {
  public static final String APPLIED = "APPLIED";

  public static LoadMeasurements createEmpty() {
    return new LoadMeasurements(
        new LatencySeries(),
        new LatencySeries(),
        new LatencySeries(),
        new SlowestRequests(),
        new SlowestRequests(),
        new SlowWrites(),
        new EnumMap<>(ErrorCode.class),
        new EnumMap<>(ErrorCode.class),
        new EnumMap<>(ErrorCode.class),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>());
  }

  public void addAll(LoadMeasurements other) {
    reads.addAll(other.reads);
    writes.addAll(other.writes);
    sendDelays.addAll(other.sendDelays);
    slowestReads.addAll(other.slowestReads);
    slowestWrites.addAll(other.slowestWrites);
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
