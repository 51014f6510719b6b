package io.twoshape.checker;

import io.twoshape.checker.format.PartitionRange;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.checker.report.Counter;
import io.twoshape.checker.report.FindingCollector;
import io.twoshape.checker.report.Promise;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the events that put each promise to the test. Each pass has its own instance. */
final class Evidence {
  private final long[] values = new long[Counter.values().length];

  void countEvent(Counter counter) {
    addValue(counter, 1);
  }

  @SuppressWarnings("EnumOrdinal") // An EnumMap would box a value for each history entry.
  void addValue(Counter counter, long value) {
    values[counter.ordinal()] = counter.combineValues(getValue(counter), value);
  }

  Map<Counter, Long> getCounts() {
    Map<Counter, Long> counts = new EnumMap<>(Counter.class);
    for (Counter counter : Counter.values()) {
      counts.put(counter, getValue(counter));
    }
    return counts;
  }

  CheckReport createReport(PartitionRange partitions, FindingCollector findings) {
    return new CheckReport(
        partitions,
        Stream.of(Promise.values())
            .map(
                promise ->
                    new CheckReport.PromiseResult(
                        promise,
                        findings.getVerdict(promise, isExercised(promise)),
                        describeEvidence(promise)))
            .toList(),
        findings.getViolationCount(),
        findings.getViolations(),
        findings.getUndecidedReasons(),
        getCounts());
  }

  private boolean isExercised(Promise promise) {
    return switch (promise) {
      case P1 -> hasAny(Counter.AUDITS) && hasAny(Counter.LOADED_ROWS, Counter.ACKNOWLEDGED_WRITES);
      case P2 -> hasAny(Counter.READS, Counter.AUDITED_ROWS);
      case P3 -> getValue(Counter.EPOCHS_WITH_WRITES) > 1 || hasAny(Counter.FENCED_WRITES);
      case P4 -> hasAny(Counter.BACKFILL_WRITES) && isExercised(Promise.P2);
      case P5 -> hasAny(Counter.SWITCH_WRITES);
      case P6 -> hasAny(Counter.READS_AFTER_ROLLBACK);
    };
  }

  private String describeEvidence(Promise promise) {
    return switch (promise) {
      case P1 ->
          formatCounts(
              "loaded rows: %,d; acknowledged writes: %,d; audited rows: %,d",
              Counter.LOADED_ROWS, Counter.ACKNOWLEDGED_WRITES, Counter.AUDITED_ROWS);
      case P2 ->
          formatCounts(
              "reads: %,d; writes: %,d (%,d unanswered)",
              Counter.READS, Counter.WRITES, Counter.UNANSWERED_WRITES);
      case P3 ->
          formatCounts(
              "epochs with writes: %,d; refused probes and stragglers: %,d",
              Counter.EPOCHS_WITH_WRITES, Counter.FENCED_WRITES);
      case P4 -> formatCounts("writes during backfill: %,d", Counter.BACKFILL_WRITES);
      case P5 ->
          formatCounts(
                  "switches: %,d; overlapping writes: %,d", Counter.SWITCHES, Counter.SWITCH_WRITES)
              + String.format(
                  Locale.ROOT,
                  "; worst pause: %,.1f ms",
                  getValue(Counter.WORST_PAUSE_MICROS) / 1000.0);
      case P6 ->
          formatCounts(
              "rollbacks: %,d; later reads: %,d", Counter.ROLLBACKS, Counter.READS_AFTER_ROLLBACK);
    };
  }

  private boolean hasAny(Counter... counters) {
    return Stream.of(counters).anyMatch(counter -> getValue(counter) > 0);
  }

  private String formatCounts(String format, Counter... counters) {
    return String.format(Locale.ROOT, format, Stream.of(counters).map(this::getValue).toArray());
  }

  @SuppressWarnings("EnumOrdinal")
  private long getValue(Counter counter) {
    return values[counter.ordinal()];
  }
}
