package io.twoshape.store.storage;

import com.google.common.collect.Iterables;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.lsm.SortedStore;
import io.twoshape.plan.record.RecordSplitter;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one key range to the next generation as a bulk load. Reads do not reach the loaded rows
 * until the cursor moves, and the writes made meanwhile are applied over them first, so they cannot
 * mask one.
 */
final class RewriteStep {
  private static final Logger LOG = LoggerFactory.getLogger(RewriteStep.class);

  /** Bounds the duration and the patches of a step that reads or produces large rows. */
  private static final long STEP_BYTES_MAX = 16 << 20;

  /** Bounds the heap that a slow step holds outside the memtable budget. */
  private static final long CONCURRENT_WRITE_BYTES_MAX = 4 << 20;

  private static final int MAP_ENTRY_BYTES = 96;

  private final SortedStore.Snapshot source;
  private final Generation target;
  private final RewritePass pass;
  private final @Nullable RecordRewriter keepingRewriter;
  private final @Nullable RecordSplitter splitter;
  private final int rowLimit;
  private final byte @Nullable [] lastPatchedKey;

  // Used on the event loop only. An empty value is a delete.
  private final NavigableMap<byte[], Optional<byte[]>> concurrentWrites =
      new TreeMap<>(Arrays::compareUnsigned);

  private final AtomicLong concurrentWriteBytes = new AtomicLong();

  // Written by loadRange, and read on the event loop after it has returned.
  private final ScanCursor cursor;
  private long loadedBytes;
  private long keptRowCount;

  RewriteStep(
      SortedStore.Snapshot source,
      Generation target,
      List<RecordRewriter> rewriters,
      @Nullable RecordSplitter splitter,
      byte[] cursor,
      int rowLimit,
      StepPatches patches) {
    this.source = source;
    this.target = target;
    this.pass = new RewritePass(rewriters);
    keepingRewriter = rewriters.stream().filter(RecordRewriter::keepsLoss).findAny().orElse(null);
    this.splitter = splitter;
    this.cursor = new ScanCursor(cursor);
    this.rowLimit = rowLimit;
    RewritePatch last = Iterables.getLast(patches.received(), null);
    lastPatchedKey =
        last == null || last.boundary() == RewritePatch.Boundary.TABLE ? null : last.lastKey();
    pass.usePatches(patches);
  }

  /** Records a write to the source generation that the snapshot does not hold. */
  void recordWrite(byte[] key, byte @Nullable [] record) {
    concurrentWrites.put(key, Optional.ofNullable(record));
    concurrentWriteBytes.addAndGet(
        MAP_ENTRY_BYTES + key.length + (record == null ? 0 : record.length));
  }

  /**
   * Scans, translates and loads the range, off the event loop. Returns whether it reached the
   * table's end.
   */
  boolean loadRange(Runnable onRow) {
    if (splitter != null) {
      target.getStore().beginSplitting(splitter);
    }
    try (source;
        SortedStore.BulkLoad load = target.getStore().beginBulkLoad()) {
      boolean reachedEnd =
          source.scan(
              cursor.getKey(),
              (key, record) -> {
                onRow.run();
                return moveRow(key, record, load);
              });
      pass.finishPatch(
          cursor.getKey(), reachedEnd ? RewritePatch.Boundary.TABLE : RewritePatch.Boundary.STEP);
      load.commit();
      if (keptRowCount > 0) {
        LOG.warn(
            "a shard was restored from before a contract, and its purge has kept the old values of {} lossy or failed rows; 'migrate rows --lossy' lists them",
            keptRowCount);
      }
      return reachedEnd;
    }
  }

  /** Replaces the loaded rows that have a newer version by now. */
  RewriteCounts overlayConcurrentWrites(boolean reachedEnd) {
    SortedStore store = target.getStore();
    long lostRaceCount = 0;
    for (var write :
        (reachedEnd ? concurrentWrites : concurrentWrites.headMap(getCursor(), true)).entrySet()) {
      if (store.get(write.getKey()) != null) {
        lostRaceCount++;
      }
      store.write(write.getKey(), write.getValue().orElse(null));
    }
    return pass.getCounts(lostRaceCount);
  }

  int getRewriteCount() {
    return pass.getRewriteCount();
  }

  byte[] getCursor() {
    return cursor.getKey();
  }

  private boolean moveRow(ByteSlice key, ByteSlice record, SortedStore.BulkLoad load) {
    // Later rows are only copied. If they counted toward the limit, inserts could outrun the
    // rewrite.
    if (pass.getCoveredCount() >= rowLimit || loadedBytes >= STEP_BYTES_MAX) {
      return false;
    }
    // Every step moves a row, even if the patched ones have been deleted.
    if (loadedBytes > 0
        && (concurrentWriteBytes.get() >= CONCURRENT_WRITE_BYTES_MAX
            || (lastPatchedKey != null && key.compareUnsigned(lastPatchedKey) > 0))) {
      return false;
    }
    ByteSlice rewritten = pass.rewriteRecord(key, record);
    load.add(key, rewritten);
    cursor.moveTo(key);
    loadedBytes += Math.max(record.getLength(), rewritten.getLength());
    if (keepingRewriter != null && keepingRewriter.mapper().findKeptValues(rewritten) != null) {
      keptRowCount++;
    }
    return true;
  }
}
