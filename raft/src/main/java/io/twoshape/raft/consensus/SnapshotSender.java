package io.twoshape.raft.consensus;

import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.raft.FileTransfer;
import io.twoshape.raft.StateMachine;
import io.twoshape.raft.log.RetainedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends snapshots to one follower, one at a time. The follower may answer with a partial one, also
 * from another leader, which this one then completes.
 */
final class SnapshotSender {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);

  /**
   * The header bytes per election timeout that refused offers may use. A follower at its limit of
   * inbound snapshots refuses for as long as they run, and a header can have megabytes.
   */
  private static final int REFUSED_HEADER_BYTES_MAX = 256 << 10;

  private final Replica replica;
  private final RetainedLog retained;
  private final int followerId;
  private FileTransfer.@Nullable Handle transfer;
  private long snapshotIndex;
  private boolean baseRejected;

  /** Lets replies from before the last transfer's end drain, and spaces out retries. */
  private int delayTicks;

  SnapshotSender(Replica replica, int followerId) {
    this.replica = replica;
    this.followerId = followerId;
    retained = replica.log.getRetained();
  }

  /** Returns the index of an accepted or just finished snapshot, or 0. */
  long getActiveIndex() {
    return transfer != null || delayTicks > 0 ? snapshotIndex : 0;
  }

  void onTick() {
    delayTicks = Math.max(0, delayTicks - 1);
    if (snapshotIndex != 0 && snapshotIndex < retained.getBaseIndex()) {
      cancel(); // The follower would need another snapshot after this one.
    }
  }

  /** Starts a snapshot that includes {@code requiredIndex}, if possible. The caller retries. */
  void trySend(long requiredIndex) {
    Applier applier = replica.applier;
    if (transfer != null
        || delayTicks > 0
        || !applier.hasUsableState()
        || applier.getAppliedIndex() < requiredIndex
        || !replica.node.tryAcquireSnapshotPermit()) {
      return;
    }
    snapshotIndex = 0;
    StateMachine.Snapshot snapshot = replica.stateMachine.createSnapshot();
    SnapshotHeader header =
        new SnapshotHeader(
            replica.groupId,
            replica.getTerm(),
            replica.log.getSummary(applier.getAppliedIndex()),
            baseRejected ? Long.MAX_VALUE : retained.getBaseIndex(),
            snapshot.header());
    int headerBytes = snapshot.header().length;
    transfer =
        replica.node.fileTransfer.send(
            followerId,
            SnapshotHeader.TRANSFER_KIND,
            SnapshotHeader.CODEC.encode(header),
            snapshot.chunks(),
            reply -> onAccepted(SnapshotReply.CODEC.decode(reply), snapshot.chunks()),
            _ -> onDone(headerBytes));
  }

  void cancel() {
    if (transfer != null) {
      transfer.cancel();
      endTransfer();
    }
  }

  private void onAccepted(SnapshotReply reply, ChunkSource chunks) {
    long baseIndex = reply.base().index();
    baseRejected =
        baseIndex < retained.getBaseIndex()
            || !retained.getPosition(baseIndex).equals(reply.base());
    if (baseRejected) {
      cancel();
      return;
    }
    snapshotIndex = baseIndex;
    if (reply.cursor() != null) {
      chunks.seek(reply.cursor());
    }
    LOG.info(
        "{} the snapshot of group {} at index {} to node {}",
        reply.cursor() == null ? "sending" : "resuming",
        replica.groupId,
        baseIndex,
        followerId);
  }

  private void onDone(int headerBytes) {
    endTransfer();
    if (snapshotIndex == 0) {
      delayTicks *= 1 + headerBytes / REFUSED_HEADER_BYTES_MAX;
    }
  }

  private void endTransfer() {
    transfer = null;
    delayTicks = replica.node.timing.electionTicks();
    replica.node.releaseSnapshotPermit();
  }
}
