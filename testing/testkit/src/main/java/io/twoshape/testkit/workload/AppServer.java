package io.twoshape.testkit.workload;

import static io.twoshape.testkit.data.ShipmentGenerator.NEW_SHAPE;
import static io.twoshape.testkit.data.ShipmentGenerator.OLD_SHAPE;
import static io.twoshape.testkit.data.ShipmentGenerator.TABLE;

import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.protocol.Result;
import io.twoshape.testkit.measure.RunClock;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One simulated app server. It is used on its loop only. */
final class AppServer {
  private final int index;
  private final ClusterClient client;
  private final RequestRecorder recorder;
  private @Nullable VersionedRow lastRead;
  private boolean lastReadInNewShape;
  private int outstandingCount;
  private @Nullable Runnable idleTask;

  AppServer(int index, ClusterClient client, RequestRecorder recorder) {
    this.index = index;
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
    RequestRecorder.Request request = startRequest(newShape, intendedMicros);
    Consumer<CallOutcome> onOutcome =
        outcome -> {
          recorder.recordRead(request, key, outcome);
          if (outcome.result() instanceof Result.Found found) {
            lastRead = new VersionedRow(key, found.version(), found.columns());
            lastReadInNewShape = newShape;
          }
          finishRequest();
        };
    client.getRouter().read(TABLE, request.shape(), key, CallOptions.DEFAULT, onOutcome);
  }

  void sendWrite(Mutation mutation, boolean newShape, long intendedMicros) {
    submitWrite(startRequest(newShape, intendedMicros), mutation, false);
  }

  /**
   * Freezes once the outstanding requests are answered, holding {@code mutation} in the old shape.
   */
  void freezeWithWrite(Mutation mutation) {
    runWhenIdle(
        () -> {
          RequestRecorder.Request request = startRequest(false, RunClock.readMicros());
          client.freezeBefore(() -> submitWrite(request, mutation, true));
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

  private void submitWrite(RequestRecorder.Request request, Mutation mutation, boolean frozen) {
    Consumer<CallOutcome> onOutcome =
        outcome -> {
          recorder.recordWrite(request, mutation, frozen, outcome);
          finishRequest();
        };
    client
        .getRouter()
        .write(TABLE, request.shape(), List.of(mutation), CallOptions.DEFAULT, onOutcome);
  }

  private RequestRecorder.Request startRequest(boolean newShape, long intendedMicros) {
    outstandingCount++;
    return recorder.startRequest(index, newShape ? NEW_SHAPE : OLD_SHAPE, intendedMicros);
  }

  private void finishRequest() {
    outstandingCount--;
    scheduleIdleTask();
  }

  private void runWhenIdle(Runnable task) {
    idleTask = task;
    scheduleIdleTask();
  }

  // The task runs outside the router's callback, because it freezes or closes the router.
  private void scheduleIdleTask() {
    if (idleTask != null && isIdle()) {
      client
          .getLoop()
          .execute(
              () -> {
                Optional.ofNullable(idleTask).ifPresent(Runnable::run);
                idleTask = null;
              });
    }
  }
}
