package io.twoshape.rpc.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Optional;

/**
 * Starts a young collection that is nearly due. The JVM has no call for that, so this fills the
 * rest of the eden space. A concurrent collector has no eden, and needs none of this
 * (journal/switch-under-load.md).
 */
final class EarlyCollector {
  /** At full load, a third of the eden lasts several times as long as a cutover. */
  private static final int FREE_DIVISOR = 3;

  private static final int FILLER_BYTES = 64 << 10;

  private static final Optional<MemoryPoolMXBean> EDEN =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().endsWith("Eden Space"))
          .findFirst();

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the allocation.
  private static volatile byte[] filler = new byte[0];

  private EarlyCollector() {}

  /** Blocks until at least a third of the eden is free, and returns how long that took. */
  static Duration collectIfDue() {
    long startNanos = System.nanoTime();
    EDEN.ifPresent(EarlyCollector::fillIfNearlyFull);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private static void fillIfNearlyFull(MemoryPoolMXBean eden) {
    MemoryUsage usage = eden.getUsage();
    long usedBytesMax = usage.getCommitted() - usage.getCommitted() / FREE_DIVISOR;
    for (long filledBytes = 0;
        filledBytes < usage.getCommitted() && eden.getUsage().getUsed() > usedBytesMax;
        filledBytes += FILLER_BYTES) {
      filler = new byte[FILLER_BYTES];
    }
  }
}
