package io.twoshape.lsm;

import io.twoshape.core.codec.ByteWriter;
import io.twoshape.plan.record.RecordSplitter;

/** Joins the values of a run with their column group parts. */
final class JoinCursor extends Cursor {
  private final Cursor main;
  private final Cursor columnGroup;
  private final ByteWriter joined = new ByteWriter();
  private boolean hasColumnGroupEntry;

  /** Each key of {@code column group} must be a key of {@code main}. */
  JoinCursor(Cursor main, Cursor columnGroup) {
    this.main = main;
    this.columnGroup = columnGroup;
    hasColumnGroupEntry = columnGroup.advance();
  }

  @Override
  boolean advance() {
    if (!main.advance()) {
      return false;
    }
    wrapEntry(main);
    if (hasColumnGroupEntry && Keys.compare(key, columnGroup.key) == 0) {
      RecordSplitter.joinParts(main.value, columnGroup.value, joined);
      value.wrap(joined.getBuffer(), 0, joined.size());
      hasColumnGroupEntry = columnGroup.advance();
    }
    return true;
  }
}
