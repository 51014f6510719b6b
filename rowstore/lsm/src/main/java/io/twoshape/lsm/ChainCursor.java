package io.twoshape.lsm;

import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads cursors of consecutive key ranges, opening one at a time. */
final class ChainCursor extends Cursor {
  private final Iterator<Cursor> cursors;
  private @Nullable Cursor current;

  ChainCursor(Stream<Cursor> cursors) {
    this.cursors = cursors.iterator();
  }

  static Cursor openFragments(List<Fragment> fragments, byte[] afterKey) {
    return new ChainCursor(fragments.stream().map(fragment -> fragment.openCursor(afterKey)));
  }

  @Override
  boolean advance() {
    while (current == null || !current.advance()) {
      if (!cursors.hasNext()) {
        return false;
      }
      current = cursors.next();
    }
    wrapEntry(current);
    return true;
  }
}
