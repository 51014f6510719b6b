package io.twoshape.checker.model;

import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table with the shapes and plans of all its attempts. */
public final class TableModel {
  private record BoundPlan(Plan plan, Shape target) {}

  private final String name;
  private final Map<String, ShapeModel> shapesByName = new LinkedHashMap<>();
  private final List<PlanModel> plans = new ArrayList<>();
  private final PlanChain initialChain;

  /** Each of {@code tablePlans} starts from the last earlier definition of its source shape. */
  TableModel(Table initial, List<Plan> tablePlans, int firstShapeId) {
    name = initial.name();
    List<BoundPlan> boundPlans = bindPlans(initial, tablePlans);
    Set<String> translatedColumns = listTranslatedColumns(tablePlans);
    Stream.concat(Stream.of(initial.shape()), boundPlans.stream().map(BoundPlan::target))
        .collect(Collectors.groupingBy(Shape::name, LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (shapeName, definitions) -> {
              int index = shapesByName.size();
              shapesByName.put(
                  shapeName,
                  new ShapeModel(
                      firstShapeId + index, this, index, definitions, translatedColumns));
            });

    Map<String, PlanModel> plansByTarget = new HashMap<>();
    for (BoundPlan bound : boundPlans) {
      Plan plan = bound.plan();
      plans.add(
          new PlanModel(
              plan,
              plansByTarget.get(plan.from()),
              getShape(plan.from()),
              getShape(plan.to()),
              bound.target()));
      if (plans.getLast().changesShape()) {
        plansByTarget.put(plan.to(), plans.getLast());
      }
    }
    initialChain = createChain(null);
  }

  public String getName() {
    return name;
  }

  public String describeRow(String key) {
    return "row " + name + "/" + key;
  }

  /** Returns the chain that holds until the first recorded step. */
  public PlanChain getInitialChain() {
    return initialChain;
  }

  /** Returns the plans that lead to {@code current}, that plan, and the first attempts after it. */
  public PlanChain createChain(@Nullable PlanModel current) {
    List<PlanModel> chain =
        new ArrayList<>(
            Stream.iterate(current, Objects::nonNull, PlanModel::getPredecessor)
                .filter(PlanModel::changesShape)
                .toList()
                .reversed());
    for (PlanModel plan : plans) {
      if (plan.changesShape()
          && Objects.equals(plan.getPredecessor(), chain.isEmpty() ? null : chain.getLast())) {
        chain.add(plan);
      }
    }
    return new PlanChain(chain, shapesByName.size());
  }

  Collection<ShapeModel> getShapes() {
    return shapesByName.values();
  }

  ShapeModel getShape(String shapeName) {
    ShapeModel shape = shapesByName.get(shapeName);
    if (shape == null) {
      throw new IllegalArgumentException(
          "unknown shape '" + shapeName + "'; expected one of " + shapesByName.keySet());
    }
    return shape;
  }

  List<PlanModel> getPlans() {
    return plans;
  }

  private static List<BoundPlan> bindPlans(Table initial, List<Plan> plans) {
    Map<String, Table> tablesByShape = new HashMap<>();
    List<BoundPlan> boundPlans = new ArrayList<>();
    for (Plan plan : plans) {
      Table source = tablesByShape.getOrDefault(plan.from(), initial);
      Table target = plan.attach(source, 1).withStage(Migration.Stage.CONTRACTED).finishMigration();
      tablesByShape.put(plan.to(), target);
      boundPlans.add(new BoundPlan(plan.bindTable(source), target.shape()));
    }
    return boundPlans;
  }

  private static Set<String> listTranslatedColumns(List<Plan> plans) {
    Set<String> names = new HashSet<>();
    for (Plan plan : plans) {
      for (PlanOperation operation : plan.operations()) {
        names.addAll(operation.getInputNames(Direction.UP));
        names.addAll(operation.getOutputNames(Direction.UP));
      }
    }
    return names;
  }
}
