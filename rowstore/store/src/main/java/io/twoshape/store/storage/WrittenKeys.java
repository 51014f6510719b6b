package io.twoshape.store.storage;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The keys whose rows a copy has yet to send again, because they were written while it ran. */
final class WrittenKeys {
  private static final int BATCH_BYTES = 512 << 10;

  /** Reached only if the transfer is slower than the writes, and so could never end. */
  private static final int HEAP_BYTES_MAX = 8 << 20;

  private static final int ENTRY_BYTES = 80;
  private static final Comparator<CopyCursor> COPY_ORDER =
      Comparator.comparingInt(CopyCursor::tableId)
          .thenComparing(CopyCursor::lastKey, Arrays::compareUnsigned);

  private NavigableSet<CopyCursor> keys = new TreeSet<>(COPY_ORDER);
  private long heapBytes;

  void addKey(int tableId, String key) {
    CopyCursor entry = new CopyCursor(tableId, key.getBytes(StandardCharsets.UTF_8));
    if (!hasOverflowed() && keys.add(entry)) {
      heapBytes += ENTRY_BYTES + entry.lastKey().length;
    }
  }

  boolean hasFullBatch() {
    return heapBytes >= BATCH_BYTES;
  }

  /** Once true, it stays true, and keys are missing. */
  boolean hasOverflowed() {
    return heapBytes > HEAP_BYTES_MAX;
  }

  /** Removes every key, and returns those up to {@code cursor}. */
  NavigableSet<CopyCursor> takeKeys(CopyCursor cursor) {
    NavigableSet<CopyCursor> taken = keys;
    taken.tailSet(cursor, false).clear();
    keys = new TreeSet<>(COPY_ORDER);
    heapBytes = hasOverflowed() ? heapBytes : 0;
    return taken;
  }
}
