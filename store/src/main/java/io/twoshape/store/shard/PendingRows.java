package io.twoshape.store.shard;

import io.twoshape.store.state.Change;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a leader's uncommitted writes. A write is indexed by the first lookup after it, so
 * one that commits earlier costs nothing, as every write at a standby does.
 */
final class PendingRows {
  private record RowKey(int tableId, String key) {}

  private final Queue<Change.Write> unindexedWrites = new ArrayDeque<>();
  private final Map<RowKey, Change.RowChange> rows = new HashMap<>();
  private int indexedWriteCount;

  void addWrite(Change.Write write) {
    unindexedWrites.add(write);
  }

  /** Returns the newest uncommitted change of the row, or null if there is none. */
  Change.@Nullable RowChange findRow(int tableId, String key) {
    while (!unindexedWrites.isEmpty()) {
      Change.Write write = unindexedWrites.remove();
      for (Change.RowChange row : write.rows()) {
        rows.put(new RowKey(write.tableId(), row.key()), row);
      }
      indexedWriteCount++;
    }
    return rows.isEmpty() ? null : rows.get(new RowKey(tableId, key));
  }

  /** Removes {@code write}, which must be the oldest. */
  @SuppressWarnings("ReferenceEquality") // Two deletes of one row are equal.
  void removeOldestWrite(Change.Write write) {
    if (indexedWriteCount == 0) {
      unindexedWrites.remove();
      return;
    }
    indexedWriteCount--;
    for (Change.RowChange row : write.rows()) {
      rows.computeIfPresent(
          new RowKey(write.tableId(), row.key()), (_, newest) -> newest == row ? null : newest);
    }
  }
}
