package io.twoshape.postgres.work;

import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Optional;
import java.util.function.LongSupplier;

/** One job's copy of a layout. It expires, because the table's owner may change other columns. */
final class LayoutCache {
  private final LongSupplier databaseVersion;
  private Optional<ShapeLayout> layout = Optional.empty();
  private long readVersion;

  /** See {@link WorkAssignment#databaseVersion}. */
  LayoutCache(LongSupplier databaseVersion) {
    this.databaseVersion = databaseVersion;
  }

  /** See {@link ShapeLayout#findInstalled}. */
  Optional<ShapeLayout> findLayout(SqlSession session, Table table) {
    long version = databaseVersion.getAsLong();
    if (layout.filter(last -> last.table().equals(table)).isEmpty() || version != readVersion) {
      layout = ShapeLayout.findInstalled(session, table);
      readVersion = version;
    }
    return layout;
  }
}
