package io.twoshape.raft.consensus;

import io.twoshape.raft.consensus.RaftMessage.Append;
import io.twoshape.raft.consensus.RaftMessage.AppendReply;
import io.twoshape.raft.log.Entry;
import io.twoshape.raft.log.GroupLog;
import io.twoshape.raft.log.LogPosition;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's replication to one follower. Entries are pipelined within a byte window. After a
 * rejection, empty appends probe for the last matching index. A heartbeat names the last sent
 * entry, so its rejection also detects lost messages.
 */
final class Progress {
  private static final int WINDOW_BYTES = 2 << 20;

  final FollowerHealth health;
  private final Replica replica;
  private final GroupLog log;
  private final ReadQueue reads;
  private final int followerId;
  private final SnapshotSender snapshots;
  private long nonce;
  private long sentIndex;
  private long windowStartIndex;
  private long matchIndex;
  private long confirmedRound;
  private @Nullable LogPosition barrier;
  private boolean probing;
  private boolean reading;
  private boolean closed;

  Progress(Replica replica, ReadQueue reads, int followerId) {
    this.replica = replica;
    this.reads = reads;
    this.followerId = followerId;
    log = replica.log;
    sentIndex = log.getLastIndex();
    windowStartIndex = sentIndex;
    health = new FollowerHealth(replica.node.timing, replica.applier.getCommitIndex());
    snapshots = new SnapshotSender(replica, followerId);
  }

  /** Returns the last index that the follower has synced and that counts toward a commit. */
  long getMatchIndex() {
    return matchIndex;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  /** Returns the index after which cached entries are still to be sent. */
  long getSentIndex() {
    return probing || !health.isAnswering() ? Long.MAX_VALUE : sentIndex;
  }

  /** Returns the index after which the follower can use the retained entries. */
  long getReplicatedIndex() {
    long index = Math.max(snapshots.getActiveIndex(), probing ? 0 : windowStartIndex);
    return health.isAnswering() && index >= log.getBaseIndex() ? index : Long.MAX_VALUE;
  }

  void onTick(boolean heartbeatDue) {
    health.onTick(replica.applier.getCommitIndex());
    snapshots.onTick();
    if (heartbeatDue) {
      sendHeartbeat();
    }
  }

  void sendReadRound() {
    replica.node.outbox.sendReadRound(followerId, createHeartbeat());
  }

  void sendEntries() {
    while (canSendEntries()) {
      long inFlightBytes = log.countBytes(windowStartIndex, sentIndex);
      if (!log.isCached(sentIndex + 1)) {
        // Many groups catch up at once, so a small window keeps them from delaying heartbeats.
        if (inFlightBytes <= Applier.BATCH_BYTES && !reading) {
          sendFromDisk();
        }
        return;
      }
      if (inFlightBytes >= WINDOW_BYTES) {
        return;
      }
      Entry[] batch = new Entry[log.countBatchEntries(sentIndex + 1, Applier.BATCH_BYTES)];
      Arrays.setAll(batch, i -> log.getCachedEntry(sentIndex + 1 + i));
      sendBatch(Arrays.asList(batch));
    }
  }

  void onReply(AppendReply reply) {
    if (reply.nonce() != nonce) {
      nonce = reply.nonce();
      matchIndex = 0;
      barrier = null;
    }
    health.onReply(reply, replica.node.stalls.getGraceTicks(followerId));
    if (reply.admitted()) {
      matchIndex = Math.max(matchIndex, reply.durableIndex());
      confirmedRound = Math.max(confirmedRound, reply.round());
    }
    if (reply.mismatch() != null) {
      onMismatch(reply.mismatch());
    } else if (probing && reply.verifiedIndex() >= sentIndex) {
      probing = false;
      sentIndex = reply.verifiedIndex();
      windowStartIndex = sentIndex;
    }
    windowStartIndex = Math.max(windowStartIndex, reply.durableIndex());
    if (reply.requiredSnapshotIndex() != 0) {
      snapshots.trySend(reply.requiredSnapshotIndex());
    }
    sendEntries();
  }

  /**
   * Admits a restarted follower once an entry appended after its start has committed without it.
   */
  void advanceRecovery(Supplier<LogPosition> appendBarrier) {
    if (barrier == null) {
      barrier = appendBarrier.get();
    } else if (barrier.index() <= replica.applier.getCommitIndex()) {
      replica.node.send(
          followerId, new RaftMessage.BarrierCommitted(replica.groupId, nonce, barrier));
    }
  }

  void close() {
    closed = true;
    snapshots.cancel();
  }

  private boolean canSendEntries() {
    return !closed
        && !probing
        && health.isAnswering()
        && sentIndex >= log.getBaseIndex()
        && sentIndex < log.getLastIndex();
  }

  private void onMismatch(RaftMessage.Mismatch mismatch) {
    boolean stale =
        probing ? mismatch.rejectedIndex() != sentIndex : mismatch.rejectedIndex() <= matchIndex;
    if (stale) {
      return;
    }
    probing = true;
    sentIndex = Math.min(log.findPossibleMatch(mismatch.hint()), mismatch.rejectedIndex() - 1);
    if (sentIndex < log.getBaseIndex()) {
      snapshots.trySend(log.getBaseIndex());
    } else {
      sendHeartbeat();
    }
  }

  private void sendFromDisk() {
    long previousIndex = sentIndex;
    reading = true;
    log.readEntries(
        previousIndex + 1,
        Applier.BATCH_BYTES,
        batch -> {
          reading = false;
          if (canSendEntries() && sentIndex == previousIndex) {
            sendBatch(batch);
          }
          sendEntries();
        });
  }

  private void sendBatch(List<Entry> batch) {
    replica.node.outbox.sendEntries(
        followerId, createAppend(batch), log.countBytes(sentIndex, sentIndex + batch.size()));
    sentIndex += batch.size();
  }

  private void sendHeartbeat() {
    replica.node.send(followerId, createHeartbeat());
  }

  private Append createHeartbeat() {
    if (sentIndex < log.getBaseIndex()) {
      sentIndex = log.getBaseIndex();
      probing = true;
    }
    return createAppend(List.of());
  }

  private Append createAppend(List<Entry> entries) {
    return new Append(
        replica.groupId,
        replica.getTerm(),
        log.getPosition(sentIndex),
        entries,
        replica.applier.getCommitIndex(),
        reads.getLastRound());
  }
}
