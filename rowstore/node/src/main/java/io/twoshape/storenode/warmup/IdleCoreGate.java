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
    // The first value covers an unknown interval.
    var _ = cpuLoad.getAsDouble();
    do {
      Thread.sleep(sampleInterval);
    } while ((1 - cpuLoad.getAsDouble()) * coreCount < IDLE_CORE_COUNT_MIN);
  }
}
