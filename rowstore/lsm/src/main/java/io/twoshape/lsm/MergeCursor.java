package io.twoshape.lsm;

import java.util.List;

/** Merges cursors. Of the entries with one key, it returns that of the newest source. */
final class MergeCursor extends Cursor {
  private final Cursor[] sources;

  /** From {@code start} on, the indexes of the unfinished sources, by key and then newest first. */
  private final int[] order;

  private int start;
  private boolean started;
  private long skippedBytes;

  /** Takes {@code sources} newest first. */
  MergeCursor(List<Cursor> sources) {
    this.sources = sources.toArray(Cursor[]::new);
    order = new int[sources.size()];
    start = order.length;
    for (int index = 0; index < order.length; index++) {
      order[--start] = index;
      advanceFirstSource();
    }
  }

  @Override
  boolean advance() {
    boolean onCurrentKey = started && start < order.length;
    while (onCurrentKey) {
      onCurrentKey =
          start + 1 < order.length
              && Keys.compare(sources[order[start]].key, sources[order[start + 1]].key) == 0;
      if (onCurrentKey) {
        countSkippedEntry(sources[order[start + 1]]);
      }
      advanceFirstSource();
    }
    started = true;
    if (start == order.length) {
      return false;
    }
    wrapEntry(sources[order[start]]);
    if (tombstone) {
      countSkippedEntry(this);
    }
    return true;
  }

  /** Returns the size of the tombstones and the replaced entries that it has passed. */
  long getSkippedBytes() {
    return skippedBytes;
  }

  private void countSkippedEntry(Cursor source) {
    skippedBytes += EntryFormat.computeEntryBytes(source.key, source.value);
  }

  private void advanceFirstSource() {
    int source = order[start];
    if (!sources[source].advance()) {
      start++;
      return;
    }
    int rank = start;
    for (; rank + 1 < order.length && precedes(order[rank + 1], source); rank++) {
      order[rank] = order[rank + 1];
    }
    order[rank] = source;
  }

  private boolean precedes(int left, int right) {
    int comparison = Keys.compare(sources[left].key, sources[right].key);
    return comparison < 0 || (comparison == 0 && left < right);
  }
}
