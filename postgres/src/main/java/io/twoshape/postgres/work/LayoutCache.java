package io.twoshape.postgres.work;

import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * One job's copy of the plan's layouts. It expires, because a table's owner may change other
 * columns.
 */
final class LayoutCache {
  private final LongSupplier databaseVersion;
  private Optional<List<ShapeLayout>> layouts = Optional.empty();
  private long readVersion;

  /** See {@link WorkAssignment#databaseVersion}. */
  LayoutCache(LongSupplier databaseVersion) {
    this.databaseVersion = databaseVersion;
  }

  /** See {@link ShapeLayout#findAllInstalled}. */
  Optional<List<ShapeLayout>> findLayouts(SqlSession session, List<Table> tables) {
    long version = databaseVersion.getAsLong();
    if (layouts
            .filter(last -> last.stream().map(ShapeLayout::table).toList().equals(tables))
            .isEmpty()
        || version != readVersion) {
      layouts = ShapeLayout.findAllInstalled(session, tables);
      readVersion = version;
    }
    return layouts;
  }
}
