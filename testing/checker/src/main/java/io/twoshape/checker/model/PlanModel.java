package io.twoshape.checker.model;

import io.twoshape.core.schema.Shape;
import io.twoshape.plan.Plan;
import io.twoshape.plan.operation.Direction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One plan of a history, between two shapes of its table. They are equal in a site-only plan. */
public final class PlanModel {
  private final @Nullable PlanModel predecessor;
  private final ShapeModel source;
  private final ShapeModel target;
  private final Shape targetDefinition;
  private final List<UnparsedRule> targetRules;
  private final Derivation up;
  private final Derivation down;

  /**
   * Creates the model of the bound {@code plan}.
   *
   * @param predecessor the plan that defines {@code source}, or null for the schema's shape
   */
  PlanModel(
      Plan plan,
      @Nullable PlanModel predecessor,
      ShapeModel source,
      ShapeModel target,
      Shape definition) {
    this.predecessor = predecessor;
    this.source = source;
    this.target = target;
    targetDefinition = target.alignDefinition(definition);
    targetRules =
        definition.constraints().stream()
            .map(constraint -> new UnparsedRule(targetDefinition, constraint))
            .toList();
    Shape sourceDefinition = predecessor == null ? source.getShape() : predecessor.targetDefinition;
    up = new Derivation(plan, Direction.UP, sourceDefinition, targetDefinition);
    down = new Derivation(plan, Direction.DOWN, targetDefinition, sourceDefinition);
  }

  public ShapeModel getSource() {
    return source;
  }

  public ShapeModel getTarget() {
    return target;
  }

  public boolean changesShape() {
    return !source.equals(target);
  }

  @Nullable PlanModel getPredecessor() {
    return predecessor;
  }

  Shape getTargetDefinition() {
    return targetDefinition;
  }

  List<UnparsedRule> getTargetRules() {
    return targetRules;
  }

  Derivation getUp() {
    return up;
  }

  Derivation getDown() {
    return down;
  }
}
