package io.twoshape.raft.log;

import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.RaftSettings;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The logs of all of a node's groups, and the policy that truncates their shared files. */
public final class NodeLog {
  /** A follower that is catching up may hold the log at this multiple of its normal length. */
  private static final int CATCH_UP_RETENTION_FACTOR = 4;

  private static final int CONCURRENT_CHECKPOINTS_MAX = 2;

  private final RaftSettings settings;
  private final Map<Integer, GroupLog> logs = new TreeMap<>();
  private final WriteAheadLog writeAheadLog;

  /** The running replica of a group, as truncation sees it. */
  public interface Reader {
    /** Returns whether a checkpoint or the end of a snapshot installation is running. */
    boolean isCheckpointing();

    /** Starts a checkpoint, and returns false if it would cover no further entry. */
    boolean startCheckpoint();

    /** Returns the lowest index after which a live follower still needs the retained entries. */
    long getReplicatedIndex();
  }

  /** Replays the log on {@code disk}, blocking until it is read. */
  public NodeLog(RaftSettings settings, EventLoop loop, Disk disk) {
    this.settings = settings;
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
    groups.forEach(
        (groupId, stored) -> logs.put(groupId, new GroupLog(groupId, writeAheadLog, stored)));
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
        groupId, _ -> new GroupLog(groupId, writeAheadLog, new StoredGroup()));
  }

  public boolean isBacklogged() {
    return writeAheadLog.getUnsyncedBytes() > settings.backlogBytesMax();
  }

  /** Ends the retention of every existing segment. A restart continues the erasure. */
  public void eraseHistory() {
    writeAheadLog.expireSegments();
  }

  /** Starts the checkpoints that are due, and removes the segments that no group needs. */
  public void truncateLog(Map<Integer, ? extends Reader> readers) {
    int lastSequence = writeAheadLog.getDurableSequence();
    SegmentStore segments = writeAheadLog.getSegmentStore();
    startCheckpoints(readers, lastSequence);
    if (segments.getFirstSequence() < segments.getExpiryEnd()) {
      writeAheadLog.closeExpiredSegment();
    } else if (lastSequence - segments.getFirstSequence() <= settings.retainedSegmentCount()) {
      return;
    }
    int firstSequence = findFirstNeededSequence(readers, lastSequence);
    if (firstSequence > segments.getFirstSequence()) {
      logs.values().forEach(log -> log.dropSegmentsBefore(firstSequence));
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
    return settings.retainedSegmentCount()
        - Math.floorMod(groupId, settings.retainedSegmentCount() / 2 + 1);
  }

  /**
   * Keeps a group that cannot checkpoint, such as one with no quorum, from pinning the other
   * groups' segments. It is copied only if copying every such group would at least halve the log.
   */
  private void relocateIfSparse(GroupLog log, int pinnedSegmentCount) {
    long byteCount = log.countBytes(log.getCheckpointIndex(), log.getLastIndex());
    if (pinnedSegmentCount > settings.retainedSegmentCount()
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

  private int findFirstNeededSequence(Map<Integer, ? extends Reader> readers, int lastSequence) {
    int sequence = findRetentionStart(lastSequence, settings.retainedSegmentCount());
    for (Map.Entry<Integer, ? extends Reader> reader : readers.entrySet()) {
      sequence =
          Math.min(
              sequence,
              getGroupLog(reader.getKey())
                  .findSequenceAfter(reader.getValue().getReplicatedIndex()));
    }
    sequence =
        Math.max(
            sequence, lastSequence - CATCH_UP_RETENTION_FACTOR * settings.retainedSegmentCount());
    for (int groupId : logs.keySet()) {
      sequence = Math.min(sequence, findPinnedSequence(groupId));
    }
    return sequence;
  }
}
