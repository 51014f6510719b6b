package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.plan.record.RecordSplitter;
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
    snapshots = new OpenSnapshots(current, files, shared.settings().sectionBytes());
    reservations = new RunReservations(current);
    compactor = new Compactor(shared, files, current, reservations);
    compactor.requestCompaction();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return findValue(key, Lookup.WHOLE_VALUE);
  }

  @Override
  public byte @Nullable [] getMainPart(byte[] key) {
    return findValue(key, Lookup.MAIN_PART);
  }

  @Override
  public byte @Nullable [] getCached(byte[] key, boolean mainPartOnly) {
    return findValue(key, mainPartOnly ? Lookup.CACHED_MAIN_PART : Lookup.CACHED_WHOLE_VALUE);
  }

  @Override
  public void writeSlice(byte[] key, @Nullable ByteSlice value) {
    EntryFormat.requireKeyLength(key.length);
    reportGrowth(current.putEntry(key, files.computeHash(key), value));
  }

  @Override
  public void writeAll(List<Write> writes) {
    long[] hashes = new long[writes.size()];
    for (int index = 0; index < hashes.length; index++) {
      byte[] key = writes.get(index).key();
      EntryFormat.requireKeyLength(key.length);
      hashes[index] = files.computeHash(key);
    }
    reportGrowth(current.putEntries(writes, hashes));
  }

  private void reportGrowth(long addedBytes) {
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
          .forEach(run -> current.replaceRuns(List.of(run), files.truncateRun(run, afterKey)));
      files.saveRunList(current);
    } finally {
      reservations.releaseRuns(runs);
    }
  }

  @Override
  public void beginSplitting(RecordSplitter splitter) {
    synchronized (flushLock) {
      if (current.peekVersion().runs.isEmpty()) {
        files.setSplitter(splitter);
      }
    }
  }

  @Override
  public @Nullable RecordSplitter getSplitter() {
    return files.getSplitter();
  }

  @Override
  public boolean dropColumnGroups() {
    if (files.getSplitter() == null) {
      return false;
    }
    reservations.stopCompactions();
    try {
      synchronized (flushLock) {
        flush();
        return detachColumnGroups();
      }
    } finally {
      reservations.resumeCompactions();
      compactor.requestCompaction();
    }
  }

  boolean hasDroppedColumnGroup() {
    return files.hasDroppedColumnGroup();
  }

  @Override
  public SortedStore.Snapshot openSnapshot() {
    return snapshots.openSnapshot();
  }

  @Override
  public SortedStore.BulkLoad beginBulkLoad() {
    return new AppendingLoad(files, current, reservations, compactor::requestCompaction);
  }

  @Override
  public SortedStore.Export beginExport(byte[] afterKey) {
    // The lock keeps a purge from changing the runs without the splitter.
    synchronized (flushLock) {
      // An export may stay open for hours, so it must keep no memtable.
      flush();
      return new StoreExport(
          current.retainRuns(),
          files.getSplitter(),
          afterKey,
          shared.settings().exportChunkBytes());
    }
  }

  @Override
  public ByteSlice decodeSections(SectionBatch batch) {
    return BatchFormat.decodeLiveEntries(batch);
  }

  @Override
  public void flush() {
    synchronized (flushLock) {
      flushMemtables();
      files.saveRunList(current);
    }
  }

  @Override
  public long checkpoint() {
    synchronized (flushLock) {
      flushMemtables();
      return files.saveCheckpoint(current);
    }
  }

  @Override
  public boolean resumeFromCheckpoint(long checkpointId) {
    return files.resumeFromCheckpoint(checkpointId);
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
    reservations.stopCompactions();
    synchronized (flushLock) {
      current.close();
    }
    files.unloadFiles();
    onClosed.run();
  }

  private void flushMemtables() {
    if (getUnflushedBytes() > 0) {
      writeMemtables(current.freezeMemtables());
      compactor.requestCompaction();
    }
  }

  private void writeMemtables(List<Memtable> frozen) {
    Cursor cursor =
        new MergeCursor(
            frozen.stream()
                .map(memtable -> memtable.openCursor(Keys.START, memtable.getEndAddress()))
                .toList());
    try (RunWriter writer = shared.flushes().paceWriter(files.beginRun(0), () -> false)) {
      writer.copyEntries(cursor);
      current.replaceFrozenMemtables(Run.joinFragments(writer.finishFragments()));
    }
  }

  private byte @Nullable [] findValue(byte[] key, Lookup lookup) {
    StoreVersion version = current.retainVersion();
    try {
      return version.findValue(key, files.computeHash(key), lookup);
    } finally {
      version.references.release();
    }
  }

  private boolean detachColumnGroups() {
    List<Run> runs = current.peekVersion().runs;
    if (runs.stream().anyMatch(Run::hasWholeValueInColumnGroup)) {
      return false;
    }
    // A later spill would write a snapshot's whole values to a main file.
    snapshots.spillSnapshots();
    current.replaceRuns(runs, runs.stream().map(Run::dropColumnGroups).toList());
    files.setSplitter(null);
    files.saveRunList(current);
    return true;
  }
}
