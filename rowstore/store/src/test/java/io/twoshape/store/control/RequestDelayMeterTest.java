package io.twoshape.store.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.driver.LatencyCounts;
import org.junit.jupiter.api.Test;

class RequestDelayMeterTest {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final RequestDelayMeter meter = new RequestDelayMeter();
  private final long[] writeCounts = new long[LatencyCounts.BUCKET_COUNT];

  @Test
  void backlogIsReportedForOneSecond() {
    assertThat(sampleDelay(0, 3000)).isEqualTo(3000);
    assertThat(sampleDelay(750, 400)).isEqualTo(3000);
    assertThat(sampleDelay(1000, 0)).isEqualTo(400);
    assertThat(sampleDelay(1750, 0)).isZero();
  }

  @Test
  void onlyWritesSinceThePreviousSampleAddTheirLatency() {
    writeCounts[LatencyCounts.computeBucket(500_000)] = 100;

    assertThat(sampleDelay(0, 100)).isBetween(600L, 725L);
    assertThat(sampleDelay(1000, 100)).isEqualTo(100);
  }

  private long sampleDelay(long nowMillis, long backlogMillis) {
    return meter.sampleDelayMillis(
        nowMillis * NANOS_PER_MILLI,
        backlogMillis * NANOS_PER_MILLI,
        LatencyCounts.copyOf(writeCounts));
  }
}
