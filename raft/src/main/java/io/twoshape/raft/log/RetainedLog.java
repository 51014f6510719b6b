package io.twoshape.raft.log;

import io.twoshape.core.runtime.Disk;
import io.twoshape.raft.CommittedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group's log as a lagging reader sees it: archive files without a gap, and then the {@link
 * GroupLog}, which they may overlap. Archived entries are checkpointed, so losing them costs a
 * transfer and never a write (journal/retained-log.md).
 */
public final class RetainedLog implements CommittedLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedLog.class);

  private final int groupId;
  private final GroupLog log;
  private final ArchiveStore store;
  private final NavigableMap<Long, ArchiveFile> filesByLastIndex = new TreeMap<>();
  private long archivedBytes;
  private long releasedIndex;
  private long stateMachineIndex = Long.MAX_VALUE;
  private long activeFollowerIndex = Long.MAX_VALUE;
  private boolean readerActive;
  private boolean fetchable = true;
  private boolean startsAtSnapshot;

  RetainedLog(int groupId, GroupLog log, ArchiveStore store) {
    this.groupId = groupId;
    this.log = log;
    this.store = store;
  }

  @Override
  public void retainAfter(long index) {
    stateMachineIndex = index;
  }

  @Override
  public void setReaderActive(boolean active) {
    readerActive = active;
  }

  /** Sets the index after which a follower that is making progress needs entries. */
  public void setActiveFollowerIndex(long index) {
    activeFollowerIndex = index;
  }

  /** Returns the index after which the local state machine needs entries. */
  public long getStateMachineIndex() {
    return stateMachineIndex;
  }

  @Override
  public long getReleasedIndex() {
    return releasedIndex;
  }

  /** Takes the leader's value. It is 0 after a restart, so everything stays until one is known. */
  public void setReleasedIndex(long index) {
    releasedIndex = index;
  }

  /** Returns the index after which some reader needs entries. */
  public long getNeededIndex() {
    return Math.min(releasedIndex, stateMachineIndex);
  }

  @Override
  public boolean isLost(long index) {
    return !fetchable && index <= getBaseIndex();
  }

  /** Returns whether a reader needs earlier entries, which a peer may have. */
  public boolean needsFetch() {
    return fetchable && getFetchIndex() < getBaseIndex();
  }

  /**
   * Returns the index after which missing entries are fetched. Only a snapshot skips entries that a
   * lagging member needs: any other log has dropped just the released ones.
   */
  public long getFetchIndex() {
    return startsAtSnapshot ? getNeededIndex() : stateMachineIndex;
  }

  /** Gives up the entries before the base, until the next snapshot or restart. */
  public void stopFetching() {
    fetchable = false;
  }

  /** Returns the index before the first stored entry. Its term is still known. */
  public long getBaseIndex() {
    return filesByLastIndex.isEmpty() ? log.getBaseIndex() : getFirstFile().base().index();
  }

  public LogPosition getPosition(long index) {
    if (index >= log.getBaseIndex()) {
      return log.getPosition(index);
    }
    ArchiveFile file = getFile(index);
    return index == file.base().index() ? file.base() : new LogPosition(file.last().term(), index);
  }

  /** As {@link GroupLog#findPossibleMatch}, including the archived entries. */
  public long findPossibleMatch(LogPosition other) {
    long index = log.findPossibleMatch(other);
    while (index >= getBaseIndex() && getPosition(index).term() > other.term()) {
      index = Math.min(index - 1, getFile(index).base().index());
    }
    return index;
  }

  @Override
  public void readCommands(long firstIndex, Consumer<List<byte[]>> onRead) {
    readEntries(
        firstIndex,
        EntryBatch.BYTES_TARGET,
        entries -> onRead.accept(entries.stream().map(Entry::command).toList()));
  }

  /** As {@link #readCommands}. An archived block is read to its end, whatever {@code bytesMax}. */
  public void readEntries(long firstIndex, long bytesMax, Consumer<List<Entry>> onRead) {
    if (firstIndex <= getBaseIndex()) {
      onRead.accept(List.of());
    } else if (firstIndex <= log.getBaseIndex()) {
      readBlock(
          firstIndex,
          block ->
              onRead.accept(
                  block
                      .map(batch -> batch.selectRange(firstIndex - 1, Long.MAX_VALUE).entries())
                      .orElse(List.of())));
    } else if (log.isCached(firstIndex)) {
      onRead.accept(log.getCachedEntries(firstIndex, bytesMax));
    } else {
      log.readEntries(firstIndex, bytesMax, onRead);
    }
  }

  /** Reads a batch after {@code afterIndex} that ends with {@code last}, if that is stored. */
  public void readBatchThrough(
      long afterIndex, LogPosition last, Consumer<Optional<EntryBatch>> onRead) {
    long lastIndex = last.index();
    if (lastIndex <= getBaseIndex()
        || lastIndex > log.getLastIndex()
        || !getPosition(lastIndex).equals(last)) {
      onRead.accept(Optional.empty());
    } else if (lastIndex <= log.getBaseIndex()) {
      readBlock(
          lastIndex,
          block -> onRead.accept(block.map(batch -> batch.selectRange(afterIndex, lastIndex))));
    } else {
      LogPosition base = findBatchBase(afterIndex, last);
      readEntries(
          base.index() + 1,
          log.countBytes(base.index(), lastIndex),
          entries ->
              onRead.accept(
                  Optional.of(new EntryBatch(base, entries)).filter(_ -> !entries.isEmpty())));
    }
  }

  long getArchivedBytes() {
    return archivedBytes;
  }

  /** Returns whether a reader that is making progress needs the oldest archive file. */
  boolean isFirstFileInUse() {
    long index = Math.min(activeFollowerIndex, readerActive ? stateMachineIndex : Long.MAX_VALUE);
    return !filesByLastIndex.isEmpty() && filesByLastIndex.firstKey() > index;
  }

  long countNeededBytes() {
    return archivedBytes
        + log.countBytes(Math.max(getNeededIndex(), getArchivedIndex()), log.getLastIndex());
  }

  /** Returns the first segment with a needed entry that no file holds, or the largest int. */
  int findUnarchivedSequence() {
    return log.findSequenceAfter(Math.max(getNeededIndex(), getArchivedIndex()));
  }

  /** Returns the segment in which the first needed entry was written, or the largest int. */
  int findNeededSequence() {
    return filesByLastIndex.isEmpty() ? findUnarchivedSequence() : getFirstFile().sequence();
  }

  /** Returns the index after which the next file starts. */
  long getArchivedIndex() {
    return filesByLastIndex.isEmpty() ? log.getBaseIndex() : filesByLastIndex.lastKey();
  }

  /** Copies entries up to {@code lastIndex} to a file. Their segments must stay until it ends. */
  void archiveEntries(long lastIndex, int blocksPerSync, Runnable onDone) {
    long baseIndex = getArchivedIndex();
    List<Function<Disk, List<Entry>>> blocks = new ArrayList<>();
    for (long index = baseIndex; index < lastIndex; ) {
      SegmentRead read = log.prepareRead(index + 1, lastIndex, EntryBatch.BYTES_TARGET);
      blocks.add(read::readEntries);
      index += read.locations().length;
    }
    writeFile(
        log.getPosition(baseIndex),
        log.findSequenceAfter(baseIndex),
        blocks,
        blocksPerSync,
        onDone);
  }

  /** Writes a file of one term, which is kept if it then extends the log at either end. */
  void writeFile(
      LogPosition base,
      int sequence,
      List<Function<Disk, List<Entry>>> blocks,
      int blocksPerSync,
      Runnable onDone) {
    store.writeFile(
        groupId,
        base,
        sequence,
        blocks,
        blocksPerSync,
        file -> {
          addFile(file);
          discardDetachedFiles();
          onDone.run();
        });
  }

  void addFile(ArchiveFile file) {
    if (filesByLastIndex.isEmpty()
        || file.last().equals(getFirstFile().base())
        || file.base().equals(getFile(getArchivedIndex()).last())) {
      filesByLastIndex.put(file.last().index(), file);
      archivedBytes += file.byteCount();
    } else {
      store.discardFile(file);
    }
  }

  void evictFirstFile() {
    LOGGER.warn(
        "group {} loses its entries up to index {}: log_retention_mib is reached, or under 20% of the disk is free",
        groupId, filesByLastIndex.firstKey());
    stopFetching();
    discardFilesThrough(filesByLastIndex.firstKey());
  }

  void discardFilesThrough(long index) {
    while (!filesByLastIndex.isEmpty() && filesByLastIndex.firstKey() <= index) {
      ArchiveFile file = filesByLastIndex.pollFirstEntry().getValue();
      archivedBytes -= file.byteCount();
      store.discardFile(file);
    }
    discardDetachedFiles();
  }

  /** Reacts to a log that starts anew, as after a snapshot. */
  void onLogReset() {
    fetchable = true;
    startsAtSnapshot = log.getBaseIndex() > 0;
    discardDetachedFiles();
  }

  /**
   * Discards the files unless they reach from the log's base to one of its checkpointed entries.
   */
  void discardDetachedFiles() {
    if (filesByLastIndex.isEmpty()) {
      return;
    }
    LogPosition last = getFile(getArchivedIndex()).last();
    if (getBaseIndex() > log.getBaseIndex()
        || last.index() > log.getCheckpointIndex()
        || !log.contains(last.index(), last.term())) {
      discardFilesThrough(Long.MAX_VALUE);
    }
  }

  private LogPosition findBatchBase(long afterIndex, LogPosition last) {
    long index = last.index() - 1;
    while (index > Math.max(afterIndex, log.getBaseIndex())
        && log.contains(index, last.term())
        && log.isCached(index) == log.isCached(last.index())
        && log.countBytes(index - 1, last.index()) <= EntryBatch.BYTES_TARGET) {
      index--;
    }
    return log.getPosition(index);
  }

  private void readBlock(long index, Consumer<Optional<EntryBatch>> onRead) {
    ArchiveFile file = getFile(index);
    store.readBlock(
        file,
        index,
        block -> {
          if (block.isEmpty() && file.equals(filesByLastIndex.get(file.last().index()))) {
            LOGGER.warn(
                "{} is corrupt or unreadable; it is discarded with the group's earlier files",
                file.formatName());
            discardFilesThrough(file.last().index());
          }
          onRead.accept(block);
        });
  }

  private ArchiveFile getFirstFile() {
    return getFile(0);
  }

  private ArchiveFile getFile(long index) {
    return Objects.requireNonNull(filesByLastIndex.ceilingEntry(index)).getValue();
  }
}
