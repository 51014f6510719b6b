package io.twoshape.client;

import io.twoshape.core.row.Limits;
import io.twoshape.core.row.VersionedRow;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;

/** Iterates over a table shard by shard, fetching one page at a time. */
final class ScanIterator implements Iterator<VersionedRow> {
  private final TableClient table;
  private final int shardCount;
  private Iterator<VersionedRow> pageRows = Collections.emptyIterator();
  private int shard;
  private String afterKey = "";

  ScanIterator(TableClient table, int shardCount) {
    this.table = table;
    this.shardCount = shardCount;
  }

  @Override
  public boolean hasNext() {
    while (!pageRows.hasNext() && shard < shardCount) {
      ScanPage page = table.scanPage(shard, afterKey, Limits.BATCH_ROW_COUNT_MAX);
      pageRows = page.rows().iterator();
      afterKey = Objects.requireNonNullElse(page.resumeAfterKey(), "");
      if (page.resumeAfterKey() == null) {
        shard++;
      }
    }
    return pageRows.hasNext();
  }

  @Override
  public VersionedRow next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return pageRows.next();
  }
}
