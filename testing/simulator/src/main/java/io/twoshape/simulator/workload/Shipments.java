package io.twoshape.simulator.workload;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.plan.SchemaFile;
import java.util.List;
import java.util.random.RandomGenerator;

/** The simulated table and its two migrations: to v2 at site B, and then to v3 back at site A. */
public final class Shipments {
  public static final String TABLE = "shipments";
  public static final List<String> SHAPES = List.of("v1", "v2", "v3");

  /** For each plan, text that occurs only in values of the column that the plan retires. */
  public static final List<String> RETIRED_TEXTS = List.of(" St, Springfield", "note-");

  static final String SCHEMA =
      """
      table: shipments
      shape: v1
      key: {name: id, type: text}
      columns:
        - {name: address, type: text}
        - {name: status, type: text}
        - {name: notes, type: text}
        - {name: label, type: bytes}
        - {name: kilos, type: integer}
      """;

  public static final List<String> PLANS =
      List.of(
          """
      name: split-address
      table: shipments
      from: v1
      to: v2
      target_site: b
      operations:
        - split_column:
            column: address
            into: [street, unit, city, region, postal_code, country]
            unparsed: address_unparsed
            translator: postal-address
      """,
          """
      name: drop-notes
      table: shipments
      from: v2
      to: v3
      target_site: a
      operations:
        - drop_column: {column: notes}
      """);

  /** Operations on the first plan's fields, which the second plan may add. */
  private static final List<String> FIELD_OPERATIONS =
      List.of(
          "drop_column: {column: country, default: US}",
          "split_column: {column: postal_code, into: [zip5, zip4], separator: '-'}",
          "merge_columns: {columns: [street, unit], into: line, separator: ' / '}",
          "rename_column: {from: address_unparsed, to: address_text}");

  public static final List<Table> TABLES = SchemaFile.parse("schema", SCHEMA);

  private Shipments() {}

  /** Returns {@link #PLANS} with a random subset of the field operations in the second plan. */
  public static List<String> drawPlans(RandomGenerator random) {
    StringBuilder secondPlan = new StringBuilder(PLANS.getLast());
    for (String operation : FIELD_OPERATIONS) {
      if (random.nextInt(3) == 0) {
        secondPlan.append("  - ").append(operation).append('\n');
      }
    }
    return List.of(PLANS.getFirst(), secondPlan.toString());
  }

  public static Command.Start createStart(int planIndex) {
    return createStart(PLANS, planIndex);
  }

  public static Command.Start createStart(List<String> plans, int planIndex) {
    return new Command.Start("plan", plans.get(planIndex));
  }

  /** Returns how many plans have reached contract by {@code epoch}. */
  public static int countContractedPlans(Epoch epoch) {
    return SHAPES.indexOf(epoch.tables().getFirst().getReadableShapes().getFirst().name());
  }
}
