package io.twoshape.raft.consensus;

import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.raft.StateMachine;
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

  /** Returns the sink for an offered snapshot, or null to refuse it. */
  @Nullable ChunkSink acceptSnapshot(SnapshotHeader header) {
    if (!applier.canInstall(header.summary())
        || (current != null && !current.canBeReplacedBy(header))) {
      return null;
    }
    discardSnapshot();
    ChunkSink sink =
        stateMachine.installSnapshot(
            header.summary().encodeMetadata(), header.stateMachineHeader());
    // The sink references its buffers and the snapshot's decoded header.
    current = new InboundSnapshot(header, sink, applier, () -> current = null);
    return current;
  }

  void discardSnapshot() {
    if (current != null) {
      current.discard();
    }
  }
}
