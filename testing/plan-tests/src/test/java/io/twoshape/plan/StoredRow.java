package io.twoshape.plan;

import static io.twoshape.plan.Examples.parseRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One stored record, and the table that clients and an operator change around it. */
final class StoredRow {
  private Table table;
  private RecordMapper mapper;
  private byte @Nullable [] record;
  private long epoch = 1;

  StoredRow(Table table) {
    setTable(table);
  }

  /** Parses a table whose columns are given as in {@code "price double, note text"}. */
  static Table parseTable(String columns) {
    return SchemaFile.parse(
            "schema",
            "{table: items, shape: v1, key: {name: id, type: text}, columns: ["
                + columns.replaceAll("(\\w+) (\\w+)", "{name: $1, type: $2}")
                + "]}")
        .getFirst();
  }

  /** Starts or amends the migration, and enters dual-shape. */
  StoredRow runPlan(Plan plan) {
    boolean running = table.migration() != null && !table.isRolledBack();
    setTable(running ? plan.amend(table, ++epoch) : plan.attach(table, ++epoch));
    return enterStage(Stage.DUAL);
  }

  StoredRow runPlan(String... operations) {
    return runPlan(Examples.createPlan(table, operations));
  }

  StoredRow enterStage(Stage stage) {
    setTable(stage == Stage.DISCARDED ? table.withStage(stage, ++epoch) : table.withStage(stage));
    return this;
  }

  /** Contracts or discards the migration, and purges the record. */
  StoredRow finishMigration(Stage stage) {
    enterStage(stage).rewriteRecord().setTable(table.finishMigration());
    return this;
  }

  /** Contracts the migration, and purges the record as a shard that no gate has checked. */
  StoredRow purgeKeepingLoss() {
    ByteSlice result = new ByteSlice();
    enterStage(Stage.CONTRACTED).mapper.purgeKeepingLoss(ByteSlice.of(record), result);
    return setRecord(result.toByteArray()).finishMigration(Stage.CONTRACTED);
  }

  byte[] getRecord() {
    return record;
  }

  StoredRow rewriteRecord() {
    record = Objects.requireNonNullElse(mapper.rewrite(record), record);
    return this;
  }

  StoredRow writeRow(String shape, Row row, boolean replace) {
    record = replace ? mapper.put(record, shape, row, 1) : mapper.patch(record, shape, row, 1);
    return this;
  }

  StoredRow putRow(String shape, String json) {
    return writeRow(shape, parseRow(json), true);
  }

  StoredRow patchRow(String shape, String json) {
    return writeRow(shape, parseRow(json), false);
  }

  StoredRow setRecord(byte[] stored) {
    record = stored;
    return this;
  }

  Row readRow(String shape) {
    return mapper.read(record, shape);
  }

  StoredRow assertRow(String shape, String json) {
    assertThat(readRow(shape).toMap()).isEqualTo(parseRow(json).toMap());
    return this;
  }

  @Nullable String findProblem(RowProblem problem) {
    return mapper.findProblem(record, problem);
  }

  Table getTable() {
    return table;
  }

  void setTable(Table newTable) {
    table = newTable;
    mapper = RecordMappers.create(table);
  }
}
