package io.twoshape.raft;

import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.ChunkSource;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one group. Every call is on the event loop, and never from inside a call
 * to {@link RaftGroup}. {@code raftMetadata} is opaque here: it holds the applied index, its term
 * and the membership.
 */
public interface StateMachine {
  /** The state after the last applied command: a header of at most 8 MiB, and bulk data. */
  record Snapshot(byte[] header, ChunkSource chunks) {}

  /** A snapshot whose bulk data is stored up to {@code cursor}; see {@link ChunkSource#seek}. */
  record PartialSnapshot(byte[] raftMetadata, byte[] cursor) {}

  /**
   * Returns the metadata of the last durable checkpoint or installed snapshot, or null if there is
   * none. Replay starts after it.
   */
  byte @Nullable [] loadRaftMetadata();

  /** While this is false, committed commands wait in the log. It is polled at every tick. */
  default boolean acceptsCommands() {
    return true;
  }

  /** Returns whether the next command can be applied now. If not, it is offered at every tick. */
  default boolean tryPrepareCommand(byte[] command) {
    return true;
  }

  /** Applies a committed command. */
  void apply(long index, byte[] command);

  /**
   * This replica leads and has applied an entry of {@code term}. Until it steps down, every command
   * applied is its own proposal, in order.
   */
  void onLeadershipGained(long term);

  /**
   * Follows {@link #onLeadershipGained}, before anything of a later term is applied. Outstanding
   * proposals may still commit.
   */
  void onLeadershipLost();

  /** Another replica's message as leader has ended {@link RaftGroup#isElecting}. */
  default void onLeaderHeard() {}

  /**
   * Makes the current state durable with {@code raftMetadata}, so the log can be truncated. One
   * checkpoint or snapshot finish runs at a time.
   */
  void checkpoint(byte[] raftMetadata, Runnable onDurable);

  Snapshot createSnapshot();

  /**
   * As {@link #createSnapshot}, with chunks that {@link ChunkSource#isTrackingWrites track writes}
   * if possible. Near their end, they call {@code baseMover}, which moves the snapshot to the last
   * applied command and returns its {@code raftMetadata}.
   */
  default Snapshot createTrackingSnapshot(Supplier<byte[]> baseMover) {
    return createSnapshot();
  }

  /**
   * Returns the metadata of the snapshot whose last chunk has been written. It differs from {@code
   * offeredMetadata} if the sender has moved the snapshot.
   */
  default byte[] getReceivedMetadata(byte[] offeredMetadata) {
    return offeredMetadata;
  }

  /**
   * Returns the interrupted snapshot that the chunks of a later one, with {@code header}, can
   * complete; or null. Applying the entries after the interrupted one must then repair its state.
   */
  default @Nullable PartialSnapshot findPartialSnapshot(byte[] header) {
    return null;
  }

  /**
   * Returns a sink whose finish durably replaces the state. Nothing is applied while that finish
   * runs. With the {@code raftMetadata} of the partial snapshot, it completes that one.
   */
  ChunkSink installSnapshot(byte[] raftMetadata, byte[] header);
}
