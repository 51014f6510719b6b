package io.twoshape.checker.model;

import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.SchemaFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tables of a history, each with the shapes that its plans give it. */
public final class HistoryModel {
  private final Map<String, TableModel> tables = new LinkedHashMap<>();
  private final List<ShapeModel> shapes = new ArrayList<>();
  private final Map<Integer, PlanModel> plansByNumber = new HashMap<>();

  /** Throws {@link io.twoshape.plan.input.InvalidInputException} for an invalid schema or plan. */
  public HistoryModel(HistoryHeader header) {
    this(
        SchemaFile.parse("schema", header.schemaText()),
        IntStream.range(0, header.planTexts().size())
            .mapToObj(i -> Plan.parse("plan " + (i + 1), header.planTexts().get(i)))
            .map(SqlJoinTranslator::applyToPlan)
            .toList());
  }

  public HistoryModel(List<Table> schema, List<Plan> plans) {
    plans.forEach(plan -> plan.selectTable(schema));
    for (Table table : schema) {
      List<Integer> planIndexes =
          IntStream.range(0, plans.size())
              .filter(index -> plans.get(index).table().equals(table.name()))
              .boxed()
              .toList();
      TableModel model =
          new TableModel(table, planIndexes.stream().map(plans::get).toList(), shapes.size());
      for (int i = 0; i < planIndexes.size(); i++) {
        plansByNumber.put(planIndexes.get(i) + 1, model.getPlans().get(i));
      }
      tables.put(table.name(), model);
      shapes.addAll(model.getShapes());
    }
  }

  /** Returns the header's plan {@code number}, counted from 1, or null if there is none. */
  public @Nullable PlanModel findPlan(int number) {
    return plansByNumber.get(number);
  }

  public ShapeModel getShape(int id) {
    return shapes.get(id);
  }

  public ShapeModel getShape(String tableName, String shapeName) {
    TableModel table = tables.get(tableName);
    if (table == null) {
      throw new IllegalArgumentException(
          "unknown table '" + tableName + "'; expected one of " + tables.keySet());
    }
    return table.getShape(shapeName);
  }
}
