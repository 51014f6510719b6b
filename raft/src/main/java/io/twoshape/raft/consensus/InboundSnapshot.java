package io.twoshape.raft.consensus;

import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.raft.log.LogSummary;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A snapshot that is being received. After {@link #abort} it discards the remaining chunks. */
final class InboundSnapshot implements ChunkSink {
  private final long leaderTerm;
  private final long offeredIndex;
  private final Supplier<LogSummary> base;
  private final ChunkSink sink;
  private final Applier applier;
  private final Runnable onEnded;
  private @Nullable Runnable pendingWriteCallback;
  private State state = State.RECEIVING;

  private enum State {
    RECEIVING,
    INSTALLING,
    ENDED
  }

  InboundSnapshot(
      SnapshotHeader header,
      Supplier<LogSummary> base,
      ChunkSink sink,
      Applier applier,
      Runnable onEnded) {
    leaderTerm = header.term();
    offeredIndex = header.summary().position().index();
    this.base = base;
    this.sink = sink;
    this.applier = applier;
    this.onEnded = onEnded;
  }

  /**
   * A later leader's snapshot replaces this one, whose sender may be dead. So does a later snapshot
   * of the same leader, which sends one at a time and has therefore given this one up.
   */
  boolean canBeReplacedBy(SnapshotHeader other) {
    return state == State.RECEIVING
        && (other.term() > leaderTerm || other.summary().position().index() > offeredIndex);
  }

  @Override
  public void write(byte[] chunk, Runnable onWritten) {
    pendingWriteCallback = onWritten;
    if (state == State.RECEIVING) {
      sink.write(chunk, this::completeWrite);
    } else {
      completeWrite();
    }
  }

  @Override
  public void finish(Runnable onDurable) {
    if (state != State.RECEIVING) {
      onDurable.run();
      return;
    }
    state = State.INSTALLING;
    applier.installSnapshot(
        base.get(),
        sink,
        () -> {
          endSnapshot();
          onDurable.run();
        });
  }

  @Override
  public void abort() {
    pendingWriteCallback = null;
    discard();
  }

  /** Aborts the sink, and lets the transfer run to its end. */
  void discard() {
    if (state == State.RECEIVING) {
      endSnapshot();
      sink.abort();
      completeWrite();
    }
  }

  private void endSnapshot() {
    state = State.ENDED;
    onEnded.run();
  }

  private void completeWrite() {
    Runnable callback = pendingWriteCallback;
    pendingWriteCallback = null;
    if (callback != null) {
      callback.run();
    }
  }
}
