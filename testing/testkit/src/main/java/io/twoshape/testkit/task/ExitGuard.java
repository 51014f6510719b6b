package io.twoshape.testkit.task;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Runs a cleanup task once: when it is closed, or before that if the JVM exits, as after Ctrl-C.
 */
public final class ExitGuard implements AutoCloseable {
  private static final Deque<ExitGuard> OPEN_GUARDS = new ConcurrentLinkedDeque<>();
  private static volatile boolean exiting;

  static {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  exiting = true;
                  OPEN_GUARDS.forEach(ExitGuard::close);
                },
                "exit-guard"));
  }

  private final Runnable cleanup;
  private boolean closed;

  /** Registers {@code cleanup}. At exit, the newest guard runs first. */
  public ExitGuard(Runnable cleanup) {
    this.cleanup = cleanup;
    OPEN_GUARDS.addFirst(this);
  }

  public static boolean isExiting() {
    return exiting;
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      cleanup.run();
      OPEN_GUARDS.remove(this);
    }
  }
}
