package io.twoshape.storenode.rows;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.core.schema.UnparsedConstraint;
import io.twoshape.plan.Plan;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.format.ColumnValues;
import io.twoshape.plan.format.RowJson;
import io.twoshape.plan.operation.Direction;
import io.twoshape.server.driver.PlanCheck;
import io.twoshape.server.driver.PlanCheck.Example;
import io.twoshape.server.driver.PlanCheck.Outcome;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Converts sampled rows in memory with the mapper that backfill uses, and summarizes the results.
 */
final class DryRun {
  private static final int EXAMPLE_COUNT_MAX = 3;

  private final Plan plan;
  private final Column key;
  private final RecordMapper sourceOnly;
  private final RecordMapper expanded;
  private final Map<Outcome, List<Example>> descriptions = new EnumMap<>(Outcome.class);
  private final List<String> unparsedColumns;
  private final int rowCount;
  private long sourceBytes;
  private long addedBytes;

  /** Converts {@code rows} of {@code table}, which has {@code plan} attached. */
  DryRun(Plan plan, Table table, List<VersionedRow> rows) {
    this.plan = plan;
    key = table.key();
    sourceOnly = RecordMappers.create(table.withStage(Migration.Stage.DISCARDED));
    expanded = RecordMappers.create(table);
    unparsedColumns = listNewUnparsedColumns(table);
    rowCount = rows.size();
    rows.forEach(this::convertRow);
  }

  /** Returns the mean size of a key and its record in the source shape. */
  double getMeanSourceBytes() {
    return (double) sourceBytes / rowCount;
  }

  /** Returns the mean size that the target shape adds to a record. */
  double getMeanAddedBytes() {
    return (double) addedBytes / rowCount;
  }

  Map<Outcome, PlanCheck.Rows> summarizeOutcomes() {
    int exampleCountMax = plan.operations().isEmpty() ? 0 : EXAMPLE_COUNT_MAX;
    Map<Outcome, PlanCheck.Rows> summary = new EnumMap<>(Outcome.class);
    for (Outcome outcome : Outcome.values()) {
      List<Example> rows = descriptions.getOrDefault(outcome, List.of());
      summary.put(
          outcome, new PlanCheck.Rows(rows.size(), rows.stream().limit(exampleCountMax).toList()));
    }
    return summary;
  }

  private void convertRow(VersionedRow row) {
    try {
      byte[] before = sourceOnly.put(null, plan.from(), row.columns(), row.version());
      sourceBytes += row.key().length() + before.length;
      byte[] after = Objects.requireNonNullElse(expanded.rewrite(before), before);
      addedBytes += after.length - before.length;
      String failure = expanded.findProblem(after, RowProblem.FAILED);
      if (failure != null) {
        addOutcome(Outcome.FAILED, row, failure);
        return;
      }
      Row translated = expanded.read(after, plan.to());
      String loss = expanded.findLoss(ByteSlice.of(after));
      if (loss != null) {
        addOutcome(
            Outcome.LOSSY,
            row,
            formatInputs(Row.builder(), translated, Direction.DOWN) + "; " + loss);
        return;
      }
      addOutcome(
          isUnparsed(translated) ? Outcome.UNPARSED : Outcome.TRANSLATED,
          row,
          formatInputs(Row.builder(), translated, Direction.DOWN));
    } catch (RefusalException e) {
      addOutcome(Outcome.FAILED, row, e.getMessage());
    }
  }

  /** Text that an earlier migration left unparsed is not a result of this plan. */
  private static List<String> listNewUnparsedColumns(Table table) {
    Shape target = Objects.requireNonNull(table.migration()).target();
    return target.listColumnNames(
        target.constraints().stream()
            .map(UnparsedConstraint::unparsedId)
            .filter(id -> !table.shape().listColumnIds().contains(id))
            .toList());
  }

  private boolean isUnparsed(Row translated) {
    return unparsedColumns.stream().anyMatch(name -> translated.get(name) != null);
  }

  private void addOutcome(Outcome outcome, VersionedRow row, String result) {
    String source =
        formatInputs(
            Row.builder().set(key.name(), ColumnValues.parse(key, row.key())),
            row.columns(),
            Direction.UP);
    descriptions.computeIfAbsent(outcome, _ -> new ArrayList<>()).add(new Example(source, result));
  }

  /** Formats the columns of {@code row} that the plan reads in {@code direction}. */
  private String formatInputs(Row.Builder shown, Row row, Direction direction) {
    plan.operations().stream()
        .flatMap(operation -> operation.getInputNames(direction).stream())
        .filter(row::contains)
        .forEach(name -> shown.set(name, row.get(name)));
    return RowJson.format(shown.build());
  }
}
