package io.twoshape.postgres.routing;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the pools of one PgBouncer process whose queue would add to a write pause. Only one thread
 * may use it. Each time is measured from one arbitrary start.
 */
final class BacklogDetector {
  /** A backlog counts for this long after its end, because its clients may have queues too. */
  static final Duration QUIET_PERIOD = Duration.ofSeconds(5);

  /** A busy pool often has a shorter queue. */
  private static final Duration WAIT_MIN = Duration.ofMillis(100);

  /** The queue of the previous cutover ends sooner, so it does not hold the rollback. */
  private static final Duration DURATION_MIN = Duration.ofSeconds(1);

  private final Map<String, Duration> queueStartsByPool = new HashMap<>();
  private final Map<String, Duration> backlogEndsByPool = new HashMap<>();

  static boolean isQueue(Duration longestWait) {
    return longestWait.compareTo(WAIT_MIN) >= 0;
  }

  /** {@code longestWait} is that of the clients that are queued at {@code time}. */
  void addSample(String pool, Duration time, Duration longestWait) {
    if (!isQueue(longestWait)) {
      queueStartsByPool.remove(pool);
    } else if (time.minus(queueStartsByPool.computeIfAbsent(pool, _ -> time))
            .compareTo(DURATION_MIN)
        >= 0) {
      backlogEndsByPool.put(pool, time);
    }
  }

  boolean hasRecentBacklog(String pool, Duration time) {
    Duration end = backlogEndsByPool.get(pool);
    return end != null && time.minus(end).compareTo(QUIET_PERIOD) < 0;
  }
}
