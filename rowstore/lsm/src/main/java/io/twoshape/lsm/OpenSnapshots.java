package io.twoshape.lsm;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One store's snapshots. A verification keeps one open for hours, so when memory is short, a
 * snapshot's part of a flushed memtable is spilled to a run of its own. The event loop takes this
 * lock, so no I/O runs under it.
 */
final class OpenSnapshots {
  private static final long SKIPPED_SECTION_COUNT_MAX = 16;

  private final long skippedBytesMax;
  private final CurrentVersion current;
  private final StoreFiles files;

  /** Holds a reference to the version of each view. */
  private final Map<Snapshot, VersionView> views = new LinkedHashMap<>();

  OpenSnapshots(CurrentVersion current, StoreFiles files, int sectionBytes) {
    skippedBytesMax = SKIPPED_SECTION_COUNT_MAX * sectionBytes;
    this.current = current;
    this.files = files;
  }

  synchronized SortedStore.Snapshot openSnapshot() {
    Snapshot snapshot = new Snapshot();
    views.put(snapshot, new VersionView(current.retainVersion()));
    return snapshot;
  }

  /** Returns the size of the memtables that only snapshots keep. */
  synchronized long getPinnedBytes() {
    return views.values().stream()
        .flatMap(view -> view.version.memtables.stream())
        .filter(current::isFlushed)
        .distinct()
        .mapToLong(Memtable::getSizeBytes)
        .sum();
  }

  /** Releases the pinned memtables. One call runs at a time. */
  void spillSnapshots() {
    for (Snapshot snapshot : listPinningSnapshots()) {
      VersionView view = retainView(snapshot);
      if (view == null) {
        continue;
      }
      try (RunWriter writer = files.beginRun(0)) {
        writer.copyEntries(new MergeCursor(view.openMemtableCursors(Keys.START)));
        List<Run> runs =
            Stream.concat(
                    Run.joinFragments(writer.finishFragments()).stream(),
                    view.version.runs.stream())
                .toList();
        replaceView(snapshot, new VersionView(new StoreVersion(List.of(), runs)));
      } finally {
        view.version.references.release();
      }
    }
  }

  private synchronized List<Snapshot> listPinningSnapshots() {
    return views.entrySet().stream()
        .filter(entry -> entry.getValue().version.memtables.stream().anyMatch(current::isFlushed))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns null if the snapshot is closed. */
  private synchronized @Nullable VersionView retainView(Snapshot snapshot) {
    VersionView view = views.get(snapshot);
    if (view != null) {
      view.version.references.retain();
    }
    return view;
  }

  private synchronized void replaceView(Snapshot snapshot, VersionView spilled) {
    Objects.requireNonNullElse(views.replace(snapshot, spilled), spilled)
        .version
        .references
        .release();
  }

  private synchronized void closeSnapshot(Snapshot snapshot) {
    requireOpen(views.remove(snapshot)).version.references.release();
  }

  private static VersionView requireOpen(@Nullable VersionView view) {
    if (view == null) {
      throw new IllegalStateException("a snapshot is used after close");
    }
    return view;
  }

  private final class Snapshot implements SortedStore.Snapshot {
    @Override
    public boolean scan(byte[] afterKey, SortedStore.Visitor visitor) {
      VersionView view = requireOpen(retainView(this));
      try {
        MergeCursor cursor = view.openCursor(afterKey);
        while (cursor.advance()) {
          if (!cursor.tombstone && !visitor.visit(cursor.key, cursor.value)) {
            return false;
          }
          if (cursor.getSkippedBytes() >= skippedBytesMax && visitor.tryStopAfter(cursor.key)) {
            return false;
          }
        }
        return true;
      } finally {
        view.version.references.release();
      }
    }

    @Override
    public void close() {
      closeSnapshot(this);
    }
  }
}
