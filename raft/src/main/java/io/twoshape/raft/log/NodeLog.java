package io.twoshape.raft.log;

import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.runtime.BootMemory;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.RaftSettings;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** The logs of all of a node's groups, and the policy that truncates their shared files. */
public final class NodeLog {
  private static final int CONCURRENT_CHECKPOINTS_MAX = 2;

  private final RaftSettings settings;
  private final Map<Integer, GroupLog> logs = new TreeMap<>();
  private final EventLoop loop;
  private final WriteAheadLog writeAheadLog;
  private final ArchiveStore archives;
  private final ArchiveBudget budget;
  private final Archiver archiver;
  private final WriteRateMeter writeRate;
  private final BootRecord bootRecord;
  private final int replayedSequence;

  /** The running replica of a group, as truncation sees it. */
  public interface Reader {
    /** Returns whether a checkpoint or the end of a snapshot installation is running. */
    boolean isCheckpointing();

    /** Starts a checkpoint, and returns false if it would cover no further entry. */
    boolean startCheckpoint();
  }

  /** Replays the log on {@code disk}, blocking until it is read. */
  public NodeLog(RaftSettings settings, EventLoop loop, Disk disk, BootMemory memory) {
    this.settings = settings;
    this.loop = loop;
    Map<Integer, StoredGroup> groups = new HashMap<>();
    LogReplay.Result replayed =
        LogReplay.replayLog(
            disk,
            (record, location, length) ->
                groups
                    .computeIfAbsent(record.groupId(), _ -> new StoredGroup())
                    .applyRecord(record, location, length));
    writeAheadLog =
        new WriteAheadLog(loop, disk, settings.segmentBytes(), replayed, this::listStateRecords);
    replayedSequence = writeAheadLog.getDurableSequence();
    writeRate = new WriteRateMeter(loop.nanoTime());
    archives = new ArchiveStore(loop, disk);
    groups.forEach(
        (groupId, stored) ->
            logs.put(groupId, new GroupLog(groupId, writeAheadLog, archives, stored)));
    for (ArchiveFile file : archives.loadFiles()) {
      GroupLog log = logs.get(file.groupId());
      if (log == null || log.getHardState().isDeleted()) {
        archives.discardFile(file);
      } else {
        log.getRetained().addFile(file);
      }
    }
    budget = new ArchiveBudget(loop, disk, archives, settings.archiveBytesMax());
    archiver = new Archiver(logs.values(), budget);
    bootRecord = new BootRecord(memory, writeAheadLog, logs);
    writeAheadLog.setPromiseListener(bootRecord::updateRecord);
  }

  public BootRecord getBootRecord() {
    return bootRecord;
  }

  public List<Integer> getStoredGroupIds() {
    return logs.keySet().stream()
        .filter(groupId -> !getGroupLog(groupId).getHardState().isDeleted())
        .toList();
  }

  public Optional<GroupLog> findGroupLog(int groupId) {
    return Optional.ofNullable(logs.get(groupId));
  }

  /** Returns the group's log, creating an empty one if needed. */
  public GroupLog getGroupLog(int groupId) {
    return logs.computeIfAbsent(
        groupId, _ -> new GroupLog(groupId, writeAheadLog, archives, new StoredGroup()));
  }

  public boolean isBacklogged() {
    return writeAheadLog.getUnsyncedBytes() > settings.backlogBytesMax();
  }

  public void runWhenDurable(Runnable callback) {
    writeAheadLog.runWhenDurable(callback);
  }

  /** Ends the retention of every existing segment. A restart continues the erasure. */
  public void eraseHistory() {
    writeAheadLog.expireSegments();
  }

  /** As {@link #eraseHistory}, until the next restart. */
  public void repeatErasure() {
    writeAheadLog.expireSegmentsUntilRestart();
  }

  public DiskStatus getDiskStatus() {
    long neededBytes = 0;
    boolean erasureWaiting = false;
    for (GroupLog log : logs.values()) {
      neededBytes += log.getRetained().countNeededBytes();
      erasureWaiting |= log.getRetained().findNeededSequence() < writeAheadLog.getLoggedExpiryEnd();
    }
    return new DiskStatus(
        budget.getSpace(),
        neededBytes,
        budget.getLimitBytes() + (long) settings.segmentCount() * settings.segmentBytes(),
        writeRate.getBytesPerSecond(),
        erasureWaiting);
  }

  /** Archives consecutive batches of one term, which end at the base of the group's log. */
  public void storeFetched(int groupId, List<EntryBatch> batches, Runnable onDone) {
    RetainedLog retained = getGroupLog(groupId).getRetained();
    if (budget.hasSpaceFor(
        batches.stream().map(EntryBatch::entries).mapToLong(EntryBatch::countCommandBytes).sum())) {
      retained.writeFile(
          batches.getFirst().base(),
          Math.min(retained.findNeededSequence(), writeAheadLog.getDurableSequence()),
          batches.stream().<Function<Disk, List<Entry>>>map(batch -> _ -> batch.entries()).toList(),
          ArchiveFile.BLOCKS_PER_SYNC_MIN,
          onDone);
    } else {
      retained.stopFetching();
      onDone.run();
    }
  }

  /**
   * Starts the checkpoints that are due, archives the old entries that readers need, and removes
   * the other old files.
   */
  public void truncateLog(Map<Integer, ? extends Reader> readers) {
    writeRate.addSample(loop.nanoTime(), writeAheadLog.getWrittenBytes());
    budget.measureSpaceIfDue();
    int lastSequence = writeAheadLog.getDurableSequence();
    startCheckpoints(readers, lastSequence);
    writeAheadLog.closeExpiredSegment();
    int endSequence = findRetentionStart(lastSequence, settings.segmentCount());
    for (int groupId : logs.keySet()) {
      endSequence = Math.min(endSequence, findPinnedSequence(groupId));
    }
    removeUnneededFiles(endSequence);
    // A start adds a segment, and every entry counts as needed until the leaders are heard from.
    archiver.archiveSegmentsBefore(
        lastSequence <= replayedSequence + 1
            ? 0
            : Math.min(endSequence, lastSequence - settings.segmentCount()));
    archives.deleteNextFile();
  }

  private void removeUnneededFiles(int endSequence) {
    int neededSequence = Math.min(endSequence, archiver.getReadSequence());
    for (GroupLog log : logs.values()) {
      RetainedLog retained = log.getRetained();
      retained.discardFilesThrough(retained.getNeededIndex());
      int sequence = Math.min(endSequence, retained.findUnarchivedSequence());
      log.dropSegmentsBefore(sequence);
      neededSequence = Math.min(neededSequence, sequence);
    }
    int firstSequence = neededSequence;
    SegmentStore segments = writeAheadLog.getSegmentStore();
    if (firstSequence > segments.getFirstSequence()) {
      // The records that superseded or relocated these segments' entries may be unsynced.
      writeAheadLog.runWhenDurable(() -> segments.removeBefore(firstSequence));
    }
  }

  private List<LogRecord> listStateRecords() {
    return logs.values().stream().map(log -> log.getHardState().createRecord()).toList();
  }

  private void startCheckpoints(Map<Integer, ? extends Reader> readers, int lastSequence) {
    List<Integer> dueGroupIds =
        logs.keySet().stream()
            .filter(
                groupId ->
                    findPinnedSequence(groupId)
                        < findRetentionStart(lastSequence, getCheckpointPeriod(groupId) - 1))
            .sorted(Comparator.comparingInt(this::findPinnedSequence))
            .toList();
    long runningCount = readers.values().stream().filter(Reader::isCheckpointing).count();
    for (int groupId : dueGroupIds) {
      Reader reader = readers.get(groupId);
      if (runningCount >= CONCURRENT_CHECKPOINTS_MAX
          || (reader != null && reader.isCheckpointing())) {
        continue;
      }
      if (reader != null && reader.startCheckpoint()) {
        runningCount++;
      } else {
        relocateIfSparse(getGroupLog(groupId), lastSequence - findPinnedSequence(groupId));
      }
    }
  }

  /** Returns a segment count that differs between groups, which staggers their checkpoints. */
  private int getCheckpointPeriod(int groupId) {
    return settings.segmentCount() - Math.floorMod(groupId, settings.segmentCount() / 2 + 1);
  }

  /**
   * Keeps a group that cannot checkpoint, such as one with no quorum, from pinning the other
   * groups' segments. It is copied only if copying every such group would at least halve the log.
   */
  private void relocateIfSparse(GroupLog log, int pinnedSegmentCount) {
    long byteCount = log.countBytes(log.getCheckpointIndex(), log.getLastIndex());
    if (pinnedSegmentCount > settings.segmentCount()
        && byteCount <= 2L * settings.backlogBytesMax()
        && 2 * byteCount * logs.size() <= (long) pinnedSegmentCount * settings.segmentBytes()) {
      log.relocateEntries();
    }
  }

  private int findRetentionStart(int lastSequence, int segmentCount) {
    return Math.max(
        lastSequence - segmentCount,
        Math.min(lastSequence, writeAheadLog.getSegmentStore().getExpiryEnd()));
  }

  private int findPinnedSequence(int groupId) {
    GroupLog log = getGroupLog(groupId);
    return log.findSequenceAfter(log.getCheckpointIndex());
  }
}
