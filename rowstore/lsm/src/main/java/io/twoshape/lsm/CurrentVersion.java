package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a store's version. The event loop takes this lock, so no I/O or sorting runs under it.
 */
final class CurrentVersion {
  private final String storeName;
  private final Supplier<Memtable> memtableFactory;
  private volatile @Nullable StoreVersion version;

  CurrentVersion(String storeName, Supplier<Memtable> memtableFactory, List<Run> runs) {
    this.storeName = storeName;
    this.memtableFactory = memtableFactory;
    version = new StoreVersion(List.of(), runs);
    freezeMemtables();
  }

  /** Returns the version without a reference, which is enough to read its sizes. */
  StoreVersion peekVersion() {
    StoreVersion current = version;
    if (current == null) {
      throw new IllegalStateException("store " + storeName + " is used after close");
    }
    return current;
  }

  StoreVersion retainVersion() {
    StoreVersion current = peekVersion();
    while (!current.references.tryRetain()) {
      current = peekVersion();
    }
    return current;
  }

  /** Returns a version of the runs alone, which keeps no memtable's memory. */
  synchronized StoreVersion retainRuns() {
    return new StoreVersion(List.of(), peekVersion().runs);
  }

  /** Returns the growth of the memtable in bytes. */
  synchronized long putEntry(byte[] key, long hash, @Nullable ByteSlice value) {
    return peekVersion().memtables.getFirst().putEntry(key, hash, value);
  }

  synchronized long putEntries(List<SortedStore.Write> writes, long[] hashes) {
    return peekVersion().memtables.getFirst().putEntries(writes, hashes);
  }

  /** Directs later writes to a new memtable, and returns the others. */
  synchronized List<Memtable> freezeMemtables() {
    StoreVersion previous = peekVersion();
    Memtable active = memtableFactory.get();
    List<Memtable> memtables = new ArrayList<>(previous.memtables);
    memtables.addFirst(active);
    replaceVersion(new StoreVersion(memtables, previous.runs));
    active.references.release();
    return previous.memtables;
  }

  synchronized void replaceFrozenMemtables(List<Run> flushed) {
    StoreVersion previous = peekVersion();
    List<Run> runs = new ArrayList<>(flushed);
    runs.addAll(previous.runs);
    replaceVersion(new StoreVersion(previous.memtables.subList(0, 1), runs));
  }

  /**
   * Replaces consecutive runs. If {@code replaced} is empty, the replacements become the oldest.
   */
  synchronized void replaceRuns(List<Run> replaced, List<Run> replacements) {
    StoreVersion previous = peekVersion();
    List<Run> runs = new ArrayList<>(previous.runs);
    int start = Collections.lastIndexOfSubList(runs, replaced);
    runs.subList(start, start + replaced.size()).clear();
    runs.addAll(start, replacements);
    replaceVersion(new StoreVersion(previous.memtables, runs));
  }

  /** Replaces {@code oldest} with {@code extended}, and adds {@code newest}, in one step. */
  synchronized void commitLoad(List<Run> oldest, List<Run> extended, List<Run> newest) {
    StoreVersion previous = peekVersion();
    List<Run> runs = new ArrayList<>(newest);
    runs.addAll(previous.runs);
    runs.removeAll(oldest);
    runs.addAll(extended);
    replaceVersion(new StoreVersion(previous.memtables, runs));
  }

  /** Returns 0 after {@link #close}. */
  long getUnflushedBytes() {
    StoreVersion current = version;
    return current == null ? 0 : current.getMemtableBytes();
  }

  boolean isFlushed(Memtable memtable) {
    StoreVersion current = version;
    return current != null && !current.memtables.contains(memtable);
  }

  boolean isClosed() {
    return version == null;
  }

  synchronized void close() {
    replaceVersion(null);
  }

  private void replaceVersion(@Nullable StoreVersion next) {
    StoreVersion previous = peekVersion();
    version = next;
    previous.references.release();
  }
}
