package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.store.storage.SortedStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One log-structured merge tree. Reads, writes and snapshots wait for no flush or compaction. */
final class LsmStore implements SortedStore {
  private final SharedResources shared;
  private final StoreFiles files;
  private final CurrentVersion current;
  private final RunReservations reservations;
  private final Compactor compactor;
  private final OpenSnapshots snapshots;
  private final Runnable onClosed;
  private final Object flushLock = new Object();

  LsmStore(String name, SharedResources shared, StoreFiles files, Runnable onClosed) {
    this.shared = shared;
    this.files = files;
    this.onClosed = onClosed;
    current =
        new CurrentVersion(
            name,
            () -> new Memtable(shared.slabs(), shared.flushes()::removeBytes),
            files.getDurableRuns());
    snapshots = new OpenSnapshots(current, files);
    reservations = new RunReservations(current);
    compactor = new Compactor(shared, files, current, reservations);
    compactor.requestCompaction();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    StoreVersion version = current.retainVersion();
    try {
      return version.findValue(key, files.computeHash(key));
    } finally {
      version.references.release();
    }
  }

  @Override
  public void prefetch(byte[] key) {
    get(key);
  }

  @Override
  public void write(byte[] key, byte @Nullable [] value) {
    EntryFormat.requireKeyLength(key.length);
    long addedBytes = current.putEntry(key, files.computeHash(key), value);
    if (addedBytes > 0) {
      shared.flushes().addBytes(this, addedBytes);
    }
  }

  @Override
  public void deleteAfter(byte[] afterKey) {
    flush();
    List<Run> runs = reservations.reserveOldest(Integer.MAX_VALUE);
    try {
      // Oldest first: a crash in between must not uncover an entry that a newer run replaces.
      runs.reversed().stream()
          .filter(run -> run.hasKeyAfter(afterKey))
          .forEach(run -> truncateRun(run, afterKey));
      files.saveRunList(current);
    } finally {
      reservations.releaseRuns(runs);
    }
  }

  @Override
  public SortedStore.Snapshot openSnapshot() {
    return snapshots.openSnapshot();
  }

  @Override
  public SortedStore.BulkLoad beginBulkLoad() {
    return new AppendingLoad();
  }

  @Override
  public SortedStore.Export beginExport() {
    // An export may stay open for hours, so it must keep no memtable.
    flush();
    return new StoreExport(current.retainRuns(), shared.settings().exportChunkBytes());
  }

  @Override
  public void flush() {
    synchronized (flushLock) {
      if (getUnflushedBytes() > 0) {
        writeMemtables(current.freezeMemtables());
        compactor.requestCompaction();
      }
      files.saveRunList(current);
    }
  }

  /** Frees the larger part of {@link #getReclaimableBytes}. After {@link #close} there is none. */
  void reclaimMemory() {
    synchronized (flushLock) {
      if (snapshots.getPinnedBytes() > getUnflushedBytes()) {
        snapshots.spillSnapshots();
      } else if (getUnflushedBytes() > 0) {
        flush();
      }
    }
  }

  long getReclaimableBytes() {
    return getUnflushedBytes() + snapshots.getPinnedBytes();
  }

  long getUnflushedBytes() {
    return current.getUnflushedBytes();
  }

  @Override
  public long estimateEntryCount() {
    return current.peekVersion().estimateEntryCount();
  }

  @Override
  public long estimateBytes() {
    return current.peekVersion().estimateBytes();
  }

  @Override
  public void close() {
    reservations.close();
    synchronized (flushLock) {
      current.close();
    }
    files.unloadFiles();
    onClosed.run();
  }

  private void writeMemtables(List<Memtable> frozen) {
    Cursor cursor =
        new MergeCursor(
            frozen.stream()
                .map(memtable -> memtable.openCursor(Keys.START, memtable.getEndAddress()))
                .toList());
    try (RunWriter writer = files.beginRun()) {
      writer.copyEntries(cursor);
      current.replaceFrozenMemtables(writer.finishRun());
    }
  }

  private void truncateRun(Run run, byte[] lastKey) {
    List<Section> kept = run.listSectionsBefore(lastKey);
    Cursor cursor =
        run.openCursor(kept.isEmpty() ? Keys.START : kept.getLast().getExtent().lastKey());
    try (RunWriter writer = files.continueRun(run, kept)) {
      while (cursor.advance() && cursor.key.compareUnsigned(lastKey) <= 0) {
        writer.copyEntry(cursor);
      }
      current.replaceRuns(List.of(run), writer.finishRun());
    }
  }

  /** Extends the oldest run, so any number of loads make one file and need no compaction. */
  private final class AppendingLoad implements SortedStore.BulkLoad {
    private final List<Run> oldest = reservations.reserveOldest(1);
    private final RunWriter writer =
        oldest.isEmpty()
            ? files.beginLargeRun()
            : files.continueRun(oldest.getFirst(), oldest.getFirst().listSections());

    @Override
    public void add(ByteSlice key, ByteSlice value) {
      writer.addEntry(key, value);
    }

    @Override
    public void commit() {
      current.replaceRuns(oldest, writer.finishRun());
    }

    @Override
    public void close() {
      writer.close();
      reservations.releaseRuns(oldest);
      compactor.requestCompaction();
    }
  }
}
