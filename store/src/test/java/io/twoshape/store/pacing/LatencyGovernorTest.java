package io.twoshape.store.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LatencyGovernorTest {
  private static final double BASELINE_NANOS = 8e6;

  private final LatencyGovernor governor = new LatencyGovernor(0.4, 3);

  @BeforeEach
  void learnBaseline() {
    addSamples(200, BASELINE_NANOS, false);
  }

  @Test
  void startsAtTheMinimumAndUsesEveryThreadWhileLatencyIsUnchanged() {
    assertThat(governor.getThreadShare()).isEqualTo(0.4);
    addSamples(60, BASELINE_NANOS, true);
    assertThat(governor.getThreadShare()).isEqualTo(3);
    assertThat(governor.isLimiting()).isFalse();
  }

  @Test
  void doesNotAdoptTheLatencyThatItsOwnWorkCauses() {
    addSamples(60, BASELINE_NANOS, true);
    for (int i = 0; i < 100; i++) {
      addSamples(5, 2 * BASELINE_NANOS, i % 2 == 0);
    }
    assertThat(governor.getThreadShare()).isEqualTo(0.4);
  }

  @Test
  void approachesSaturationWithoutDoublingTheLatency() {
    for (int i = 0; i < 200; i++) {
      // A queue that two threads of background work saturate.
      double latencyNanos = BASELINE_NANOS / (1 - governor.getThreadShare() / 2);
      assertThat(latencyNanos).isBetween(BASELINE_NANOS, 2 * BASELINE_NANOS);
      addSamples(1, latencyNanos, true);
    }
    assertThat(governor.getThreadShare()).isGreaterThan(0.8);
  }

  @Test
  void halvesItsMinimumOnlyWhileOverloaded() {
    addSamples(10, 20 * BASELINE_NANOS, true);
    assertThat(governor.getThreadShare()).isEqualTo(0.2);
    addSamples(1, 3 * BASELINE_NANOS, true);
    assertThat(governor.getThreadShare()).isEqualTo(0.4);
  }

  @Test
  void keepsMostOfItsShareAfterOneStall() {
    addSamples(60, BASELINE_NANOS, true);
    addSamples(1, 100 * BASELINE_NANOS, true);
    assertThat(governor.getThreadShare()).isStrictlyBetween(2.0, 3.0);
  }

  private void addSamples(int count, double latencyNanos, boolean working) {
    for (int i = 0; i < count; i++) {
      if (working) {
        governor.recordWork();
      }
      governor.addSample(latencyNanos);
    }
  }
}
