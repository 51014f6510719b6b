package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteWriter;
import io.twoshape.plan.record.RecordSplitter;

/** Joins the values of a run with their companion parts. */
final class JoinCursor extends Cursor {
  private final Cursor main;
  private final Cursor companion;
  private final ByteWriter joined = new ByteWriter();
  private boolean hasCompanionEntry;

  /** Each key of {@code companion} must be a key of {@code main}. */
  JoinCursor(Cursor main, Cursor companion) {
    this.main = main;
    this.companion = companion;
    hasCompanionEntry = companion.advance();
  }

  @Override
  boolean advance() {
    if (!main.advance()) {
      return false;
    }
    wrapEntry(main);
    if (hasCompanionEntry && Keys.compare(key, companion.key) == 0) {
      RecordSplitter.joinParts(main.value, companion.value, joined);
      value.wrap(joined.getBuffer(), 0, joined.size());
      hasCompanionEntry = companion.advance();
    }
    return true;
  }
}
