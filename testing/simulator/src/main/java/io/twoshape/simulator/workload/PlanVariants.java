package io.twoshape.simulator.workload;

import io.twoshape.simulator.cluster.RandomChoices;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Draws the plans of a migration's attempts, by appending lines to one of {@link Shipments#PLANS}.
 */
public final class PlanVariants {
  private static final String TRANSFORM =
      "transform: {columns: [kilos], into: [{name: grams, type: integer}], up: {grams: kilos * %d}, down: {kilos: grams / %d}}";

  /** For each plan, its optional parts. An amendment replaces a part by one of its alternatives. */
  private static final List<List<List<String>>> PARTS_BY_PLAN =
      List.of(
          List.of(
              listDefaults("priority"),
              formatOperations(
                  TRANSFORM.formatted(1000, 1000),
                  TRANSFORM.formatted(100, 100),
                  TRANSFORM.formatted(10, 10)),
              formatOperations("rename_column: {from: label, to: barcode}"),
              List.of(
                  "translator_versions: {postal-address: 2}\n",
                  "translator_versions: {postal-address: 3}\n")),
          List.of(listDefaults("zone")));

  private PlanVariants() {}

  /** Returns a plan whose target shape may have other columns than in an earlier attempt. */
  public static String drawAttempt(RandomGenerator random, List<String> plans, int planIndex) {
    StringBuilder text = new StringBuilder(plans.get(planIndex));
    for (List<String> alternatives : PARTS_BY_PLAN.get(planIndex)) {
      if (random.nextInt(4) > 0) {
        text.append(RandomChoices.pickOne(random, alternatives));
      }
    }
    return text.toString();
  }

  /** Returns a plan with the shapes of {@code planText}. */
  static String drawCorrection(RandomGenerator random, String planText) {
    String text = planText;
    for (List<String> alternatives : PARTS_BY_PLAN.stream().flatMap(List::stream).toList()) {
      String replacement = RandomChoices.pickOne(random, alternatives);
      for (String alternative : alternatives) {
        text = text.replace(alternative, replacement);
      }
    }
    return text;
  }

  private static List<String> listDefaults(String column) {
    String format = "add_column: {column: " + column + ", type: integer%s}";
    return formatOperations(
        format.formatted(", default: 1"), format.formatted(", default: 2"), format.formatted(""));
  }

  private static List<String> formatOperations(String... operations) {
    return Stream.of(operations).map(operation -> "  - " + operation + "\n").toList();
  }
}
