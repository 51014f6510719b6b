package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.lsm.SortedStore;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of one table in one shard. Scans block and may run on any thread; close it on
 * the event loop once none runs.
 */
public final class TableView implements AutoCloseable {
  /**
   * The keys of one generation after {@code afterKey}, and up to {@code lastKey} unless it is null.
   */
  record Range(
      SortedStore.Snapshot snapshot,
      byte[] afterKey,
      byte @Nullable [] lastKey,
      List<RecordRewriter> rewriters) {
    // A running rewrite step may have loaded rows past the cursor.
    boolean endsBefore(ByteSlice key) {
      return lastKey != null && key.compareUnsigned(lastKey) > 0;
    }
  }

  private final List<Range> ranges;
  private final Runnable onClose;

  TableView(List<Range> ranges, Runnable onClose) {
    this.ranges = ranges;
    this.onClose = onClose;
  }

  /**
   * Visits the UTF-8 keys after {@code afterKey} with their records. Returns true only at the
   * table's end; a failed read throws.
   */
  public boolean scan(byte[] afterKey, SortedStore.Visitor visitor) {
    for (Range range : ranges) {
      byte[] start =
          Arrays.compareUnsigned(afterKey, range.afterKey) > 0 ? afterKey : range.afterKey;
      SortedStore.Visitor rewriting =
          new SortedStore.Visitor() {
            @Override
            public boolean visit(ByteSlice key, ByteSlice record) {
              return range.endsBefore(key)
                  || visitor.visit(key, RecordRewriter.applyAll(range.rewriters, record));
            }

            @Override
            public boolean tryStopAfter(ByteSlice key) {
              return !range.endsBefore(key) && visitor.tryStopAfter(key);
            }
          };
      if (!range.snapshot.scan(start, rewriting)) {
        return false;
      }
    }
    return true;
  }

  /** Replaces this view with one that gives the records as they are stored. */
  public TableView withoutRewrites() {
    return new TableView(
        ranges.stream()
            .map(range -> new Range(range.snapshot, range.afterKey, range.lastKey, List.of()))
            .toList(),
        onClose);
  }

  @Override
  public void close() {
    ranges.forEach(range -> range.snapshot.close());
    onClose.run();
  }
}
