package io.twoshape.store.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RoundTripEstimatorTest {
  private final RoundTripEstimator estimator = new RoundTripEstimator(0);
  private long nowNanos;

  @Test
  void ignoresAQueueAndFollowsALinkThatStaysSlower() {
    assertThat(estimator.getRoundTripMillis()).isZero();
    assertThat(sampleForSeconds(20, 30)).isEqualTo(30);
    assertThat(sampleForSeconds(25, 900)).isEqualTo(30);
    assertThat(sampleForSeconds(35, 900)).isEqualTo(900);
    assertThat(sampleForSeconds(1, 40)).isEqualTo(40);
  }

  private long sampleForSeconds(int seconds, long roundTripMillis) {
    for (int i = 0; i < seconds; i++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      estimator.addSample(nowNanos - TimeUnit.MILLISECONDS.toNanos(roundTripMillis), nowNanos);
    }
    return estimator.getRoundTripMillis();
  }
}
