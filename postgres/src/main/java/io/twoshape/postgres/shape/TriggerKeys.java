package io.twoshape.postgres.shape;

import com.google.common.base.Ascii;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.sql.Sql;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Lets the row trigger read the primary key, also right after the owner has renamed its columns.
 */
record TriggerKeys(ShapeLayout layout) {
  /** No setting of the client's session changes how these types print. */
  private static final List<String> PLAIN_TYPES = List.of("integer", "bigint", "text", "uuid");

  /**
   * Creates a function for each key column. Its body follows a rename, and its parameter keeps the
   * column's name in the queue, which {@link CatalogTable#findByTriggers} reads.
   */
  String formatFunctions() {
    CatalogTable stored = layout.stored();
    return IntStream.range(0, stored.key().size())
        .mapToObj(
            index ->
                "CREATE FUNCTION %s(%s %s) RETURNS %s LANGUAGE sql STABLE RETURN ($1).%s;\n"
                    .formatted(
                        formatFunctionName(index),
                        Sql.quoteName(stored.listQueueKeyNames().get(index)),
                        stored.quoteName(),
                        stored.key().get(index).type(),
                        stored.key().get(index).quoteName()))
        .collect(Collectors.joining());
  }

  /**
   * Returns the statement that must precede a use of the key. The functions are only the fallback
   * for a partition, because passing them its row copies all the values.
   */
  String formatAssignments() {
    return !layout.stored().partitioned()
        ? ""
        : "BEGIN new_key := ROW(%s); old_key := ROW(%s); EXCEPTION WHEN undefined_column THEN new_key := ROW(%s); old_key := ROW(%s); END;\n"
            .formatted(
                CatalogColumn.formatReferences("NEW", layout.stored().key()),
                CatalogColumn.formatReferences("OLD", layout.stored().key()),
                formatCalls("NEW"),
                formatCalls("OLD"));
  }

  String formatChangeCondition() {
    return layout.stored().partitioned()
        ? "record_image_ne(new_key, old_key)"
        : "record_image_ne(ROW(%s), ROW(%s))".formatted(formatCalls("NEW"), formatCalls("OLD"));
  }

  /** As {@link CatalogTable#formatQueueKey}, for the row NEW or OLD. */
  String formatQueueKey(String row) {
    CatalogTable stored = layout.stored();
    return stored.formatQueueKeyFrom(
        column -> {
          int index = stored.key().indexOf(column);
          String value =
              stored.partitioned()
                  ? Ascii.toLowerCase(row) + "_key.f" + (index + 1)
                  : formatFunctionName(index) + "(" + row + ")";
          return PLAIN_TYPES.contains(column.type())
              ? value
              : "twoshape.format_key_value(" + value + ")";
        });
  }

  private String formatCalls(String row) {
    List<CatalogColumn> key = layout.stored().key();
    return Sql.formatList(key, column -> formatFunctionName(key.indexOf(column)) + "(" + row + ")");
  }

  private String formatFunctionName(int index) {
    return ShapeLayout.formatFunctionSchema(layout.table()) + ".get_key_" + index;
  }
}
