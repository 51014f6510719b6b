package io.twoshape.postgres.check;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.plan.Plan;
import io.twoshape.plan.Waiver;
import io.twoshape.plan.input.InvalidInputException;
import java.util.List;
import java.util.Optional;

/** The warnings that a plan accepts. */
public record Waivers(List<Waiver> entries) {
  /** Throws {@link InvalidInputException} if {@code plan} waives anything but a warning. */
  public static Waivers parsePlan(Plan plan) {
    for (Waiver waiver : plan.listWaivers()) {
      String id = waiver.check().asText();
      if (Check.findById(id).filter(check -> check.getSeverity() == Severity.WARNING).isEmpty()) {
        throw waiver
            .check()
            .createError(
                Check.findById(id).isPresent()
                    ? "check " + id + " is an error, and only a warning can be waived"
                    : "there is no check " + id + "; 'plan check' prints the id of each finding");
      }
    }
    return new Waivers(plan.listWaivers());
  }

  /** Returns the waivers of the plan that {@code epoch} runs. */
  public static Waivers readEpoch(Epoch epoch) {
    return new Waivers(
        Transitions.findChangingTable(epoch)
            .flatMap(
                table ->
                    Optional.ofNullable(table.migration())
                        .map(
                            migration ->
                                Waiver.parseText(migration.planName(), migration.planText())))
            .orElse(List.of()));
  }

  public boolean isWaived(Finding finding) {
    return finding.check().getSeverity() == Severity.WARNING
        && entries.stream()
            .anyMatch(waiver -> waiver.matches(finding.check().getId(), finding.object()));
  }

  /** Returns a line for each of {@code findings} that is not waived. */
  public List<String> listBlockers(List<Finding> findings) {
    return findings.stream()
        .filter(finding -> !isWaived(finding))
        .map(Finding::formatLine)
        .toList();
  }
}
