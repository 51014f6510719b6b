package io.twoshape.server;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Blocks on futures. */
public final class FutureResults {
  private FutureResults() {}

  /** Waits for {@code future}, and throws its failure unwrapped. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
