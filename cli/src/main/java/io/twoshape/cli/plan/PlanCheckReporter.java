package io.twoshape.cli.plan;

import io.twoshape.cli.CommandException;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.server.driver.PlanCheck;
import io.twoshape.server.driver.PlanCheck.Outcome;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;

/** Turns the result of checking {@code plan} into output and an exit status. */
record PlanCheckReporter(PrintWriter output, Plan plan) {
  /**
   * Prints each table's check, then throws {@link CommandException} for a blocker or a failed row.
   */
  static void reportChecks(PrintWriter output, List<Plan> plans, List<PlanCheck> checks) {
    boolean hasBlockers = checks.stream().anyMatch(PlanCheck::hasBlockers);
    for (int index = 0; index < plans.size(); index++) {
      if (index > 0) {
        output.println();
      }
      new PlanCheckReporter(output, plans.get(index)).printCheck(checks.get(index), hasBlockers);
    }
    if (hasBlockers) {
      throw CommandException.forFailure("the plan cannot start until every blocker is removed");
    }
    if (checks.stream().anyMatch(check -> check.countRows(Outcome.FAILED) > 0)) {
      throw CommandException.forFailure(
          "the plan cannot translate some rows, which would block the read flip");
    }
  }

  /** A blocker of any table keeps every table from being sampled. */
  private void printCheck(PlanCheck check, boolean hasBlockers) {
    if (!check.hasBlockers()) {
      printShapes(check.table());
    } else {
      output.printf("Plan %s cannot start on %s:%n", plan.name(), describeSubject());
    }
    check.findings().forEach(this::printFinding);
    if (check.countSampledRows() > 0) {
      printOutcomes(check);
    } else if (!hasBlockers && !plan.operations().isEmpty()) {
      output.println("The table has no rows to try it on.");
    }
    if (!check.estimates().isEmpty()) {
      output.println();
      check.estimates().forEach(output::println);
    }
    if (check.countRows(Outcome.LOSSY) > 0) {
      output.printf("%nThe plan is lossy: contract would need corrected rows, or --accept-loss.%n");
    }
  }

  void printShapes(Table table) {
    output.printf(
        "Plan %s is valid for %s%s.%n",
        plan.name(),
        describeSubject(),
        plan.targetSite() == null ? "" : ", with target site " + plan.targetSite());
    table.getReadableShapes().stream()
        .filter(shape -> !shape.columns().isEmpty())
        .distinct()
        .forEach(
            shape ->
                output.printf(
                    "  %s: %s%n", shape.name(), String.join(", ", shape.getColumnNames())));
  }

  private String describeSubject() {
    return plan.table().equals(Plan.WHOLE_DATABASE) ? "the database" : "table " + plan.table();
  }

  private void printFinding(PlanCheck.Finding finding) {
    output.printf(
        "  %s [%s] %s%n",
        finding.severity().name().toLowerCase(Locale.ROOT), finding.checkId(), finding.message());
    if (finding.severity() != PlanCheck.Severity.WAIVED) {
      output.printf("    Remedy: %s%n", finding.remedy());
    }
    if (finding.severity() == PlanCheck.Severity.WARNING) {
      output.printf(
          "    If it is harmless, add to the plan: waive: [{check: %s, object: '%s'}]%n",
          finding.checkId(), finding.object().replace("'", "''"));
    }
  }

  private void printOutcomes(PlanCheck check) {
    long sampledCount = check.countSampledRows();
    output.printf(
        Locale.ROOT,
        "%nTried it on %s %,d rows.%n",
        check.sampledAllRows() ? "all" : "a sample of",
        sampledCount);
    new TreeMap<>(check.outcomes())
        .forEach((outcome, rows) -> printOutcome(outcome, rows, sampledCount));
  }

  private void printOutcome(Outcome outcome, PlanCheck.Rows rows, long sampledCount) {
    String label =
        switch (outcome) {
          case TRANSLATED -> "Translated";
          case UNPARSED -> "Left unparsed";
          case LOSSY -> "Lossy";
          case FAILED -> "Failed";
        };
    output.printf(
        Locale.ROOT,
        "%n%s: %,d rows (%.1f%%)%n",
        label,
        rows.count(),
        100.0 * rows.count() / sampledCount);
    rows.examples()
        .forEach(example -> output.printf("  %s%n    -> %s%n", example.source(), example.result()));
  }
}
