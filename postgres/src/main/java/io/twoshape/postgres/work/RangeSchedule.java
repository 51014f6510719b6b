package io.twoshape.postgres.work;

import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands out the rest of a table in ranges, and returns their results in key order. Finding a
 * range's end reads its rows, so only the parts of a divided table can do that in parallel. It is
 * thread-safe.
 */
final class RangeSchedule<T> {
  /** Either a part that is still to be cut into ranges, or one such range. */
  static final class Entry<T> {
    private KeyRange range;
    private boolean isTaken;
    private @Nullable T result;

    private Entry(KeyRange range) {
      this.range = range;
    }

    KeyRange getRange() {
      return range;
    }
  }

  private final CatalogTable table;
  private final List<Entry<T>> entries = new ArrayList<>();
  private List<String> cursor;
  private boolean isDivided;

  /** The number of workers that are finding a range's end, and so may yet add an entry. */
  private int searchCount;

  RangeSchedule(CatalogTable table, List<String> start) {
    this.table = table;
    cursor = start;
    entries.add(new Entry<>(new KeyRange(table, start, List.of())));
  }

  synchronized boolean continuesAt(CatalogTable otherTable, List<String> start) {
    return !start.isEmpty() && start.equals(cursor) && table.equals(otherTable);
  }

  /** Divides the table, unless that is done. No worker may be running. */
  void divideTable(SqlSession session) {
    if (!isDivided) {
      List<KeyRange> parts = entries.removeLast().range.splitBySample(session);
      parts.forEach(part -> entries.add(new Entry<>(part)));
      isDivided = true;
    }
  }

  /** Returns the next range, or null if there is none or {@code allowsRange} refuses it. */
  @Nullable Entry<T> takeRange(SqlSession session, int rowCount, BooleanSupplier allowsRange)
      throws InterruptedException {
    Entry<T> entry = takePart(allowsRange);
    if (entry == null) {
      return null;
    }
    KeyRange part = entry.range;
    try {
      entry.range = part.findPrefix(session, rowCount);
      return entry;
    } finally {
      endSearch(entry, part);
    }
  }

  synchronized void finishRange(Entry<T> entry, T result) {
    entry.result = result;
  }

  /** Removes the results up to the first range that is not finished. Later ones stay. */
  synchronized RangeWorkers.Round<T> removeResults() {
    List<T> results = new ArrayList<>();
    for (Entry<T> entry : entries) {
      if (entry.result == null) {
        break;
      }
      results.add(entry.result);
      cursor = entry.range.end();
    }
    entries.subList(0, results.size()).clear();
    return new RangeWorkers.Round<>(results, cursor);
  }

  private synchronized @Nullable Entry<T> takePart(BooleanSupplier allowsRange)
      throws InterruptedException {
    while (true) {
      Entry<T> part = entries.stream().filter(each -> !each.isTaken).findFirst().orElse(null);
      if (part != null && allowsRange.getAsBoolean()) {
        part.isTaken = true;
        searchCount++;
        return part;
      }
      if (part != null || searchCount == 0) {
        return null;
      }
      wait();
    }
  }

  private synchronized void endSearch(Entry<T> entry, KeyRange part) {
    if (!entry.range.equals(part)) {
      entries.add(
          entries.indexOf(entry) + 1,
          new Entry<>(new KeyRange(table, entry.range.end(), part.end())));
    }
    searchCount--;
    notifyAll();
  }
}
