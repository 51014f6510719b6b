package io.twoshape.store.storage;

import io.twoshape.core.runtime.EventLoop;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one blocking call at a time off the event loop, and runs a clean-up once no call is
 * outstanding.
 */
final class SerialWorker {
  private final EventLoop loop;
  private final EventLoop.Pool pool;
  private boolean busy;
  private @Nullable Runnable cleanUp;

  SerialWorker(EventLoop loop, EventLoop.Pool pool) {
    this.loop = loop;
    this.pool = pool;
  }

  boolean isBusy() {
    return busy;
  }

  /** Runs {@code work}. Its result is dropped if the worker has been closed by then. */
  <T> void run(Callable<T> work, Consumer<T> onResult) {
    busy = true;
    loop.offload(
        pool,
        work,
        result -> {
          busy = false;
          if (cleanUp == null) {
            onResult.accept(result);
          } else {
            cleanUp.run();
          }
        });
  }

  /**
   * Runs {@code blockingCleanUp} off the loop and then {@code onClosed} on it. A repeated call does
   * nothing.
   */
  void close(Runnable blockingCleanUp, Runnable onClosed) {
    if (cleanUp != null) {
      return;
    }
    cleanUp =
        () ->
            loop.offload(
                pool,
                () -> {
                  blockingCleanUp.run();
                  return onClosed;
                },
                Runnable::run);
    if (!busy) {
      cleanUp.run();
    }
  }
}
