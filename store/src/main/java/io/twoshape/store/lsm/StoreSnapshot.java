package io.twoshape.store.lsm;

import io.twoshape.store.storage.SortedStore;
import java.util.ArrayList;
import java.util.List;

/** A retained version, without the entries that its memtables receive later. */
final class StoreSnapshot implements SortedStore.Snapshot {
  private final StoreVersion version;
  private final int[] endAddresses;
  private boolean closed;

  /** Takes over the caller's reference to {@code version}. */
  StoreSnapshot(StoreVersion version) {
    this.version = version;
    endAddresses = version.memtables.stream().mapToInt(Memtable::getEndAddress).toArray();
  }

  /** Opens a cursor that also returns tombstones. */
  Cursor openCursor(byte[] afterKey) {
    requireOpen();
    List<Cursor> sources = new ArrayList<>();
    for (int index = 0; index < endAddresses.length; index++) {
      sources.add(version.memtables.get(index).openCursor(afterKey, endAddresses[index]));
    }
    version.runs.forEach(run -> sources.add(run.openCursor(afterKey)));
    return new MergeCursor(sources);
  }

  @Override
  public boolean scan(byte[] afterKey, SortedStore.Visitor visitor) {
    Cursor cursor = openCursor(afterKey);
    while (cursor.advance()) {
      if (!cursor.tombstone && !visitor.visit(cursor.key, cursor.value)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    requireOpen();
    closed = true;
    version.references.release();
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("a snapshot is used after close");
    }
  }
}
