package io.twoshape.cli.rows;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.server.FutureResults;
import io.twoshape.server.driver.RowTransfer;
import io.twoshape.server.driver.RowTransfer.LiveRow;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Predicts whether the database would refuse an imported row. Thread-safe. */
final class ImportValidator {
  private final String fileName;
  private final RecordMapper mapper;
  private final String shapeName;
  private final RowTransfer.Reader liveRows;

  private final String sourceShapeName;

  /** Unlike {@link #mapper}, it accepts a source-shape row that the plan cannot translate. */
  private final RecordMapper sourceMapper;

  private final List<ConstrainedColumns> constraints;
  private final boolean replace;

  /** By key, the patches with which {@code --replace} first removes live unparsed text. */
  private final Map<String, Row> clearingPatches = new ConcurrentHashMap<>();

  ImportValidator(
      String fileName, Table table, Shape shape, boolean replace, RowTransfer.Reader liveRows) {
    this.replace = replace;
    this.fileName = fileName;
    this.liveRows = liveRows;
    mapper = RecordMappers.create(table);
    shapeName = shape.name();
    sourceShapeName = table.shape().name();
    sourceMapper =
        table.getWritableShapes().size() > 1
            ? RecordMappers.create(table.withStage(Migration.Stage.EXPANDED))
            : mapper;
    constraints =
        shape.constraints().stream()
            .map(constraint -> ConstrainedColumns.of(constraint, shape))
            .toList();
  }

  /**
   * Throws {@link RefusalException} for an invalid row. If validity depends on the live row, starts
   * reading it, and returns a check that waits for it and throws {@link InvalidInputException}.
   */
  Optional<Runnable> validateMutation(Mutation mutation, long line) {
    mapper.validateKey(mutation.key());
    if (isValidOverAnyRow(mutation)) {
      return Optional.empty();
    }
    CompletableFuture<Optional<LiveRow>> read = liveRows.readRow(mutation.key());
    return Optional.of(
        () -> validateAgainstLiveRow(mutation, line, FutureResults.awaitResult(read)));
  }

  /** Returns the mutations that apply the validated {@code mutation}, as one atomic write. */
  List<Mutation> expandMutation(Mutation mutation) {
    Row clearingPatch = clearingPatches.get(mutation.key());
    if (clearingPatch != null) {
      return List.of(createPatch(mutation.key(), clearingPatch), mutation);
    }
    if (mutation.kind() != Mutation.Kind.UPSERT
        || mutation.expectedVersion() != Mutation.ANY_VERSION) {
      return List.of(mutation);
    }
    // One patch of all columns would erase unparsed text that a client wrote after the validation.
    // The database refuses the second of these two instead.
    Row row = mutation.columns();
    Row.Builder others = Row.builder();
    Row.Builder unparsed = Row.builder();
    for (int i = 0; i < row.size(); i++) {
      String name = row.getName(i);
      boolean clears =
          constraints.stream()
              .anyMatch(columns -> columns.unparsedName().equals(name) && columns.isClearedBy(row));
      (clears ? unparsed : others).set(name, row.getValue(i));
    }
    Row patch = unparsed.build();
    return patch.size() == 0
        ? List.of(mutation)
        : List.of(
            new Mutation(
                Mutation.Kind.UPSERT, mutation.key(), others.build(), Mutation.ANY_VERSION),
            createPatch(mutation.key(), patch));
  }

  private boolean isValidOverAnyRow(Mutation mutation) {
    if (mutation.kind() == Mutation.Kind.UPSERT
        || !constraints.stream().allMatch(columns -> columns.isReplacedBy(mutation.columns()))) {
      return false;
    }
    try {
      mapper.put(null, shapeName, mutation.columns(), 1);
      return true;
    } catch (RefusalException _) {
      // A row that the plan cannot translate may still replace another such row.
      return false;
    }
  }

  private byte[] rebuildRecord(LiveRow row) {
    return (row.shape().equals(sourceShapeName) ? sourceMapper : mapper)
        .put(null, row.shape(), row.columns(), 1);
  }

  private void validateAgainstLiveRow(Mutation mutation, long line, Optional<LiveRow> live) {
    long liveVersion = live.map(LiveRow::version).orElse(Mutation.ABSENT);
    boolean skipped =
        mutation.expectedVersion() != Mutation.ANY_VERSION
            && mutation.expectedVersion() != liveVersion;
    if (skipped && mutation.kind() == Mutation.Kind.UPSERT) {
      return;
    }
    byte[] previous;
    try {
      previous = live.filter(_ -> !skipped).map(this::rebuildRecord).orElse(null);
    } catch (RefusalException _) {
      // An earlier release stored a row that is invalid now, so only the database can decide.
      return;
    }
    Row row = mutation.columns();
    try {
      if (previous != null && mutation.kind() == Mutation.Kind.UPSERT) {
        byte[] patched = mapper.patch(previous, shapeName, row, 2);
        if (constraints.stream().anyMatch(columns -> columns.isClearedBy(row))) {
          // Empty cells must not delete unparsed text, which a PATCH allows and a PUT refuses.
          mapper.put(previous, shapeName, mapper.read(patched, shapeName), 2);
        }
        return;
      }
      if (previous != null
          && replace
          && mutation.expectedVersion() == Mutation.ANY_VERSION
          && constraints.stream()
              .anyMatch(
                  columns ->
                      !columns.isReplacedBy(row)
                          && live.orElseThrow().columns().get(columns.unparsedName()) != null)) {
        Row patch = selectClearingPatch(previous, row);
        previous = mapper.patch(previous, shapeName, patch, 2);
        clearingPatches.put(mutation.key(), patch);
      }
      mapper.put(previous, shapeName, row, 2);
    } catch (RefusalException e) {
      throw new InvalidInputException(fileName, line, e.getMessage());
    }
  }

  private Row selectClearingPatch(byte[] previous, Row replacement) {
    Row nulls = createClearingPatch(replacement, null);
    try {
      mapper.patch(previous, shapeName, nulls, 2);
      return nulls;
    } catch (RefusalException _) {
      // The old column is required. No reader sees the placeholder, since the batch is atomic.
      return createClearingPatch(replacement, "?");
    }
  }

  private Row createClearingPatch(Row replacement, @Nullable String requiredValue) {
    Row.Builder patch = Row.builder();
    for (ConstrainedColumns columns : constraints) {
      if (!columns.isReplacedBy(replacement)) {
        columns
            .names()
            .forEach(
                name ->
                    patch.set(name, columns.requiredNames().contains(name) ? requiredValue : null));
      }
    }
    return patch.build();
  }

  private static Mutation createPatch(String key, Row columns) {
    return new Mutation(Mutation.Kind.PATCH, key, columns, Mutation.ANY_VERSION);
  }
}
