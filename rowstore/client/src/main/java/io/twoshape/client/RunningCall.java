package io.twoshape.client;

import io.twoshape.client.routing.CallHandle;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.protocol.Result;
import io.twoshape.rpc.loop.NettyEventLoop;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Connects one call on the event loop to its future, which application threads use. */
final class RunningCall<T> {
  private final NettyEventLoop loop;
  private final RequestRouter router;
  private final ClientCall<T> call;
  private final CallFuture<T> future = new CallFuture<>(this);

  // Used on the event loop only.
  private Executor completionExecutor;
  private @Nullable CallHandle handle;

  private volatile @Nullable CallOutcome outcome;

  RunningCall(
      NettyEventLoop loop, RequestRouter router, ClientCall<T> call, Executor completionExecutor) {
    this.loop = loop;
    this.router = router;
    this.call = call;
    this.completionExecutor = completionExecutor;
  }

  CompletableFuture<T> getFuture() {
    return future;
  }

  /** Passes the call to the router, on the event loop. */
  void start() {
    if (!hasEnded()) {
      handle = call.starter().apply(router, this::onOutcome);
    }
  }

  private void onOutcome(CallOutcome reported) {
    outcome = reported;
    completionExecutor.execute(this::completeFuture);
  }

  boolean hasEnded() {
    return outcome != null;
  }

  /**
   * Ends the call, and waits until the event loop has done so. The caller must then complete the
   * future.
   */
  void stopAndWait(String reason) {
    try {
      loop.runCleanup(() -> stop(reason));
    } catch (RejectedExecutionException e) {
      // The client was closed concurrently, which the next statement handles.
    }
    if (!hasEnded()) {
      // The event loop has stopped, so it cannot tell whether the request was sent.
      setRefusal(ErrorCode.OUTCOME_UNKNOWN, reason);
    }
  }

  private void stop(String reason) {
    completionExecutor = completion -> {};
    if (handle != null) {
      router.cancelCall(handle, reason);
    } else {
      setRefusal(
          call.resumedWrite() == null ? ErrorCode.CANCELLED : ErrorCode.OUTCOME_UNKNOWN, reason);
    }
  }

  private void setRefusal(ErrorCode code, String reason) {
    outcome =
        new CallOutcome(
            new Result.Refused(code, reason, 0), Epoch.INITIAL.summarize(), 0, call.resumedWrite());
  }

  void stopAndComplete(String reason) {
    stopAndWait(reason);
    completeFuture();
  }

  /** Returns whether the call, which has ended, has changed a row or still can. */
  boolean mayHaveApplied() {
    Result result = Objects.requireNonNull(outcome).result();
    return result instanceof Result.Written
        || (result instanceof Result.Refused refused
            && refused.code() == ErrorCode.OUTCOME_UNKNOWN);
  }

  /** Completes the future with the outcome of the call, which has ended. */
  void completeFuture() {
    try {
      future.complete(call.converter().apply(Objects.requireNonNull(outcome)));
    } catch (RuntimeException e) {
      future.completeExceptionally(e);
    }
  }
}
