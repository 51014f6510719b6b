package io.twoshape.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.driver.MirrorStatistics.Latencies;
import org.junit.jupiter.api.Test;

class MirrorRateLimiterTest {
  private MirrorRateLimiter limiter = new MirrorRateLimiter(null, 0);
  private long nowNanos;
  private int requestCount = 160;
  private long latencyMillis = 5;
  private int diskReadCount;
  private int shardCount = 1;

  @Test
  void coldTargetGetsEveryRequestAfterARamp() {
    assertThat(runIntervals(5)).isLessThan(requestCount / 2);
    assertThat(runIntervals(15)).isEqualTo(requestCount);
    assertThat(limiter.acceptsPartialRate()).isFalse();
  }

  @Test
  void throttledClientWarmsTheTargetBeforeItAcceptsAPartialRate() {
    runIntervals(5);
    latencyMillis = 20;

    assertThat(runIntervals(10)).isLessThanOrEqualTo(MirrorRateLimiter.COPY_COUNT_INITIAL);
    assertThat(limiter.acceptsPartialRate()).isFalse();
    runIntervals(25);
    assertThat(limiter.acceptsPartialRate()).isTrue();
  }

  @Test
  void oneColdReplyStartsTheRamp() {
    startMirroringToThePreviousSource();

    limiter.markShardCold(0);

    runIntervals(1);
    assertThat(limiter.acceptsPartialRate()).isFalse();
    assertThat(runIntervals(20)).isEqualTo(requestCount);
  }

  @Test
  void oneColdShardAmongManyIsMirroredWholeWithoutARamp() {
    shardCount = 40;
    startMirroringToThePreviousSource();

    limiter.markShardCold(7);

    assertThat(runIntervals(1)).isBetween(7, 9);
    assertThat(limiter.acceptsPartialRate()).isTrue();
  }

  @Test
  void replacedLeaderGetsOneCopyBeyondTheSample() {
    startMirroringToThePreviousSource();
    while (limiter.tryAcquireToken(nowNanos, 0, false)) {
      limiter.recordRequest(latencyMillis * 1_000_000);
    }

    assertThat(limiter.tryAcquireToken(nowNanos, 7, true)).isTrue();
    assertThat(limiter.tryAcquireToken(nowNanos, 7, true)).isFalse();
  }

  @Test
  void evictedPageCacheStartsTheRamp() {
    startMirroringToThePreviousSource();

    diskReadCount = MirrorRateLimiter.COPY_COUNT_INITIAL;

    assertThat(runIntervals(20)).isEqualTo(requestCount);
  }

  @Test
  void loadThatTheTargetHasNotServedStartsTheRamp() {
    startMirroringToThePreviousSource();

    requestCount *= 2;

    assertThat(runIntervals(30)).isEqualTo(requestCount);
  }

  private void startMirroringToThePreviousSource() {
    runIntervals(20);
    limiter = new MirrorRateLimiter(limiter, nowNanos);
    assertThat(runIntervals(5)).isLessThan(2 * MirrorRateLimiter.COPY_COUNT_INITIAL);
    assertThat(limiter.acceptsPartialRate()).isTrue();
  }

  /** Returns the number of copies in the last interval. */
  private int runIntervals(int intervalCount) {
    int copyCount = 0;
    for (int interval = 0; interval < intervalCount; interval++) {
      copyCount = 0;
      for (int request = 0; request < requestCount; request++) {
        nowNanos += MirrorRateLimiter.INTERVAL.toNanos() / requestCount;
        limiter.recordRequest(latencyMillis * 1_000_000);
        copyCount += limiter.tryAcquireToken(nowNanos, request % shardCount, false) ? 1 : 0;
      }
      limiter.endInterval(
          new Latencies(requestCount, 0, 0, null, 0),
          new Latencies(copyCount, 0, 0, null, 0),
          diskReadCount);
    }
    return copyCount;
  }
}
