package io.twoshape.store.storage;

import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs the simulation until an asynchronous operation has called back. */
final class Callbacks {
  private Callbacks() {}

  static void awaitCallback(SimWorld world, Consumer<Runnable> operation) {
    Callbacks.<Boolean>awaitResult(world, onDone -> operation.accept(() -> onDone.accept(true)));
  }

  static <T> T awaitResult(SimWorld world, Consumer<Consumer<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    operation.accept(result::complete);
    world.runUntil(result::isDone, Duration.ofSeconds(10));
    return result.join();
  }
}
