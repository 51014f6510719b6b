package io.twoshape.storenode.warmup;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.DoubleSupplier;

/**
 * Delays a JIT warm-up until the machine has cores to spare (journal/fault-test-findings.md).
 *
 * @param cpuLoad the busy share of all cores since its previous call; negative if unknown
 */
record IdleCoreGate(DoubleSupplier cpuLoad, int coreCount, Duration sampleInterval) {
  private static final double IDLE_CORE_COUNT_MIN = 1.5;

  static IdleCoreGate createForMachine() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new IdleCoreGate(
        system::getCpuLoad, system.getAvailableProcessors(), Duration.ofSeconds(5));
  }

  /** Blocks until a sample has enough idle cores, or an unknown load. */
  void awaitIdleCores() throws InterruptedException {
    var _ = tryAwaitIdleCores(IDLE_CORE_COUNT_MIN, Long.MAX_VALUE);
  }

  /**
   * As {@link #awaitIdleCores}, for a node that leads no shard and so needs no spare capacity. It
   * returns false after two samples.
   */
  boolean tryAwaitOneIdleCore() throws InterruptedException {
    return tryAwaitIdleCores(1, 2);
  }

  private boolean tryAwaitIdleCores(double idleCountMin, long sampleCountMax)
      throws InterruptedException {
    // The first value covers an unknown interval.
    var _ = cpuLoad.getAsDouble();
    for (long sampleIndex = 0; sampleIndex < sampleCountMax; sampleIndex++) {
      Thread.sleep(sampleInterval);
      if ((1 - cpuLoad.getAsDouble()) * coreCount >= idleCountMin) {
        return true;
      }
    }
    return false;
  }
}
