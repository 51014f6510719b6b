package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.ChangeType;
import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.sql.Sql;
import java.util.Optional;

/**
 * The generated conversions and the default of a {@link ChangeType}. Its other steps are those of
 * every {@link Translation}. See conversions.sql.
 */
record TypeChange(Translation translation, ChangeType operation) {
  /** Returns empty if the plan has its own expression for {@code direction}. */
  static Optional<TypeChange> findGenerated(Translation translation, Direction direction) {
    return translation.operation() instanceof ChangeType change
            && change.findExpression(direction).isEmpty()
        ? Optional.of(new TypeChange(translation, change))
        : Optional.empty();
  }

  /** Returns the statement that creates {@code function}, or fails if PostgreSQL cannot. */
  String formatCreation(String function, Direction direction) {
    return "SELECT twoshape.create_conversion(%s, %s, %s, %s, %s);\n"
        .formatted(
            Sql.quoteText(function),
            Sql.quoteText(translation.getInputs(direction).getFirst().type()),
            Sql.quoteText(translation.getOutputs(direction).getFirst().type()),
            Sql.quoteValue(operation.findTimeZone().orElse(null)),
            Sql.quoteValue(
                operation.findNullValue().filter(_ -> direction == Direction.UP).orElse(null)));
  }

  /** Returns a query for the old default's text, which is null unless the new column keeps it. */
  String formatKeptDefault(String relationId) {
    return "twoshape.find_kept_default(%s, %s, %s, %s)"
        .formatted(
            relationId,
            Sql.quoteText(translation.sources().getFirst().name()),
            Sql.quoteText(translation.targets().getFirst().type()),
            operation.findTimeZone().isPresent());
  }
}
