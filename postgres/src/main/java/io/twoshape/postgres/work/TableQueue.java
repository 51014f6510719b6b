package io.twoshape.postgres.work;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts one table's entries of twoshape.queue. */
final class TableQueue {
  private final QueueCursor cursor = new QueueCursor();
  private List<Object> cursorScope = List.of();
  private @Nullable RowConverter converter;

  /** Returns the number of entries that it has removed. */
  int convertBatch(SqlSession session, ShapeLayout layout, Epoch epoch, String fence) {
    if (converter == null || !converter.isFor(layout, fence)) {
      converter = new RowConverter(layout, fence);
    }
    List<String> keyNames = layout.stored().listQueueKeyNames();
    List<Object> scope = List.of(epoch.number(), keyNames);
    if (!scope.equals(cursorScope)) {
      cursor.rewind();
      cursorScope = scope;
    }
    return converter.convertQueuedRows(
        session,
        cursor.readEntryIds(session, layout.migration().attempt(), layout.table().id(), keyNames));
  }

  /** See {@link RowConverter#pollLockedParent}. */
  boolean pollLockedParent() {
    return converter != null && converter.pollLockedParent();
  }
}
