package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a run in key order. It holds a reference to the run's files until it is closed. */
interface RunWriter extends AutoCloseable {
  /** Adds an entry, which is a tombstone if {@code value} is null. */
  void addEntry(ByteSlice key, @Nullable ByteSlice value);

  default void copyEntries(Cursor source) {
    while (source.advance()) {
      copyEntry(source);
    }
  }

  default void copyEntry(Cursor source) {
    addEntry(source.key, source.tombstone ? null : source.value);
  }

  /**
   * Returns the fragments in key order, or none if there is no entry. Their ends may not be durable
   * yet.
   */
  List<Fragment> finishFragments();

  @Override
  void close();
}
