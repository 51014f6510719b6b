package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The remaining work of a compaction: moving the entries of consecutive runs into the next older
 * one.
 *
 * @param sources newest first
 * @param lastKey the merge ends once it has passed this key; null for all keys
 */
record Merge(List<Run> sources, byte @Nullable [] lastKey) {
  boolean covers(ByteSlice key) {
    return lastKey == null || key.compareUnsigned(lastKey) <= 0;
  }

  /** Returns what is left once the entries up to {@code key} have moved. */
  Merge dropThrough(byte[] key) {
    return new Merge(
        sources.stream().flatMap(run -> run.dropThrough(key).stream()).toList(), lastKey);
  }

  Stream<Cursor> openCursors() {
    return sources.stream().map(run -> run.openCursor(Keys.START));
  }
}
