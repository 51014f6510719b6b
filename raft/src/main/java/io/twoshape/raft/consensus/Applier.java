package io.twoshape.raft.consensus;

import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.raft.StateMachine;
import io.twoshape.raft.log.Entry;
import io.twoshape.raft.log.EntryBatch;
import io.twoshape.raft.log.GroupLog;
import io.twoshape.raft.log.LogSummary;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/** Feeds committed entries and snapshots to the state machine, and takes its checkpoints. */
final class Applier {
  /** The bytes of a group's log that stay cached for a reader that has fallen behind. */
  static final int LAGGING_CACHE_BYTES = 1 << 20;

  private final GroupLog log;
  private final StateMachine stateMachine;
  private final Runnable onApplied;
  private final Queue<Runnable> checkpointWaiters = new ArrayDeque<>();
  private long commitIndex;
  private long appliedIndex;
  private long requiredSnapshotIndex;
  private boolean reading;
  private boolean preparing;
  private boolean checkpointRequested;
  private boolean checkpointing;
  private boolean installing;
  private boolean closed;

  Applier(GroupLog log, StateMachine stateMachine, Runnable onApplied) {
    this.log = log;
    this.stateMachine = stateMachine;
    this.onApplied = onApplied;
    // Entry 1 holds the founding members, and is committed by definition.
    commitIndex = Math.max(log.getCheckpointIndex(), Math.min(1, log.getLastIndex()));
    appliedIndex = commitIndex;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  long getRequiredSnapshotIndex() {
    return requiredSnapshotIndex;
  }

  /** Returns whether the state machine's state is the result of the applied entries. */
  boolean hasUsableState() {
    return requiredSnapshotIndex == 0 && !installing && !closed;
  }

  /** Returns whether this replica, as leader, could serve without first applying a backlog. */
  boolean isReadyToServe() {
    return hasUsableState() && log.countBytes(appliedIndex, commitIndex) <= LAGGING_CACHE_BYTES;
  }

  void commitThrough(long index) {
    if (index > commitIndex) {
      commitIndex = index;
      applyCommitted();
    }
  }

  /** Continues once the state machine accepts commands again. */
  void resumeApplying() {
    preparing = false;
    if (canApplyNext() && !reading) {
      applyCommitted();
    }
  }

  void requireSnapshot() {
    requiredSnapshotIndex = appliedIndex + 1;
  }

  /**
   * Evicts the cached entries that neither this replica nor a follower at {@code sentIndex} needs.
   */
  void evictEntries(long sentIndex) {
    log.evictEntries(Math.min(sentIndex, appliedIndex), 0);
    boolean lagging = reading || preparing || !hasUsableState() || !stateMachine.acceptsCommands();
    log.evictEntries(lagging ? log.getLastIndex() : appliedIndex, LAGGING_CACHE_BYTES);
  }

  boolean isCheckpointing() {
    return checkpointing;
  }

  void requestCheckpoint() {
    checkpointRequested = true;
  }

  void startRequestedCheckpoint() {
    if (checkpointRequested) {
      startCheckpoint();
    }
  }

  boolean startCheckpoint() {
    boolean useful = checkpointRequested || appliedIndex > log.getCheckpointIndex();
    // After a crash, the command that requested an erasure must be applied again.
    if (checkpointing || closed || !useful || log.hasUnsyncedErasure()) {
      return false;
    }
    checkpointRequested = false;
    LogSummary checkpoint = log.getSummary(appliedIndex);
    checkpointing = true;
    stateMachine.checkpoint(checkpoint.encodeMetadata(), () -> finishCheckpoint(checkpoint));
    return true;
  }

  void runAfterCheckpoint(Runnable task) {
    if (checkpointing) {
      checkpointWaiters.add(task);
    } else {
      task.run();
    }
  }

  boolean canInstall(LogSummary snapshot) {
    return !closed && !installing && snapshot.position().index() > appliedIndex;
  }

  /** Replaces the state with a received snapshot, unless the log has overtaken it. */
  void installSnapshot(LogSummary snapshot, ChunkSink sink, Runnable onDone) {
    if (log.hasUnsyncedErasure()) {
      log.runWhenDurable(() -> installSnapshot(snapshot, sink, onDone));
      return;
    }
    runAfterCheckpoint(
        () -> {
          if (!canInstall(snapshot)) {
            sink.abort();
            onDone.run();
            return;
          }
          checkpointing = true;
          installing = true;
          sink.finish(
              () -> {
                installing = false;
                requiredSnapshotIndex = 0;
                appliedIndex = snapshot.position().index();
                commitIndex = Math.max(commitIndex, appliedIndex);
                finishCheckpoint(snapshot);
                applyCommitted();
                onDone.run();
              });
        });
  }

  /** See {@link io.twoshape.raft.RaftGroup#searchUnappliedCommands}. */
  <T> void searchCommands(
      long lastIndex, Function<byte[], Optional<T>> parser, Consumer<Optional<T>> onResult) {
    for (long index = Math.min(lastIndex, log.getLastIndex());
        !closed && index > appliedIndex;
        index--) {
      if (!log.isCached(index)) {
        searchStoredCommands(index, parser, onResult);
        return;
      }
      Optional<T> value = parseCommand(log.getCachedEntry(index), parser);
      if (value.isPresent()) {
        onResult.accept(value);
        return;
      }
    }
    onResult.accept(Optional.empty());
  }

  private <T> void searchStoredCommands(
      long lastIndex, Function<byte[], Optional<T>> parser, Consumer<Optional<T>> onResult) {
    log.readEntries(
        lastIndex,
        0,
        entries ->
            entries.stream()
                .findFirst()
                .flatMap(entry -> parseCommand(entry, parser))
                .ifPresentOrElse(
                    value -> onResult.accept(Optional.of(value)),
                    () -> searchCommands(lastIndex - 1, parser, onResult)));
  }

  private static <T> Optional<T> parseCommand(Entry entry, Function<byte[], Optional<T>> parser) {
    return entry.command().length == 0 ? Optional.empty() : parser.apply(entry.command());
  }

  void close() {
    closed = true;
  }

  private void finishCheckpoint(LogSummary checkpoint) {
    log.setCheckpoint(checkpoint);
    checkpointing = false;
    while (!checkpointing && !checkpointWaiters.isEmpty()) {
      checkpointWaiters.remove().run();
    }
  }

  private boolean canApplyNext() {
    return appliedIndex < commitIndex
        && !preparing
        && hasUsableState()
        && stateMachine.acceptsCommands();
  }

  private void applyCommitted() {
    while (canApplyNext() && log.isCached(appliedIndex + 1)) {
      applyNext(log.getCachedEntry(appliedIndex + 1));
    }
    if (canApplyNext() && !reading) {
      applyFromDisk();
    }
    if (!closed) {
      onApplied.run();
    }
  }

  private void applyFromDisk() {
    long firstIndex = appliedIndex + 1;
    reading = true;
    log.readEntries(
        firstIndex,
        EntryBatch.BYTES_TARGET,
        entries -> {
          reading = false;
          while (canApplyNext() && appliedIndex + 1 - firstIndex < entries.size()) {
            applyNext(entries.get((int) (appliedIndex + 1 - firstIndex)));
          }
          applyCommitted();
        });
  }

  private void applyNext(Entry entry) {
    if (entry.command().length > 0) {
      preparing = !stateMachine.tryPrepareCommand(entry.command());
      if (preparing) {
        return;
      }
      stateMachine.apply(appliedIndex + 1, entry.command());
    } else if (entry.configuration() != null
        && entry.configuration().timelines().hasStartAfter(appliedIndex)) {
      // After a restart, only the checkpoint shows that the timeline is committed.
      requestCheckpoint();
    }
    if (requiredSnapshotIndex == 0) {
      appliedIndex++;
    }
  }
}
