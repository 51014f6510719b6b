package io.twoshape.cli.rows;

import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.UnparsedConstraint;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The columns of one {@link UnparsedConstraint}, by name.
 *
 * @param names the fields and the unparsed column
 */
record ConstrainedColumns(String unparsedName, List<String> names, List<String> requiredNames) {
  static ConstrainedColumns of(UnparsedConstraint constraint, Shape shape) {
    String unparsedName = shape.listColumnNames(List.of(constraint.unparsedId())).getFirst();
    return new ConstrainedColumns(
        unparsedName,
        Stream.concat(
                shape.listColumnNames(constraint.fieldIds()).stream(), Stream.of(unparsedName))
            .toList(),
        shape.listColumnNames(constraint.requiredIds()));
  }

  boolean isClearedBy(Row row) {
    return names.stream().allMatch(name -> row.contains(name) && row.get(name) == null);
  }

  /** Returns whether a PUT of {@code row} is valid even if the live row has unparsed text. */
  boolean isReplacedBy(Row row) {
    return row.get(unparsedName) != null
        || (names.stream().anyMatch(name -> row.get(name) != null)
            && requiredNames.stream()
                .noneMatch(name -> Objects.toString(row.get(name), "").isBlank()));
  }
}
