package io.twoshape.store.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.driver.WorkPriority;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class CopyRateLimiterTest {
  private static final int CHUNK_BYTES = 500_000;

  private long nowNanos;

  @Test
  void spacesChunksEvenlyAndAccumulatesNoCreditWhileIdle() {
    CopyRateLimiter limiter = new CopyRateLimiter(() -> nowNanos, new LatencyGovernor(0.5, 3));
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(limiter.reserveChunk(CHUNK_BYTES, true)).isZero();
    Duration interval = limiter.reserveChunk(CHUNK_BYTES, true);
    assertThat(interval).isPositive();
    assertThat(limiter.reserveChunk(CHUNK_BYTES, true)).isEqualTo(interval.multipliedBy(2));
  }

  @Test
  void isNotTheBottleneckOnASlowLink() {
    CopyRateLimiter limiter = new CopyRateLimiter(() -> nowNanos, new LatencyGovernor(0.5, 3));
    limiter.reserveChunk(CHUNK_BYTES, true);
    assertThat(limiter.isBottleneck()).isTrue();
    nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(limiter.isBottleneck()).isFalse();
  }

  @Test
  void leavesMostOfTheShareToRunningSteps() {
    LatencyGovernor governor = new LatencyGovernor(0.5, 3);
    CopyRateLimiter limiter = new CopyRateLimiter(() -> nowNanos, governor);
    limiter.reserveChunk(CHUNK_BYTES, true);
    governor.setStepsRunning(true);
    Duration exclusiveInterval = limiter.reserveChunk(CHUNK_BYTES, true);
    Duration sharedInterval = limiter.reserveChunk(CHUNK_BYTES, true).minus(exclusiveInterval);
    assertThat(sharedInterval).isGreaterThan(exclusiveInterval.multipliedBy(2));
  }

  @Test
  void copyToOtherMachinesKeepsItsMinimumRateBesideRunningSteps() {
    LatencyGovernor governor = new LatencyGovernor(0.5, 3);
    governor.setStepsRunning(true);
    CopyRateLimiter limiter = new CopyRateLimiter(() -> nowNanos, governor);
    limiter.reserveChunk(27_500_000, false);
    assertThat(limiter.reserveChunk(CHUNK_BYTES, false)).isEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void delaysNothingAtTheFullThreadShare() {
    LatencyGovernor governor = new LatencyGovernor(0.5, 3);
    governor.addSample(new LatencyGovernor.Sample(0, 0, 0), WorkPriority.LATENCY);
    CopyRateLimiter limiter = new CopyRateLimiter(() -> nowNanos, governor);
    assertThat(limiter.reserveChunk(CHUNK_BYTES, true)).isZero();
    assertThat(limiter.reserveChunk(CHUNK_BYTES, true)).isZero();
  }
}
