package io.twoshape.simulator.cluster;

import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.raft.StateMachine;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes every call on to {@code target}, and then reports it to {@code observers}. */
record ObservedStateMachine(
    StateMachine target, SimNode node, Group group, List<ReplicaObserver> observers)
    implements StateMachine {
  @Override
  public byte @Nullable [] loadRaftMetadata() {
    return target.loadRaftMetadata();
  }

  @Override
  public boolean acceptsCommands() {
    return target.acceptsCommands();
  }

  @Override
  public boolean tryPrepareCommand(byte[] command) {
    return target.tryPrepareCommand(command);
  }

  @Override
  public void apply(long index, byte[] command) {
    target.apply(index, command);
    observers.forEach(observer -> observer.onApplied(node, group, index, command));
  }

  @Override
  public void onLeadershipGained(long term) {
    target.onLeadershipGained(term);
    observers.forEach(observer -> observer.onLeadershipGained(node, group, term));
  }

  @Override
  public void onLeaderHeard() {
    target.onLeaderHeard();
  }

  @Override
  public void onLeadershipLost() {
    target.onLeadershipLost();
  }

  @Override
  public void checkpoint(byte[] raftMetadata, Runnable onDurable) {
    target.checkpoint(raftMetadata, onDurable);
  }

  @Override
  public StateMachine.Snapshot createSnapshot() {
    return target.createSnapshot();
  }

  @Override
  public StateMachine.Snapshot createTrackingSnapshot(Supplier<byte[]> baseMover) {
    return target.createTrackingSnapshot(baseMover);
  }

  @Override
  public byte[] getReceivedMetadata(byte[] offeredMetadata) {
    return target.getReceivedMetadata(offeredMetadata);
  }

  @Override
  public @Nullable PartialSnapshot findPartialSnapshot(byte[] header) {
    return target.findPartialSnapshot(header);
  }

  @Override
  public ChunkSink installSnapshot(byte[] raftMetadata, byte[] header) {
    ChunkSink sink = target.installSnapshot(raftMetadata, header);
    return new ChunkSink() {
      @Override
      public void write(byte[] chunk, Runnable onWritten) {
        sink.write(chunk, onWritten);
      }

      @Override
      public void finish(Runnable onDurable) {
        sink.finish(
            () -> {
              observers.forEach(observer -> observer.onRestored(node, group, true));
              onDurable.run();
            });
      }

      @Override
      public void abort() {
        sink.abort();
      }
    };
  }
}
