package io.twoshape.raft.consensus;

import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.raft.FileTransfer;
import io.twoshape.raft.StateMachine;
import io.twoshape.raft.log.LogSummary;
import org.jspecify.annotations.Nullable;

/** Receives one replica's snapshots, one at a time. */
final class SnapshotReceiver {
  private final StateMachine stateMachine;
  private final Applier applier;
  private @Nullable InboundSnapshot current;

  SnapshotReceiver(StateMachine stateMachine, Applier applier) {
    this.stateMachine = stateMachine;
    this.applier = applier;
  }

  /**
   * Continues a partial snapshot if possible, or begins the offered one. Returns null to refuse.
   */
  FileTransfer.@Nullable Acceptance acceptSnapshot(SnapshotHeader header) {
    if (!applier.canInstall(header.summary())
        || (current != null && !current.canBeReplacedBy(header))) {
      return null;
    }
    discardSnapshot();
    LogSummary base = header.summary();
    byte[] metadata = base.encodeMetadata();
    byte[] cursor = null;
    StateMachine.PartialSnapshot partial =
        stateMachine.findPartialSnapshot(header.stateMachineHeader());
    if (partial != null) {
      LogSummary partialBase = LogSummary.decodeMetadata(partial.raftMetadata());
      if (applier.canInstall(partialBase) && header.canComplete(partialBase.position())) {
        base = partialBase;
        // The state machine resumes only for the same bytes, which may be of an earlier format.
        metadata = partial.raftMetadata();
        cursor = partial.cursor();
      }
    }
    ChunkSink sink = stateMachine.installSnapshot(metadata, header.stateMachineHeader());
    byte[] offeredMetadata = metadata;
    // The sink references its buffers and the snapshot's decoded header.
    InboundSnapshot inbound =
        new InboundSnapshot(
            header,
            () -> LogSummary.decodeMetadata(stateMachine.getReceivedMetadata(offeredMetadata)),
            sink,
            applier,
            () -> current = null);
    current = inbound;
    return new FileTransfer.Acceptance(
        inbound, SnapshotReply.CODEC.encode(new SnapshotReply(base.position(), cursor)));
  }

  void discardSnapshot() {
    if (current != null) {
      current.discard();
    }
  }
}
