package io.twoshape.checker;

import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The translation rules for one merged column, written with plain rows as an oracle for the model.
 */
record ReferenceRow(Row source, Row target) {
  static final String SCHEMA =
      """
      table: people
      shape: v1
      key: {name: id, type: text}
      columns:
        - {name: first, type: text}
        - {name: last, type: text}
        - {name: status, type: text}
        - {name: score, type: integer}
      """;

  /** The translation is lossy: "a b" + "c" and "a" + "b c" merge to one name. */
  static final Plan PLAN =
      Plan.parse(
          "plan",
          """
      name: merge-name
      table: people
      from: v1
      to: v2
      target_site: b
      operations:
        - merge_columns: {columns: [first, last], into: name, separator: " "}
      """);

  static final HistoryHeader HEADER = new HistoryHeader(SCHEMA, List.of(PLAN.text()), 0);

  private static final Set<String> MIGRATED_COLUMNS = Set.of("first", "last", "name");

  static @Nullable ReferenceRow applyMutation(
      @Nullable ReferenceRow previous, String shape, Mutation mutation) {
    if (mutation.kind() == Mutation.Kind.DELETE) {
      return null;
    }
    boolean inSource = shape.equals("v1");
    Row written =
        previous != null && mutation.kind() == Mutation.Kind.PATCH
            ? previous.getRow(shape).toBuilder().setAll(mutation.columns()).build()
            : mutation.columns();
    Row other = inSource ? PLAN.translateUp(written) : PLAN.translateDown(written);
    if (previous != null
        && MIGRATED_COLUMNS.stream()
            .allMatch(
                name -> Objects.equals(previous.getRow(shape).get(name), written.get(name)))) {
      other =
          selectColumns(inSource ? previous.target : previous.source, true).toBuilder()
              .setAll(selectColumns(written, false))
              .build();
    }
    return inSource ? new ReferenceRow(written, other) : new ReferenceRow(other, written);
  }

  /** Returns the refusal that a correct store gives {@code mutation}, or null if it applies. */
  static Outcome.@Nullable Refused findRefusal(long rowVersion, Mutation mutation) {
    if (rowVersion == Mutation.ABSENT && mutation.kind() != Mutation.Kind.PUT) {
      return new Outcome.Refused(ErrorCode.NOT_FOUND);
    }
    return mutation.expectedVersion() == Mutation.ANY_VERSION
            || mutation.expectedVersion() == rowVersion
        ? null
        : new Outcome.Refused(ErrorCode.VERSION_MISMATCH, rowVersion);
  }

  Row getRow(String shape) {
    return shape.equals("v1") ? source : target;
  }

  private static Row selectColumns(Row row, boolean migrated) {
    Map<String, @Nullable Object> columns = row.toMap();
    columns.keySet().removeIf(name -> MIGRATED_COLUMNS.contains(name) != migrated);
    return Row.copyOf(columns);
  }
}
