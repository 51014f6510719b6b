package io.twoshape.server.driver;

import io.twoshape.core.schema.Table;
import java.util.List;
import java.util.Map;

/**
 * The result of {@link RowSource#checkPlan}. A blocker or a failed row fails the check.
 *
 * @param table the live table, with the plan attached unless a blocker prevents that
 * @param outcomes the sampled rows, each under one outcome; an absent outcome is not printed
 * @param sampledAllRows whether the sample is the whole table
 * @param estimates lines about the migration's cost or its options; may be empty
 */
public record PlanCheck(
    Table table,
    List<Finding> findings,
    Map<Outcome, Rows> outcomes,
    boolean sampledAllRows,
    List<String> estimates) {
  /** The sample size in rows, and the rates that the estimates assume. */
  public record Options(int sampleSize, long nodeRowsPerSecond, long linkMegabitsPerSecond) {}

  /** An object that fails the check {@code checkId}, and what the operator can do about it. */
  public record Finding(
      String checkId, Severity severity, String object, String message, String remedy) {}

  /**
   * An error or a warning stops the migration. {@code WAIVED} is a warning that the plan accepts.
   */
  public enum Severity {
    ERROR,
    WARNING,
    WAIVED
  }

  /** The result of translating one row. */
  public enum Outcome {
    TRANSLATED,
    UNPARSED,
    LOSSY,
    FAILED
  }

  /** The number of rows with one outcome, and a few of them. */
  public record Rows(long count, List<Example> examples) {}

  /** A row's key and input columns, and its translation or error. */
  public record Example(String source, String result) {}

  public boolean hasBlockers() {
    return findings.stream().anyMatch(finding -> finding.severity() != Severity.WAIVED);
  }

  public long countSampledRows() {
    return outcomes.values().stream().mapToLong(Rows::count).sum();
  }

  public long countRows(Outcome outcome) {
    Rows rows = outcomes.get(outcome);
    return rows == null ? 0 : rows.count();
  }
}
