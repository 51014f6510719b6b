package io.twoshape.postgres.work;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The number of some rows, and the sum of their 64-bit hashes, which is null without a row. */
record RowDigest(long rowCount, @Nullable String hashSum) {
  /** Printing a row quotes each character, so these are hashed as they are stored. */
  private static final Pattern TEXT_TYPES = Pattern.compile("text|character varying(\\(\\d+\\))?");

  /** Returns the two aggregates over the rows t of {@code table}. */
  static String formatAggregates(CatalogTable table) {
    return "count(*), sum(" + formatHash(table) + ")::text";
  }

  /** Returns the hash of row t. Each text has its own seed, and their hashes seed the rest's. */
  static String formatHash(CatalogTable table) {
    List<CatalogColumn> others = new ArrayList<>();
    List<String> seeds = new ArrayList<>(List.of("0"));
    for (CatalogColumn column : table.columns()) {
      if (TEXT_TYPES.matcher(column.type()).matches()) {
        seeds.add(
            "coalesce(hashtextextended(t.%s::text COLLATE \"C\", %s), 0)"
                .formatted(column.quoteName(), seeds.size()));
      } else {
        others.add(column);
      }
    }
    return "hashtextextended(ROW(%s)::text COLLATE \"C\", %s)"
        .formatted(CatalogColumn.formatReferences("t", others), String.join(" # ", seeds));
  }
}
