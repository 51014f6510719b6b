package io.twoshape.server.launcher;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Keeps resident memory near the live heap under the serial collector. That collector grows the old
 * generation to the heap's limit before it collects any of it, and no JVM option changes that
 * (journal/node-memory.md).
 */
final class OldGenerationCollector {
  private static final String SERIAL_POOL_NAME = "Tenured Gen";
  private static final int PERIOD_SECONDS_MIN = 180;
  private static final int PERIOD_SECONDS_MAX = 240;

  /** A pause grows with the live heap, so a larger one needs more garbage to justify it. */
  private static final int GROWTH_DIVISOR = 4;

  private OldGenerationCollector() {}

  /** Does nothing under another collector, which reclaims old objects without a full pause. */
  static void startIfSerial() {
    ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals(SERIAL_POOL_NAME))
        .forEach(OldGenerationCollector::scheduleChecks);
  }

  static boolean isCollectionDue(long usedBytes, long liveBytes) {
    return usedBytes - liveBytes > liveBytes / GROWTH_DIVISOR;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process ends.
  private static void scheduleChecks(MemoryPoolMXBean pool) {
    // The nodes of a machine start together, and must not pause together.
    int periodSeconds = ThreadLocalRandom.current().nextInt(PERIOD_SECONDS_MIN, PERIOD_SECONDS_MAX);
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("old-generation").daemon().factory())
        .scheduleWithFixedDelay(
            () -> {
              if (isCollectionDue(pool.getUsage().getUsed(), pool.getCollectionUsage().getUsed())) {
                System.gc();
              }
            },
            periodSeconds,
            periodSeconds,
            TimeUnit.SECONDS);
  }
}
