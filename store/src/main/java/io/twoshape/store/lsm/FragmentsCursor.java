package io.twoshape.store.lsm;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the entries after a key from consecutive fragments, opening one at a time. */
final class FragmentsCursor extends Cursor {
  private final Iterator<Fragment> fragments;
  private final byte[] afterKey;
  private @Nullable Cursor current;

  FragmentsCursor(List<Fragment> fragments, byte[] afterKey) {
    this.fragments = fragments.iterator();
    this.afterKey = afterKey;
  }

  @Override
  boolean advance() {
    while (current == null || !current.advance()) {
      if (!fragments.hasNext()) {
        return false;
      }
      current = fragments.next().openCursor(afterKey);
    }
    wrapEntry(current);
    return true;
  }
}
