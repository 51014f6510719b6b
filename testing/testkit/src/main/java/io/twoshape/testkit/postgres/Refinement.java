package io.twoshape.testkit.postgres;

import io.twoshape.core.row.Row;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Predicts what the control leader makes of the text that an old-shape write leaves unparsed. */
record Refinement(PlanOperation split) {
  private static final String UNPARSED_COLUMN = "address_unparsed";

  /** Returns {@code row} as its refinement will leave it, or empty if none will change it. */
  Optional<Row> predictRow(Row row) {
    Object text = row.get(UNPARSED_COLUMN);
    if (text == null) {
      return Optional.empty();
    }
    @Nullable Object[] values = split.translate(Direction.UP, new Object[] {text});
    List<String> names = split.getOutputNames(Direction.UP);
    Row.Builder refined = row.toBuilder();
    for (int index = 0; index < values.length; index++) {
      // A field beside unparsed text is wrong, and must reach the checker.
      if (index < values.length - 1 && row.get(names.get(index)) != null) {
        return Optional.empty();
      }
      refined.set(names.get(index), values[index]);
    }
    return Optional.of(refined.build()).filter(result -> result.get(UNPARSED_COLUMN) == null);
  }
}
