package io.twoshape.raft.consensus;

import io.twoshape.raft.CatchUpLimiter;
import io.twoshape.raft.consensus.RaftMessage.Append;
import io.twoshape.raft.consensus.RaftMessage.AppendReply;
import io.twoshape.raft.log.Configuration;
import io.twoshape.raft.log.Entry;
import io.twoshape.raft.log.EntryBatch;
import io.twoshape.raft.log.GroupLog;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.raft.log.RetainedLog;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's replication to one follower. Entries are pipelined within a byte window. After a
 * rejection, empty appends probe for the last matching index. A heartbeat names the last sent
 * entry, so its rejection also detects lost messages.
 */
final class FollowerProgress {
  private static final int WINDOW_BYTES = 2 << 20;

  final FollowerHealth health;
  private final Replica replica;
  private final GroupLog log;
  private final RetainedLog retained;
  private final ReadQueue reads;
  private final int followerId;
  private final SnapshotSender snapshots;
  private final CatchUpLimiter.Quota quota;
  private final BooleanSupplier paced;
  private long creditedIndex;
  private long nonce;
  private long sentIndex;
  private long windowStartIndex;
  private long lastBatchStartIndex;
  private long neededIndex;
  private long matchIndex;
  private long confirmedRound;
  private @Nullable LogPosition barrier;
  private boolean probing;
  private boolean fetching;
  private boolean snapshotNeeded;
  private boolean reading;
  private boolean closed;

  /** {@code paced} must be false while commits wait for this follower. */
  FollowerProgress(Replica replica, ReadQueue reads, int followerId, BooleanSupplier paced) {
    this.replica = replica;
    this.reads = reads;
    this.followerId = followerId;
    this.paced = paced;
    log = replica.log;
    retained = log.getRetained();
    // Until the follower answers, it may be the reader that the previous leader waited for.
    neededIndex = Math.max(retained.getReleasedIndex(), retained.getBaseIndex());
    sentIndex = log.getLastIndex();
    windowStartIndex = sentIndex;
    health = new FollowerHealth(replica.node.timing, replica.applier.getCommitIndex());
    snapshots = new SnapshotSender(replica, followerId);
    quota = replica.node.getCatchUpLimiter().createQuota();
    creditedIndex = sentIndex;
  }

  /** Returns the last index that the follower has synced and that counts toward a commit. */
  long getMatchIndex() {
    return matchIndex;
  }

  boolean needsSnapshot() {
    return snapshotNeeded && health.isAnswering();
  }

  boolean isFetching() {
    return fetching;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  /** Returns the index after which cached entries are still to be sent. */
  long getSentIndex() {
    return probing || !health.isAnswering() ? Long.MAX_VALUE : sentIndex;
  }

  /**
   * Returns the index after which the follower needs the retained entries, even if it is silent.
   */
  long getNeededIndex() {
    return neededIndex >= retained.getBaseIndex() ? neededIndex : Long.MAX_VALUE;
  }

  /** As {@link #getNeededIndex}, if the follower is receiving entries or a snapshot. */
  long getActiveIndex() {
    boolean active = snapshots.getActiveIndex() != 0 || (health.isAnswering() && !snapshotNeeded);
    return active ? getNeededIndex() : Long.MAX_VALUE;
  }

  /** Returns the round trip to a follower that may be at another site, and otherwise 0. */
  int getLinkTicks() {
    Configuration configuration = log.getLastConfiguration();
    return configuration.isSwapping() || !configuration.getVoters().contains(followerId)
        ? replica.node.roundTrips.getTicks(followerId)
        : 0;
  }

  void onTick(boolean heartbeatDue) {
    health.onTick(replica.applier.getCommitIndex(), getLinkTicks());
    snapshots.onTick();
    if (snapshots.getActiveIndex() != 0) {
      neededIndex = snapshots.getActiveIndex();
    }
    refillQuota();
    if (heartbeatDue) {
      sendHeartbeat();
    }
  }

  void sendReadRound() {
    replica.node.outbox.sendReadRound(followerId, createHeartbeat());
  }

  void sendEntries() {
    while (canSendEntries()) {
      if (!log.isCached(sentIndex + 1)) {
        // Many groups catch up at once, so a window of two batches keeps them from delaying
        // heartbeats.
        if (windowStartIndex >= lastBatchStartIndex
            && !reading
            && (!paced.getAsBoolean() || quota.tryAcquireBatch())) {
          sendFromDisk();
        }
        return;
      }
      if (log.countBytes(windowStartIndex, sentIndex) >= WINDOW_BYTES) {
        return;
      }
      sendBatch(log.getCachedEntries(sentIndex + 1, EntryBatch.BYTES_TARGET));
    }
  }

  void onReply(AppendReply reply) {
    if (reply.nonce() != nonce) {
      nonce = reply.nonce();
      matchIndex = 0;
      barrier = null;
    }
    health.onReply(reply, replica.node.stalls.getGraceTicks(followerId));
    fetching = reply.fetching();
    snapshotNeeded =
        reply.requiredSnapshotIndex() != 0
            || (reply.mismatch() != null
                && reply.mismatch().hint().index() < retained.getBaseIndex());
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
      lastBatchStartIndex = sentIndex;
    }
    windowStartIndex = Math.max(windowStartIndex, reply.durableIndex());
    if (!probing && reply.verifiedIndex() != 0) {
      neededIndex = reply.durableIndex();
    }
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
    } else if (barrier.index() <= replica.applier.getCommitIndex()
        && replica.recovery.allowsBarrier()) {
      replica.node.send(
          followerId, new RaftMessage.BarrierCommitted(replica.groupId, nonce, barrier));
    }
  }

  void close() {
    closed = true;
    snapshots.cancel();
  }

  private void refillQuota() {
    quota.addWrittenBytes(log.countBytes(creditedIndex, log.getLastIndex()));
    creditedIndex = log.getLastIndex();
    if (!log.isCached(sentIndex + 1)) {
      sendEntries();
    }
    quota.discardUnusedCredit();
  }

  private boolean canSendEntries() {
    return !closed
        && !probing
        && health.isAnswering()
        && sentIndex >= retained.getBaseIndex()
        && sentIndex < log.getLastIndex();
  }

  private void onMismatch(RaftMessage.Mismatch mismatch) {
    boolean stale =
        probing ? mismatch.rejectedIndex() != sentIndex : mismatch.rejectedIndex() <= matchIndex;
    if (stale) {
      return;
    }
    probing = true;
    sentIndex = Math.min(retained.findPossibleMatch(mismatch.hint()), mismatch.rejectedIndex() - 1);
    if (sentIndex < retained.getBaseIndex()) {
      snapshots.trySend(retained.getBaseIndex());
    } else {
      neededIndex = Math.min(getNeededIndex(), sentIndex);
      sendHeartbeat();
    }
  }

  private void sendFromDisk() {
    long previousIndex = sentIndex;
    reading = true;
    retained.readEntries(
        previousIndex + 1,
        EntryBatch.BYTES_TARGET,
        batch -> {
          reading = false;
          if (canSendEntries() && sentIndex == previousIndex) {
            quota.addSentBytes(paced.getAsBoolean() ? EntryBatch.countCommandBytes(batch) : 0);
            sendBatch(batch);
          }
          sendEntries();
        });
  }

  private void sendBatch(List<Entry> batch) {
    replica.node.outbox.sendEntries(
        followerId, createAppend(batch), EntryBatch.countCommandBytes(batch));
    lastBatchStartIndex = sentIndex;
    sentIndex += batch.size();
  }

  private void sendHeartbeat() {
    replica.node.send(followerId, createHeartbeat());
  }

  private Append createHeartbeat() {
    if (sentIndex < retained.getBaseIndex()) {
      sentIndex = retained.getBaseIndex();
      probing = true;
    }
    return createAppend(List.of());
  }

  private Append createAppend(List<Entry> entries) {
    return new Append(
        replica.groupId,
        replica.getTerm(),
        retained.getPosition(sentIndex),
        entries,
        replica.applier.getCommitIndex(),
        reads.getLastRound(),
        retained.getReleasedIndex(),
        log.getLastConfiguration().timelines().getLastId());
  }
}
