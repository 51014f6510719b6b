package io.twoshape.rpc.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import org.junit.jupiter.api.Test;

final class EarlyCollectorTest {
  private final MemoryPoolMXBean eden =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().contains("Eden"))
          .findFirst()
          .orElseThrow();
  private final byte[][] garbage = new byte[1][];

  @Test
  void nearlyFullEdenIsCollected() {
    while (measureUsedFraction() < 0.75) {
      garbage[0] = new byte[16 << 10];
    }

    assertThat(EarlyCollector.collectIfDue()).isPositive();

    assertThat(measureUsedFraction()).isLessThan(0.7);
  }

  private double measureUsedFraction() {
    MemoryUsage usage = eden.getUsage();
    return (double) usage.getUsed() / usage.getCommitted();
  }
}
