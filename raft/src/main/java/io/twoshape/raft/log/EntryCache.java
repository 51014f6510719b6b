package io.twoshape.raft.log;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A suffix of one group's log, in a ring buffer. */
final class EntryCache {
  // The first growth discards compiled code, so the burst after a cutover should not cause it.
  private @Nullable Entry[] ring = new Entry[256];
  private long firstIndex = 1;
  private long endIndex = 1;

  long getFirstIndex() {
    return firstIndex;
  }

  Entry getEntry(long index) {
    Objects.checkIndex(index - firstIndex, endIndex - firstIndex);
    return Objects.requireNonNull(ring[toSlot(index, ring.length)]);
  }

  void append(Entry entry) {
    if (endIndex - firstIndex == ring.length) {
      @Nullable Entry[] larger = new Entry[ring.length * 2];
      for (long index = firstIndex; index < endIndex; index++) {
        larger[toSlot(index, larger.length)] = getEntry(index);
      }
      ring = larger;
    }
    ring[toSlot(endIndex++, ring.length)] = entry;
  }

  void evictFirst() {
    ring[toSlot(firstIndex++, ring.length)] = null;
  }

  void truncateAfter(long index) {
    while (endIndex > Math.max(firstIndex, index + 1)) {
      ring[toSlot(--endIndex, ring.length)] = null;
    }
    endIndex = index + 1;
    firstIndex = Math.min(firstIndex, endIndex);
  }

  /** Empties the cache. The next appended entry follows {@code index}. */
  void restartAfter(long index) {
    Arrays.fill(ring, null);
    firstIndex = index + 1;
    endIndex = index + 1;
  }

  private static int toSlot(long index, int capacity) {
    return (int) (index & (capacity - 1));
  }
}
