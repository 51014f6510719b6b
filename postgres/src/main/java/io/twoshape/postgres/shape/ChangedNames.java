package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.Direction;
import java.util.Collections;
import java.util.Set;

/** The column names that a plan's operations take from the old shape and give to the new one. */
public record ChangedNames(Set<String> sources, Set<String> targets, boolean hasRename) {
  public static ChangedNames create(ShapeLayout layout) {
    return new ChangedNames(
        Set.copyOf(layout.listColumnNames(Direction.UP)),
        Set.copyOf(layout.listColumnNames(Direction.DOWN)),
        layout.plan().operations().stream().anyMatch(layout::sharesColumn)
            || layout.findNewTableName().isPresent());
  }

  /** Returns whether a statement can be valid in both shapes, with different meanings. */
  public boolean hasReusedName() {
    return !Collections.disjoint(sources, targets);
  }
}
