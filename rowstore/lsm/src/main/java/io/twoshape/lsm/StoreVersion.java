package io.twoshape.lsm;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A store's memtables and runs at one time, each newest first. It keeps their memory and files
 * until its last reference is released. Only the first memtable takes writes.
 */
final class StoreVersion {
  /** The result of a lookup that finds a delete. */
  static final byte[] TOMBSTONE = new byte[0];

  final List<Memtable> memtables;
  final List<Run> runs;
  final ReferenceCount references;

  StoreVersion(List<Memtable> memtables, List<Run> runs) {
    this.memtables = List.copyOf(memtables);
    this.runs = List.copyOf(runs);
    List<ReferenceCount> parts =
        Stream.concat(
                memtables.stream().map(memtable -> memtable.references),
                runs.stream().flatMap(Run::streamFiles).map(file -> file.references))
            .toList();
    parts.forEach(ReferenceCount::retain);
    references = new ReferenceCount(() -> parts.forEach(ReferenceCount::release));
  }

  @SuppressWarnings("ReferenceEquality") // An empty value has the same content.
  static boolean isTombstone(byte @Nullable [] value) {
    return value == TOMBSTONE;
  }

  byte @Nullable [] findValue(byte[] key, long hash, Lookup lookup) {
    byte[] value = null;
    for (int index = 0; value == null && index < memtables.size(); index++) {
      value = memtables.get(index).findValue(key, hash);
    }
    for (int index = 0; value == null && index < runs.size(); index++) {
      value = runs.get(index).findValue(key, lookup);
    }
    return isTombstone(value) ? null : value;
  }

  long getMemtableBytes() {
    long bytes = 0;
    for (Memtable memtable : memtables) {
      bytes += memtable.getSizeBytes();
    }
    return bytes;
  }

  long estimateBytes() {
    return getMemtableBytes() + Run.sumStoredBytes(runs);
  }

  /** Counts a key once for each memtable and run that has it. */
  long estimateEntryCount() {
    long storedCount =
        runs.stream().mapToLong(run -> run.getEntryCount() - 2 * run.getTombstoneCount()).sum();
    return Math.max(0, storedCount) + memtables.stream().mapToLong(Memtable::getKeyCount).sum();
  }
}
