package io.twoshape.raft.log;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.core.codec.Since;
import io.twoshape.core.runtime.BootMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this node has promised, kept in {@link BootMemory} and updated before each acknowledgement
 * and vote. A disk that has all of it is current, so a restarted process need not hear from every
 * voter. The reasoning is in journal/boot-record.md.
 *
 * <p>A <em>lineage</em> is a series of processes, each of which continued the record of the one
 * before. The node may have run in another lineage meanwhile, for example on another machine. Only
 * its peers can tell, so each keeps the lineage that it last heard from.
 */
public final class BootRecord {
  /** A replica that has forgotten no promise: its term, synced or not, and last synced entry. */
  record GroupState(int groupId, long term, LogPosition durable) {}

  record Content(
      long lineageId,
      WriteAheadLog.SyncPoint syncPoint,
      List<GroupState> groups,
      Map<Integer, Long> lineageIdsByPeer,
      @Since(2) boolean restoreRuledOut) {}

  private static final Logger LOG = LoggerFactory.getLogger(BootRecord.class);
  private static final long UNKNOWN_LINEAGE_ID = 0;
  private static final int FORMAT_VERSION = 2;
  private static final Codec<Content> CODEC =
      Codec.addVersion(
          Codecs.derive(Content.class),
          1,
          FORMAT_VERSION,
          version -> new MalformedDataException("unsupported boot record version " + version));

  private final BootMemory memory;
  private final WriteAheadLog writeAheadLog;
  private final Map<Integer, GroupLog> logs;
  private final Map<Integer, Long> lineageIdsByPeer = new TreeMap<>();

  /** The earlier process's groups that are not open yet. */
  private final Map<Integer, GroupState> unopenedGroups = new TreeMap<>();

  /** The recovering groups that have all that the earlier process recorded. */
  private final Set<Integer> matchedGroupIds = new TreeSet<>();

  /** The open groups that have ended their recovery in this process. */
  private final Set<Integer> recoveredGroupIds = new TreeSet<>();

  /** The random id of the first segment that the lineage wrote. */
  private long lineageId = UNKNOWN_LINEAGE_ID;

  private boolean restoreRuledOut;

  /** Reads the earlier process's record, and replaces it before this one can send a message. */
  BootRecord(BootMemory memory, WriteAheadLog writeAheadLog, Map<Integer, GroupLog> logs) {
    this.memory = memory;
    this.writeAheadLog = writeAheadLog;
    this.logs = logs;
    decodeContent(memory.readValue())
        .filter(previous -> previous.lineageId() != UNKNOWN_LINEAGE_ID)
        .ifPresent(this::inheritLineage);
    updateRecord();
  }

  private static Optional<Content> decodeContent(byte[] value) {
    try {
      return value.length == 0 ? Optional.empty() : Optional.of(CODEC.decode(value));
    } catch (MalformedDataException e) {
      LOG.warn("the boot record is ignored: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private void inheritLineage(Content previous) {
    if (!previous.syncPoint().isReachedBy(writeAheadLog.getSyncPoint())) {
      LOG.warn("the log is not the one that the last process synced, so every replica recovers");
      return;
    }
    lineageId = previous.lineageId();
    restoreRuledOut = previous.restoreRuledOut();
    lineageIdsByPeer.putAll(previous.lineageIdsByPeer());
    previous.groups().forEach(group -> unopenedGroups.put(group.groupId(), group));
  }

  /**
   * Compares a group with its record. Call it once the log has the state machine's checkpoint,
   * since state files of another age make the log drop its entries. The log must already have the
   * term of {@link #getRecordedTerm}.
   */
  public void onGroupOpened(int groupId, GroupLog log) {
    GroupState recorded = unopenedGroups.remove(groupId);
    if (recorded != null
        && log.getHardState().getTerm() >= recorded.term()
        && !log.getLastPosition().isBehind(recorded.durable())) {
      matchedGroupIds.add(groupId);
    }
    updateRecord();
  }

  /** Returns the term of a group that is not open yet, or 0. A kill may have preceded its sync. */
  public long getRecordedTerm(int groupId) {
    GroupState recorded = unopenedGroups.get(groupId);
    return recorded == null ? 0 : recorded.term();
  }

  /** Returns whether the group's files had all that the earlier process promised. */
  public boolean isMatched(int groupId) {
    return matchedGroupIds.contains(groupId);
  }

  /** Call it once the replica is admitted and its durable log has reached the floor. */
  public void onGroupRecovered(int groupId) {
    matchedGroupIds.remove(groupId);
    recoveredGroupIds.add(groupId);
    updateRecord();
  }

  public void onGroupDeleted(int groupId) {
    unopenedGroups.remove(groupId);
    matchedGroupIds.remove(groupId);
    recoveredGroupIds.remove(groupId);
    updateRecord();
  }

  /** See {@link io.twoshape.raft.RaftHost#isRestoreRuledOut}. */
  public boolean isRestoreRuledOut() {
    return restoreRuledOut;
  }

  public void ruleOutRestore() {
    if (!restoreRuledOut) {
      restoreRuledOut = true;
      updateRecord();
    }
  }

  public long getLineageId() {
    return lineageId;
  }

  /** Returns whether no group relies on the earlier process's record any more. */
  public boolean isLineageConfirmed() {
    return unopenedGroups.isEmpty() && matchedGroupIds.isEmpty();
  }

  /** An unconfirmed lineage may be outdated itself, so it only ends the knowledge of another. */
  public void observePeerLineage(int peerId, long peerLineageId, boolean confirmed) {
    long knownId = getPeerLineageId(peerId);
    long nextId = confirmed || peerLineageId == knownId ? peerLineageId : UNKNOWN_LINEAGE_ID;
    if (nextId != knownId) {
      lineageIdsByPeer.put(peerId, nextId);
      updateRecord();
    }
  }

  /** Returns the lineage of all the peer's frames since a confirmed one, or an id of none. */
  public long getPeerLineageId(int peerId) {
    return lineageIdsByPeer.getOrDefault(peerId, UNKNOWN_LINEAGE_ID);
  }

  void updateRecord() {
    WriteAheadLog.SyncPoint syncPoint = writeAheadLog.getSyncPoint();
    if (lineageId == UNKNOWN_LINEAGE_ID && syncPoint.writtenSegmentId() != syncPoint.segmentId()) {
      lineageId = syncPoint.writtenSegmentId();
    }
    List<GroupState> groups = new ArrayList<>(unopenedGroups.values());
    logs.forEach(
        (groupId, log) -> {
          if (recoveredGroupIds.contains(groupId) || matchedGroupIds.contains(groupId)) {
            groups.add(
                new GroupState(groupId, log.getHardState().getTerm(), log.findDurablePosition()));
          }
        });
    memory.writeValue(
        CODEC.encode(new Content(lineageId, syncPoint, groups, lineageIdsByPeer, restoreRuledOut)));
  }
}
