package io.twoshape.postgres.catalog;

import io.twoshape.core.schema.ColumnType;
import io.twoshape.postgres.sql.Sql;
import java.util.List;
import java.util.Optional;

/**
 * A stored column.
 *
 * @param type as in a cast, with its modifiers
 * @param defaultValue an expression; NULL if the column has no default
 * @param generated whether it is an identity or a generated column
 */
public record CatalogColumn(
    String name, String type, boolean nullable, String defaultValue, boolean generated) {
  public CatalogColumn(String name, String type, boolean nullable, String defaultValue) {
    this(name, type, nullable, defaultValue, false);
  }

  /** Returns the plan type that has exactly this column's values. */
  public Optional<ColumnType> findPlanType() {
    return Optional.ofNullable(
        switch (type.replaceFirst("\\(\\d+\\)$", "")) {
          case "text", "character varying" -> ColumnType.TEXT;
          case "smallint", "integer", "bigint" -> ColumnType.INTEGER;
          case "double precision" -> ColumnType.DOUBLE;
          case "boolean" -> ColumnType.BOOLEAN;
          case "bytea" -> ColumnType.BYTES;
          default -> null;
        });
  }

  public static String formatType(ColumnType type) {
    return switch (type) {
      case TEXT -> "text";
      case INTEGER -> "bigint";
      case DOUBLE -> "double precision";
      case BOOLEAN -> "boolean";
      case BYTES -> "bytea";
    };
  }

  public CatalogColumn withName(String newName) {
    return new CatalogColumn(newName, type, nullable, defaultValue, generated);
  }

  public boolean isText() {
    return findPlanType().equals(Optional.of(ColumnType.TEXT));
  }

  /** Returns an array of text columns, whose elements are compared by their bytes. */
  public static String formatTextArray(String alias, List<CatalogColumn> columns) {
    return "ARRAY[%s]"
        .formatted(
            Sql.formatList(
                columns, column -> alias + "." + column.quoteName() + "::text COLLATE \"C\""));
  }

  public boolean hasDefault() {
    return !defaultValue.equals("NULL");
  }

  public String quoteName() {
    return Sql.quoteName(name);
  }

  /** Returns the comma-separated names of {@code columns}, each qualified by {@code alias}. */
  public static String formatReferences(String alias, List<CatalogColumn> columns) {
    return Sql.formatList(columns, column -> alias + "." + column.quoteName());
  }
}
