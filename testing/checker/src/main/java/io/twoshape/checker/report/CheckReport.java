package io.twoshape.checker.report;

import io.twoshape.checker.format.PartitionRange;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The result of checking one history.
 *
 * @param results one per promise, in order
 * @param violations up to 100,000 of each kind; {@code violationCount} counts all of them
 * @param undecidedReasons examples of what could not be decided
 * @param counts the events that the verdicts rest on
 */
public record CheckReport(
    PartitionRange partitions,
    List<PromiseResult> results,
    long violationCount,
    List<Violation> violations,
    List<String> undecidedReasons,
    Map<Counter, Long> counts) {
  private static final int EXAMPLE_COUNT_MAX = 5;

  /** A verdict, and a summary of the events that it rests on. */
  public record PromiseResult(Promise promise, Verdict verdict, String evidence) {}

  public long getCount(Counter counter) {
    return counts.getOrDefault(counter, 0L);
  }

  /** Returns the reads and writes, without loaded and audited rows. */
  public long countOperations() {
    return getCount(Counter.READS) + getCount(Counter.WRITES);
  }

  public Verdict getVerdict(Promise promise) {
    return results.stream()
        .filter(result -> result.promise() == promise)
        .findFirst()
        .orElseThrow()
        .verdict();
  }

  /** Returns whether no promise is violated or undecided. */
  public boolean isPassed() {
    return results.stream()
        .map(PromiseResult::verdict)
        .noneMatch(verdict -> verdict == Verdict.VIOLATED || verdict == Verdict.UNDECIDED);
  }

  /** Returns the first few violations of each kind. */
  public List<Violation> selectExamples() {
    return Stream.of(Violation.Kind.values())
        .flatMap(
            kind ->
                violations.stream()
                    .filter(violation -> violation.kind() == kind)
                    .limit(EXAMPLE_COUNT_MAX))
        .toList();
  }

  /** Returns a line per promise, followed by the explanations. */
  public String formatText() {
    StringBuilder text = new StringBuilder();
    for (PromiseResult result : results) {
      text.append(
          "%s  %-13s  %-40s  %s%n"
              .formatted(
                  result.promise(),
                  result.verdict(),
                  result.promise().getTitle(),
                  result.evidence()));
    }
    List<Violation> examples = selectExamples();
    examples.forEach(violation -> text.append("%n%s%n".formatted(violation)));
    if (violationCount > examples.size()) {
      text.append(
          "%n%d more violations are not shown.%n".formatted(violationCount - examples.size()));
    }
    undecidedReasons.forEach(reason -> text.append("%nundecided: %s%n".formatted(reason)));
    return text.toString();
  }
}
