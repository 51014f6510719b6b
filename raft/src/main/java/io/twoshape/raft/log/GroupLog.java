package io.twoshape.raft.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One group's entries. Changes are visible at once and become durable later. Recent entries are
 * cached, and older ones are read back from the write-ahead log.
 */
public final class GroupLog {
  private final int groupId;
  private final WriteAheadLog writeAheadLog;
  private final StoredGroup stored;
  private final HardStateStore hardState;
  private final EntryIndex entries;
  private final RetainedLog retained;
  private final EntryCache cache = new EntryCache();
  private Runnable durableListener = () -> {};
  private long durableIndex;
  private long checkpointIndex;
  private long awaitedBatchNumber = -1;
  private long truncationCount;
  private boolean relocating;

  GroupLog(int groupId, WriteAheadLog writeAheadLog, ArchiveStore archives, StoredGroup stored) {
    this.groupId = groupId;
    this.writeAheadLog = writeAheadLog;
    this.stored = stored;
    hardState = new HardStateStore(groupId, writeAheadLog, stored.state);
    entries = stored.entries;
    durableIndex = entries.getLastIndex();
    checkpointIndex = entries.getBaseIndex();
    cache.restartAfter(durableIndex);
    retained = new RetainedLog(groupId, this, archives);
  }

  /** Marks the group as present. {@code durableListener} runs whenever more entries are durable. */
  public void open(Runnable durableListener) {
    this.durableListener = durableListener;
    hardState.storeDeleted(false);
  }

  /** Drops all entries and marks the group as absent. */
  public void delete() {
    resetEntries(LogPosition.EMPTY);
    retained.setReleasedIndex(0);
    hardState.storeDeleted(true);
  }

  public HardStateStore getHardState() {
    return hardState;
  }

  public RetainedLog getRetained() {
    return retained;
  }

  /** Returns the index before the first entry that segments hold. Its term is still known. */
  public long getBaseIndex() {
    return entries.getBaseIndex();
  }

  public long getLastIndex() {
    return entries.getLastIndex();
  }

  public long getDurableIndex() {
    return durableIndex;
  }

  public long getCheckpointIndex() {
    return checkpointIndex;
  }

  public LogPosition getPosition(long index) {
    return new LogPosition(entries.getTerm(index), index);
  }

  public LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  public boolean contains(long index, long term) {
    return entries.contains(index, term);
  }

  /**
   * Returns the highest index at which this log can match one that holds {@code other}. The result
   * is below the base if no retained entry can.
   */
  public long findPossibleMatch(LogPosition other) {
    long index = Math.min(other.index(), getLastIndex());
    while (index >= getBaseIndex() && entries.getTerm(index) > other.term()) {
      index--;
    }
    return index;
  }

  /** Returns the retained bytes after {@code afterIndex}, up to {@code throughIndex}. */
  public long countBytes(long afterIndex, long throughIndex) {
    long startIndex = Math.max(afterIndex, getBaseIndex());
    return throughIndex <= startIndex ? 0 : entries.countBytes(startIndex, throughIndex);
  }

  /** Returns the configuration in effect at {@code index}, which is at or after the checkpoint. */
  public Configuration getConfiguration(long index) {
    Map.Entry<Long, Configuration> latest = stored.configurations.floorEntry(index);
    return latest == null ? Configuration.EMPTY : latest.getValue();
  }

  public Configuration getLastConfiguration() {
    return getConfiguration(getLastIndex());
  }

  public boolean hasConfigurationAfter(long index) {
    return stored.configurations.higherKey(index) != null;
  }

  public LogSummary getSummary(long index) {
    return new LogSummary(getPosition(index), getConfiguration(index));
  }

  /** Stores {@code entry} at {@code index}, replacing any entries from that index on. */
  public void storeEntry(long index, Entry entry) {
    if (index <= getLastIndex()) {
      cache.truncateAfter(index - 1);
      durableIndex = Math.min(durableIndex, index - 1);
      truncationCount++;
    }
    writeEntry(index, entry);
  }

  /** Records the state machine's durable state, and drops a log that does not continue it. */
  public void setCheckpoint(LogSummary checkpoint) {
    LogPosition position = checkpoint.position();
    LogTimelines timelines = checkpoint.configuration().timelines();
    if (!contains(position.index(), position.term())
        || (timelines.hasStartAfter(getBaseIndex())
            && !timelines.equals(getConfiguration(position.index()).timelines()))) {
      resetEntries(position);
    }
    checkpointIndex = position.index();
    stored.configurations.headMap(checkpointIndex).clear();
    stored.configurations.put(checkpointIndex, checkpoint.configuration());
    retained.discardDetachedFiles();
  }

  /** Runs {@code callback} later, once every earlier change is durable. */
  public void runWhenDurable(Runnable callback) {
    writeAheadLog.runWhenDurable(callback);
  }

  /** Returns whether a crash now would cancel a requested erasure of the node's log. */
  public boolean hasUnsyncedErasure() {
    return writeAheadLog.hasUnsyncedExpiry();
  }

  public boolean isCached(long index) {
    return index >= cache.getFirstIndex();
  }

  public Entry getCachedEntry(long index) {
    return cache.getEntry(index);
  }

  /** Returns a batch that starts with the cached entry {@code firstIndex}. */
  public List<Entry> getCachedEntries(long firstIndex, long bytesMax) {
    Entry[] batch = new Entry[countBatchEntries(firstIndex, bytesMax)];
    Arrays.setAll(batch, i -> cache.getEntry(firstIndex + i));
    return Arrays.asList(batch);
  }

  private long getCachedBytes() {
    return countBytes(cache.getFirstIndex() - 1, getLastIndex());
  }

  /** Evicts durable entries up to {@code throughIndex} while over {@code keptBytes} are cached. */
  public void evictEntries(long throughIndex, long keptBytes) {
    while (cache.getFirstIndex() <= throughIndex
        && getCachedBytes() > keptBytes
        && writeAheadLog.isDurable(entries.getLocation(cache.getFirstIndex()))) {
      cache.evictFirst();
    }
  }

  /** Returns how many entries from {@code firstIndex} fit in {@code bytesMax}, and at least one. */
  public int countBatchEntries(long firstIndex, long bytesMax) {
    long index = firstIndex;
    while (index < getLastIndex() && entries.countBytes(firstIndex - 1, index + 1) <= bytesMax) {
      index++;
    }
    return (int) (index - firstIndex + 1);
  }

  /**
   * Reads a batch of uncached entries from disk. The result is empty if the log was truncated in
   * the meantime.
   */
  public void readEntries(long firstIndex, long bytesMax, Consumer<List<Entry>> onRead) {
    long expectedTruncationCount = truncationCount;
    writeAheadLog
        .getSegmentStore()
        .readEntries(
            prepareRead(firstIndex, cache.getFirstIndex() - 1, bytesMax),
            batch ->
                onRead.accept(
                    truncationCount == expectedTruncationCount && firstIndex > getBaseIndex()
                        ? batch
                        : List.of()));
  }

  /**
   * Returns the segment of the entry after {@code index}, or the largest int if none is retained.
   */
  int findSequenceAfter(long index) {
    return index < getBaseIndex() || index >= getLastIndex()
        ? Integer.MAX_VALUE
        : Segment.getSequence(entries.getLocation(index + 1));
  }

  /**
   * Copies the entries after the checkpoint to the end of the write-ahead log. A concurrent erasure
   * request cancels the copy, which could write purged columns to an unexpired segment.
   */
  void relocateEntries() {
    if (relocating || hasUnsyncedErasure()) {
      return;
    }
    relocating = true;
    long expiryLocation = writeAheadLog.getExpiryLocation();
    long firstIndex = checkpointIndex + 1;
    readEntries(
        firstIndex,
        Long.MAX_VALUE,
        uncached -> {
          relocating = false;
          if (expiryLocation == writeAheadLog.getExpiryLocation()
              && firstIndex == checkpointIndex + 1
              && isCached(firstIndex + uncached.size())) {
            List<Entry> suffix = new ArrayList<>(uncached);
            while (firstIndex + suffix.size() <= getLastIndex()) {
              suffix.add(cache.getEntry(firstIndex + suffix.size()));
            }
            cache.restartAfter(checkpointIndex);
            writeRecord(new LogRecord.RelocationStarted(groupId, suffix.size()));
            for (int i = 0; i < suffix.size(); i++) {
              writeEntry(firstIndex + i, suffix.get(i));
            }
          }
        });
  }

  /** Forgets the entries in segments before {@code sequence}, which the checkpoint covers. */
  void dropSegmentsBefore(int sequence) {
    dropEntries(sequence, checkpointIndex);
  }

  /** As {@link #dropSegmentsBefore}, up to the checkpointed entry {@code throughIndex}. */
  void dropEntries(int sequence, long throughIndex) {
    long index = getBaseIndex();
    while (index < throughIndex && findSequenceAfter(index) < sequence) {
      index++;
    }
    if (index > getBaseIndex()) {
      evictEntries(index, 0);
      entries.dropThrough(index);
      retained.discardDetachedFiles();
    }
  }

  /**
   * Returns the last entry of an archive file that starts at {@code firstIndex}. Its entries are
   * checkpointed, durable and of one term.
   */
  long findArchiveEnd(long firstIndex, long bytesMax) {
    long index = firstIndex;
    while (index < checkpointIndex
        && entries.getTerm(index + 1) == entries.getTerm(firstIndex)
        && writeAheadLog.isDurable(entries.getLocation(index + 1))
        && entries.countBytes(firstIndex - 1, index + 1) <= bytesMax) {
      index++;
    }
    return index;
  }

  /**
   * Locates a batch of durable entries, from {@code firstIndex} up to at most {@code lastIndex}.
   */
  SegmentRead prepareRead(long firstIndex, long lastIndex, long bytesMax) {
    int count = Math.clamp(lastIndex - firstIndex + 1, 0, countBatchEntries(firstIndex, bytesMax));
    long[] locations = new long[count];
    int[] lengths = new int[count];
    for (int i = 0; i < count; i++) {
      locations[i] = entries.getLocation(firstIndex + i);
      lengths[i] = (int) entries.countBytes(firstIndex + i - 1, firstIndex + i);
    }
    return new SegmentRead(writeAheadLog.getSegmentStore().listSegments(), locations, lengths);
  }

  private void writeEntry(long index, Entry entry) {
    writeRecord(new LogRecord.EntryStored(groupId, index, entries.getTerm(index - 1), entry));
    cache.append(entry);
    if (awaitedBatchNumber != writeAheadLog.getBatchNumber()) {
      awaitedBatchNumber = writeAheadLog.getBatchNumber();
      writeAheadLog.runWhenDurable(this::advanceDurableIndex);
    }
  }

  private void resetEntries(LogPosition base) {
    writeRecord(new LogRecord.EntriesDropped(groupId));
    entries.reset(base);
    cache.restartAfter(base.index());
    durableIndex = base.index();
    checkpointIndex = base.index();
    truncationCount++;
    retained.onLogReset();
    writeAheadLog.notifyPromiseListener();
  }

  private void writeRecord(LogRecord.GroupRecord record) {
    long location = writeAheadLog.append(record);
    stored.applyRecord(record, location, (int) (writeAheadLog.getEndLocation() - location));
  }

  private void advanceDurableIndex() {
    durableIndex = findDurableIndex();
    durableListener.run();
  }

  /** Includes the entries of a sync whose callbacks have not run yet. */
  LogPosition findDurablePosition() {
    return getPosition(findDurableIndex());
  }

  private long findDurableIndex() {
    long index = Math.max(durableIndex, getBaseIndex());
    while (index < getLastIndex() && writeAheadLog.isDurable(entries.getLocation(index + 1))) {
      index++;
    }
    return index;
  }
}
