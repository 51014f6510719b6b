package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;

/** Iterates over entries in key order, one for each key. It starts before the first. */
abstract class Cursor {
  // The current entry, valid until the next call of advance.
  final ByteSlice key = new ByteSlice();
  final ByteSlice value = new ByteSlice();
  boolean tombstone;

  /** Moves to the next entry, or returns false at the end. */
  abstract boolean advance();

  /** Makes the current entry that of {@code source}, without copying it. */
  final void wrapEntry(Cursor source) {
    key.wrap(source.key.getArray(), source.key.getOffset(), source.key.getLength());
    value.wrap(source.value.getArray(), source.value.getOffset(), source.value.getLength());
    tombstone = source.tombstone;
  }
}
