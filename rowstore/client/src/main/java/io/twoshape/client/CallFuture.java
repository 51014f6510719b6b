package io.twoshape.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The future of an asynchronous call, or a stage that depends on it. If the application cancels or
 * completes it, as {@link #orTimeout} does, the call stops first. So the application's next write
 * is ordered after it.
 */
final class CallFuture<T> extends CompletableFuture<T> {
  private final RunningCall<?> call;

  CallFuture(RunningCall<?> call) {
    this.call = call;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new CallFuture<>(call);
  }

  /** A write that has applied, or still can, is not reported as cancelled: it keeps its outcome. */
  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    if (isDone()) {
      return isCancelled();
    }
    if (!call.hasEnded()) {
      call.stopAndWait("the call was cancelled");
    }
    if (call.mayHaveApplied()) {
      call.completeFuture();
      return isCancelled();
    }
    boolean cancelled = super.cancel(mayInterruptIfRunning);
    call.getFuture().cancel(mayInterruptIfRunning);
    return cancelled;
  }

  @Override
  public boolean complete(T value) {
    return completeEarly(() -> super.complete(value));
  }

  @Override
  public boolean completeExceptionally(Throwable error) {
    return completeEarly(() -> super.completeExceptionally(error));
  }

  private boolean completeEarly(BooleanSupplier completion) {
    if (isDone() || call.hasEnded()) {
      return completion.getAsBoolean();
    }
    call.stopAndWait("the application completed the call's future");
    boolean completed = completion.getAsBoolean();
    call.completeFuture();
    return completed;
  }
}
