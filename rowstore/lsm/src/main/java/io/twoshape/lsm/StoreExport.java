package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.plan.record.RecordSplitter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a store's runs, either as the oldest run's sections with the newer entries of their keys,
 * or as live entries. It verifies both, so nothing corrupt leaves the node.
 */
final class StoreExport implements SortedStore.Export {
  /**
   * A section is not moved if over this fraction of it may be dead, since the receiver would soon
   * compact it.
   */
  private static final int REPLACED_DIVISOR = 4;

  private final StoreVersion version;
  private final @Nullable RecordSplitter splitter;
  private final int chunkBytes;
  private final ByteWriter chunk = new ByteWriter();
  private final ByteWriter newerEntries = new ByteWriter();
  private final SectionReader mainReader = new SectionReader();
  private final SectionReader columnGroupReader = new SectionReader();

  /** The keys up to this one have been exported. */
  private byte[] exportedKey;

  /** The keys up to this one must be exported as entries. */
  private byte[] unmovableKey = Keys.START;

  /** Null unless it continues at {@code exportedKey}. */
  private @Nullable Cursor entries;

  /** The newer runs. If {@code hasNewerEntry}, its current entry is in no batch yet. */
  private @Nullable Cursor newer;

  private boolean hasNewerEntry;

  /**
   * Takes over the caller's reference to {@code version}, whose values {@code splitter} divided.
   */
  StoreExport(
      StoreVersion version, @Nullable RecordSplitter splitter, byte[] afterKey, int chunkBytes) {
    this.version = version;
    this.splitter = splitter;
    this.chunkBytes = chunkBytes;
    exportedKey = afterKey;
  }

  @Override
  public @Nullable ByteSlice readChunk() {
    if (entries == null) {
      entries = new VersionView(version).openCursor(exportedKey);
    }
    boolean endingAtSection = isInUnmovableSection();
    chunk.clear();
    while (entries.advance()) {
      BatchFormat.writeLiveEntry(chunk, entries);
      if (chunk.size() >= chunkBytes
          || (endingAtSection
              && chunk.size() > 0
              && entries.key.compareUnsigned(unmovableKey) >= 0)) {
        exportedKey = entries.key.toByteArray();
        return BatchFormat.sliceOutput(chunk);
      }
    }
    exportedKey = version.runs.isEmpty() ? exportedKey : Run.findLastKey(version.runs);
    return chunk.size() == 0 ? null : BatchFormat.sliceOutput(chunk);
  }

  @Override
  public @Nullable SectionBatch readSections() {
    byte[] afterKey = exportedKey;
    chunk.clear();
    newerEntries.clear();
    int newerBytes = 0;
    int groupCount = 0;
    while (tryAddGroup()) {
      newerBytes = newerEntries.size();
      int batchBytes = chunk.size() + newerBytes;
      if (batchBytes + batchBytes / ++groupCount > chunkBytes) {
        break;
      }
    }
    return groupCount == 0
        ? null
        : new SectionBatch(
            afterKey,
            exportedKey,
            splitter,
            BatchFormat.sliceOutput(chunk),
            ByteSlice.of(newerEntries.getBuffer(), 0, newerBytes));
  }

  @Override
  public void close() {
    version.references.release();
  }

  private boolean isInUnmovableSection() {
    return Arrays.compareUnsigned(exportedKey, unmovableKey) < 0;
  }

  private boolean tryAddGroup() {
    if (isInUnmovableSection()
        || version.runs.isEmpty()
        || !version.runs.getLast().hasKeyAfter(exportedKey)) {
      return false;
    }
    Run oldest = version.runs.getLast();
    Fragment fragment = oldest.listFragmentsAfter(exportedKey).getFirst();
    Section.Extent extent = fragment.listSectionsAfter(exportedKey).getFirst().getExtent();
    if (!oldest.isSectionBoundary(exportedKey)
        || !fragment.isMovableAfter(exportedKey)
        || !tryAddNewerEntries(extent)) {
      unmovableKey = extent.lastKey();
      return false;
    }
    SectionGroup.CODEC.write(
        chunk, fragment.readGroupAfter(exportedKey, mainReader, columnGroupReader));
    exportedKey = extent.lastKey();
    entries = null;
    return true;
  }

  /** Returns false, possibly after adding some, if there are too many for {@code section}. */
  private boolean tryAddNewerEntries(Section.Extent section) {
    if (newer == null) {
      List<Run> runs = version.runs.subList(0, version.runs.size() - 1);
      newer = new MergeCursor(runs.stream().map(run -> run.openCursor(exportedKey)).toList());
      hasNewerEntry = newer.advance();
    }
    int remainingCount =
        Math.ceilDiv(section.entryCount(), REPLACED_DIVISOR) - section.tombstoneCount();
    for (;
        hasNewerEntry && newer.key.compareUnsigned(section.lastKey()) <= 0;
        hasNewerEntry = newer.advance()) {
      if (newer.key.compareUnsigned(exportedKey) > 0) {
        if (--remainingCount < 0 || newerEntries.size() >= chunkBytes) {
          return false;
        }
        BatchFormat.writeNewerEntry(newerEntries, newer);
      }
    }
    return remainingCount >= 0;
  }
}
