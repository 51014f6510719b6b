package io.twoshape.testkit.probe;

import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.task.TaskGroup;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Finds when a command's gates first open, which starts its preflight. It errs toward an earlier
 * time, and gates that close again later do not move it.
 */
public final class GateWatch implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private final TaskGroup poller = new TaskGroup();
  private volatile long lastClosedMicros;
  private volatile boolean stopped;

  /** Starts watching, just before the command is sent. */
  public GateWatch(BooleanSupplier hasClosedGate) {
    boolean blocked = hasClosedGate.getAsBoolean();
    lastClosedMicros = RunClock.readMicros();
    if (blocked) {
      poller.startTask(() -> pollUntilOpen(hasClosedGate));
    }
  }

  /** Returns a {@link RunClock} time just before the gates first opened. */
  public long getLastClosedMicros() {
    return lastClosedMicros;
  }

  @Override
  public void close() {
    stopped = true;
    poller.close();
  }

  private void pollUntilOpen(BooleanSupplier hasClosedGate) {
    for (long sentMicros = RunClock.readMicros();
        !stopped && hasClosedGate.getAsBoolean();
        sentMicros = RunClock.readMicros()) {
      lastClosedMicros = sentMicros;
      RunClock.sleepFor(POLL_INTERVAL);
    }
  }
}
