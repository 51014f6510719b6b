package io.twoshape.testkit.workload;

import io.twoshape.checker.history.Outcome;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.testkit.measure.RunClock;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One simulated app server. It is used on its loop only. */
final class AppServer {
  private final int index;
  private final EventLoop loop;
  private final WorkloadClient client;
  private final RequestRecorder recorder;
  private @Nullable VersionedRow lastRead;
  private boolean lastReadInNewShape;
  private int outstandingCount;
  private @Nullable Runnable idleTask;

  AppServer(int index, EventLoop loop, WorkloadClient client, RequestRecorder recorder) {
    this.index = index;
    this.loop = loop;
    this.client = client;
    this.recorder = recorder;
  }

  int getIndex() {
    return index;
  }

  boolean isIdle() {
    return outstandingCount == 0;
  }

  /** Returns the row last read in the given shape, at most once. */
  @Nullable VersionedRow takeLastRead(boolean newShape) {
    VersionedRow row = lastReadInNewShape == newShape ? lastRead : null;
    lastRead = null;
    return row;
  }

  void sendRead(String key, boolean newShape, long intendedMicros) {
    PendingRead read = new PendingRead(key, newShape, intendedMicros);
    startRequest(read);
    client.readRow(read.shape, key, read);
  }

  /** With an {@code eventKey}, the write is a transaction that also stores that event. */
  void sendWrite(
      Mutation mutation, @Nullable String eventKey, boolean newShape, long intendedMicros) {
    PendingWrite write = new PendingWrite(mutation, eventKey, newShape, intendedMicros, false);
    startRequest(write);
    write.submitWrite();
  }

  /**
   * Freezes once the outstanding requests are answered, before sending {@code mutation} in the old
   * shape.
   */
  void freezeWithWrite(Mutation mutation) {
    runWhenIdle(
        () -> {
          outstandingCount++;
          // The history has the time at which it is sent, so the checker knows the phase.
          client.freezeBefore(
              () ->
                  new PendingWrite(mutation, null, false, RunClock.readMicros(), true)
                      .submitWrite());
        });
  }

  boolean isFreezePending() {
    return idleTask != null;
  }

  void wakeUp() {
    idleTask = null;
    client.resume();
  }

  void closeWhenIdle() {
    runWhenIdle(client::close);
  }

  private void startRequest(TimedRequest request) {
    outstandingCount++;
    recorder.recordSendDelay(request);
  }

  private void finishRequest() {
    outstandingCount--;
    scheduleIdleTask();
  }

  private void runWhenIdle(Runnable task) {
    idleTask = task;
    scheduleIdleTask();
  }

  // The task runs outside the client's callback, because it freezes or closes the client.
  private void scheduleIdleTask() {
    if (idleTask != null && isIdle()) {
      loop.execute(
          () -> {
            Optional.ofNullable(idleTask).ifPresent(Runnable::run);
            idleTask = null;
          });
    }
  }

  private final class PendingRead extends TimedRequest implements WorkloadClient.ReadListener {
    private final String key;
    private final boolean newShape;

    PendingRead(String key, boolean newShape, long intendedMicros) {
      super(index, newShape, intendedMicros);
      this.key = key;
      this.newShape = newShape;
    }

    @Override
    public void onRow(long version, Row columns, EpochSummary epoch) {
      recorder.recordRead(this, key, version, columns, epoch);
      lastRead = new VersionedRow(key, version, columns);
      lastReadInNewShape = newShape;
      finishRequest();
    }

    // Saving such a row back would race with its refinement.
    @Override
    public void onUnrefinedRow(long version, Row columns, EpochSummary epoch) {
      onRow(version, columns, epoch);
      lastRead = null;
    }

    @Override
    public void onRetry(WorkloadClient.FailedAttempt attempt) {
      recorder.countRetry(attempt);
    }

    @Override
    public void onRefusal(ErrorCode code, String message, EpochSummary epoch) {
      recorder.recordRefusedRead(this, key, code, message, epoch);
      finishRequest();
    }
  }

  private final class PendingWrite extends TimedRequest implements WorkloadClient.WriteListener {
    private final Mutation mutation;
    private final @Nullable String eventKey;
    private final boolean frozen;

    PendingWrite(
        Mutation mutation,
        @Nullable String eventKey,
        boolean newShape,
        long intendedMicros,
        boolean frozen) {
      super(index, newShape, intendedMicros);
      this.mutation = mutation;
      this.eventKey = eventKey;
      this.frozen = frozen;
    }

    void submitWrite() {
      if (eventKey == null) {
        client.writeRows(shape, List.of(mutation), this);
      } else {
        client.writeWithEvent(shape, mutation, eventKey, this);
      }
    }

    /** An attempt that may have applied is a write of its own in the history. */
    @Override
    public void onRetry(WorkloadClient.FailedAttempt attempt) {
      recorder.countRetry(attempt);
      if (attempt.mayHaveApplied()) {
        recorder.recordWrite(
            this, mutation, frozen, attempt.completedMicros(), new Outcome.Unanswered(), null);
        recordEvent(attempt.completedMicros(), new Outcome.Unanswered());
      }
    }

    private void recordEvent(long completedMicros, Outcome outcome) {
      if (eventKey != null && !(outcome instanceof Outcome.Refused)) {
        recorder.recordEvent(this, eventKey, mutation.key(), completedMicros, outcome);
      }
    }

    @Override
    public void onOutcome(
        Outcome outcome,
        String message,
        EpochSummary epoch,
        WorkloadClient.@Nullable UnansweredWrite unanswered) {
      long completedMicros = RunClock.readMicros();
      recorder.recordWrite(this, mutation, frozen, completedMicros, outcome, unanswered);
      recordEvent(completedMicros, outcome);
      // The write of a frozen app server counts toward no latency.
      if (!frozen) {
        recorder.measureWrite(this, mutation, completedMicros, outcome, message, epoch);
      }
      finishRequest();
    }
  }
}
