package io.twoshape.cli.rows;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.core.schema.UnparsedConstraint;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.server.FutureResults;
import io.twoshape.server.driver.RowTransfer;
import io.twoshape.server.driver.RowTransfer.LiveRow;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Predicts whether the database would refuse an imported row. Thread-safe. */
final class ImportValidator {
  private final String fileName;
  private final RecordMapper mapper;
  private final String shapeName;
  private final RowTransfer.Reader liveRows;

  private final String sourceShapeName;

  /** Unlike {@link #mapper}, it accepts a source-shape row that the plan cannot translate. */
  private final RecordMapper sourceMapper;

  /** The columns of each {@link UnparsedConstraint}. */
  private final List<List<String>> constrainedNames;

  ImportValidator(String fileName, Table table, Shape shape, RowTransfer.Reader liveRows) {
    this.fileName = fileName;
    this.liveRows = liveRows;
    mapper = RecordMappers.create(table);
    shapeName = shape.name();
    sourceShapeName = table.shape().name();
    sourceMapper =
        table.getWritableShapes().size() > 1
            ? RecordMappers.create(table.withStage(Migration.Stage.EXPANDED))
            : mapper;
    constrainedNames =
        shape.constraints().stream().map(constraint -> listColumnNames(constraint, shape)).toList();
  }

  /**
   * Throws {@link RefusalException} for an invalid row. If validity depends on the live row, starts
   * reading it, and returns a check that waits for it and throws {@link InvalidInputException}.
   */
  Optional<Runnable> validateMutation(Mutation mutation, long line) {
    mapper.validateKey(mutation.key());
    boolean keepsColumns = mutation.kind() == Mutation.Kind.UPSERT;
    boolean needsLiveRow =
        mutation.expectedVersion() > 0
            || (keepsColumns
                && (namesPartOfConstraint(mutation.columns())
                    || clearsConstraint(mutation.columns())));
    try {
      mapper.put(null, shapeName, mutation.columns(), 1);
    } catch (RefusalException e) {
      if (!keepsColumns) {
        throw e;
      }
      // The live row may have a required column that the file lacks.
      needsLiveRow = true;
    }
    if (!needsLiveRow) {
      return Optional.empty();
    }
    CompletableFuture<Optional<LiveRow>> read = liveRows.readRow(mutation.key());
    return Optional.of(
        () -> validateAgainstLiveRow(mutation, line, FutureResults.awaitResult(read)));
  }

  private byte[] rebuildRecord(LiveRow row) {
    return (row.shape().equals(sourceShapeName) ? sourceMapper : mapper)
        .put(null, row.shape(), row.columns(), 1);
  }

  private void validateAgainstLiveRow(Mutation mutation, long line, Optional<LiveRow> live) {
    long liveVersion = live.map(LiveRow::version).orElse(Mutation.ABSENT);
    if (mutation.expectedVersion() != Mutation.ANY_VERSION
        && mutation.expectedVersion() != liveVersion) {
      return;
    }
    try {
      byte[] previous = live.map(this::rebuildRecord).orElse(null);
      if (previous != null && mutation.kind() == Mutation.Kind.UPSERT) {
        byte[] patched = mapper.patch(previous, shapeName, mutation.columns(), 2);
        if (clearsConstraint(mutation.columns())) {
          // Empty cells must not delete unparsed text, which a PATCH allows and a PUT refuses.
          mapper.put(previous, shapeName, mapper.read(patched, shapeName), 2);
        }
      } else {
        mapper.put(previous, shapeName, mutation.columns(), 2);
      }
    } catch (RefusalException e) {
      throw new InvalidInputException(fileName, line, e.getMessage());
    }
  }

  private boolean namesPartOfConstraint(Row row) {
    for (List<String> names : constrainedNames) {
      boolean namesFirst = row.contains(names.getFirst());
      if (names.stream().anyMatch(name -> row.contains(name) != namesFirst)) {
        return true;
      }
    }
    return false;
  }

  private boolean clearsConstraint(Row row) {
    return constrainedNames.stream()
        .anyMatch(
            names -> names.stream().allMatch(name -> row.contains(name) && row.get(name) == null));
  }

  private static List<String> listColumnNames(UnparsedConstraint constraint, Shape shape) {
    return shape.columns().stream()
        .filter(
            column ->
                column.id() == constraint.unparsedId()
                    || constraint.fieldIds().contains(column.id()))
        .map(Column::name)
        .toList();
  }
}
