package io.twoshape.postgres.work;

import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.Optional;

/**
 * One thread's copy of a layout. It expires, because the table's owner may change its other
 * columns.
 */
final class LayoutCache {
  private static final Duration AGE_MAX = Duration.ofSeconds(1);

  private Optional<ShapeLayout> layout = Optional.empty();
  private long readNanos;

  /** See {@link ShapeLayout#findInstalled}. */
  Optional<ShapeLayout> findLayout(SqlSession session, Table table) {
    if (layout.filter(last -> last.table().equals(table)).isEmpty()
        || System.nanoTime() - readNanos > AGE_MAX.toNanos()) {
      layout = ShapeLayout.findInstalled(session, table);
      readNanos = System.nanoTime();
    }
    return layout;
  }
}
