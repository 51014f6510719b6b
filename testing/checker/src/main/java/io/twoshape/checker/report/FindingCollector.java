package io.twoshape.checker.report;

import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Counts violations and undecided checks, and keeps their explanations. It is thread-safe. */
public final class FindingCollector {
  /** Of each kind. It only bounds the memory for a history in which nearly every row is wrong. */
  private static final int VIOLATION_COUNT_MAX = 100_000;

  private static final int UNDECIDED_REASON_COUNT_MAX = 5;

  // Keeping the smallest examples makes a report independent of thread scheduling.
  private final Map<Violation.Kind, TreeSet<Violation>> examples =
      new EnumMap<>(Violation.Kind.class);
  private final TreeSet<String> undecidedReasons = new TreeSet<>();
  private final Set<Promise> violated = EnumSet.noneOf(Promise.class);
  private final Set<Promise> undecided = EnumSet.noneOf(Promise.class);
  private long violationCount;

  public synchronized void addViolation(
      Violation.Kind kind, Collection<Promise> promises, String explanation) {
    violationCount++;
    violated.addAll(promises);
    keepViolation(new Violation(kind, List.copyOf(promises), explanation));
  }

  /** Adds the findings of a check of other keys. */
  public synchronized void addReport(CheckReport report) {
    violationCount += report.violationCount();
    report.violations().forEach(this::keepViolation);
    report
        .undecidedReasons()
        .forEach(reason -> keepExample(undecidedReasons, reason, UNDECIDED_REASON_COUNT_MAX));
    for (CheckReport.PromiseResult result : report.results()) {
      if (result.verdict() == Verdict.VIOLATED) {
        violated.add(result.promise());
      } else if (result.verdict() == Verdict.UNDECIDED) {
        undecided.add(result.promise());
      }
    }
  }

  public synchronized void addUndecided(Collection<Promise> promises, String reason) {
    undecided.addAll(promises);
    keepExample(undecidedReasons, reason, UNDECIDED_REASON_COUNT_MAX);
  }

  public synchronized Verdict getVerdict(Promise promise, boolean exercised) {
    if (violated.contains(promise)) {
      return Verdict.VIOLATED;
    }
    if (undecided.contains(promise)) {
      return Verdict.UNDECIDED;
    }
    return exercised ? Verdict.PASS : Verdict.NOT_EXERCISED;
  }

  public synchronized long getViolationCount() {
    return violationCount;
  }

  public synchronized List<Violation> getViolations() {
    return examples.values().stream().flatMap(Set::stream).toList();
  }

  public synchronized List<String> getUndecidedReasons() {
    return List.copyOf(undecidedReasons);
  }

  private void keepViolation(Violation violation) {
    keepExample(
        examples.computeIfAbsent(
            violation.kind(), _ -> new TreeSet<>(Comparator.comparing(Violation::explanation))),
        violation,
        VIOLATION_COUNT_MAX);
  }

  private static <T> void keepExample(NavigableSet<T> kept, T example, int countMax) {
    kept.add(example);
    if (kept.size() > countMax) {
      kept.pollLast();
    }
  }
}
