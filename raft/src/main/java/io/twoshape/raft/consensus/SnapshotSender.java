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
  private @Nullable ChunkSource source;
  private boolean baseRejected;
  private boolean outlastedLog;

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
    if (source != null
        && snapshotIndex != 0
        && snapshotIndex < retained.getBaseIndex()
        && !source.isTrackingWrites()) {
      LOG.warn(
          "the snapshot of group {} to node {} has outlasted the retained log; the next one includes later writes",
          replica.groupId,
          followerId);
      outlastedLog = true;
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
    StateMachine.Snapshot snapshot =
        outlastedLog
            ? replica.stateMachine.createTrackingSnapshot(this::moveBase)
            : replica.stateMachine.createSnapshot();
    source = snapshot.chunks();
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
            succeeded -> onDone(succeeded, headerBytes));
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

  private byte[] moveBase() {
    snapshotIndex = replica.applier.getAppliedIndex();
    return replica.log.getSummary(snapshotIndex).encodeMetadata();
  }

  private void onDone(boolean succeeded, int headerBytes) {
    outlastedLog &= !succeeded;
    endTransfer();
    if (snapshotIndex == 0) {
      delayTicks *= 1 + headerBytes / REFUSED_HEADER_BYTES_MAX;
    }
  }

  private void endTransfer() {
    transfer = null;
    source = null;
    delayTicks = replica.node.timing.electionTicks();
    replica.node.releaseSnapshotPermit();
  }
}
