package io.twoshape.lsm;

import java.util.ArrayList;
import java.util.List;

/**
 * A version, without the entries that its memtables receive later. It holds no reference itself.
 */
final class VersionView {
  final StoreVersion version;

  private final int[] endAddresses;

  VersionView(StoreVersion version) {
    this.version = version;
    endAddresses = version.memtables.stream().mapToInt(Memtable::getEndAddress).toArray();
  }

  /** Opens a cursor that also returns tombstones. */
  MergeCursor openCursor(byte[] afterKey) {
    List<Cursor> sources = openMemtableCursors(afterKey);
    version.runs.forEach(run -> sources.add(run.openCursor(afterKey)));
    return new MergeCursor(sources);
  }

  List<Cursor> openMemtableCursors(byte[] afterKey) {
    List<Cursor> sources = new ArrayList<>();
    for (int index = 0; index < endAddresses.length; index++) {
      sources.add(version.memtables.get(index).openCursor(afterKey, endAddresses[index]));
    }
    return sources;
  }
}
