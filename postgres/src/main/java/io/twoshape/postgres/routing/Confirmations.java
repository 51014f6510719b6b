package io.twoshape.postgres.routing;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The last target of each pool for which a process has reached some state. It is thread-safe. */
final class Confirmations {
  private final Map<String, PoolTarget> targets = new HashMap<>();

  synchronized void addTargets(Map<String, PoolTarget> confirmed) {
    if (!targets.entrySet().containsAll(confirmed.entrySet())) {
      targets.putAll(confirmed);
      notifyAll();
    }
  }

  synchronized boolean hasTarget(String pool, @Nullable PoolTarget target) {
    return Objects.equals(target, targets.get(pool));
  }

  /** Returns whether {@code target} is confirmed within {@code timeout}. */
  synchronized boolean awaitTarget(String pool, PoolTarget target, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!hasTarget(pool, target) && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return hasTarget(pool, target);
  }
}
