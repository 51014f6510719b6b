package io.twoshape.plan;

import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.format.RowJson;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;

/** The repository's example files, and plans built from fragments. */
final class Examples {
  static final Table SHIPMENTS = SchemaFile.load(resolvePath("shipments.yaml")).getFirst();
  static final Table CUSTOMERS = SchemaFile.load(resolvePath("customers.yaml")).getFirst();
  static final Plan SPLIT_ADDRESS = Plan.load(resolvePath("split-address.yaml"));

  private Examples() {}

  static Path resolvePath(String name) {
    return Path.of("../..", "examples", name);
  }

  /** Returns a plan from v1 to v2 whose first operation is on line 6. */
  static Plan createPlan(Table table, String... operations) {
    return Plan.parse(
        "plan.yaml",
        "name: test\ntable: "
            + table.name()
            + "\nfrom: v1\nto: v2\noperations:\n- "
            + String.join("\n- ", operations));
  }

  static RecordMapper createMapper(Table table, Migration.Stage stage) {
    return RecordMappers.create(table.withStage(stage));
  }

  static Row omitNulls(Row row) {
    Map<String, Object> columns = row.toMap();
    columns.values().removeIf(Objects::isNull);
    return Row.copyOf(columns);
  }

  /** Parses JSON that is written with single quotes. */
  static Row parseRow(String json) {
    return RowJson.parse(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8), null);
  }
}
