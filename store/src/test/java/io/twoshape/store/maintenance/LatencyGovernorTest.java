package io.twoshape.store.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LatencyGovernorTest {
  private static final double BASELINE_NANOS = 2e6;

  private final LatencyGovernor governor = new LatencyGovernor(3);

  @BeforeEach
  void learnBaseline() {
    addSamples(200, BASELINE_NANOS, false);
  }

  @Test
  void usesEveryThreadWhileLatencyIsUnchanged() {
    addSamples(40, BASELINE_NANOS, true);
    assertThat(governor.getThreadShare()).isEqualTo(3);
  }

  @Test
  void doesNotAdoptTheLatencyThatItsOwnWorkCauses() {
    addSamples(40, BASELINE_NANOS, true);
    for (int i = 0; i < 100; i++) {
      addSamples(5, 4 * BASELINE_NANOS, i % 2 == 0);
    }
    assertThat(governor.getThreadShare()).isEqualTo(1.5);
  }

  @Test
  void slowsToHalfAThreadUnderOverloadAndThenRecovers() {
    addSamples(10, 50 * BASELINE_NANOS, true);
    assertThat(governor.getThreadShare()).isEqualTo(0.5);

    addSamples(20, 4 * BASELINE_NANOS, true);
    assertThat(governor.getThreadShare()).isEqualTo(1.5);
  }

  private void addSamples(int count, double latencyNanos, boolean working) {
    for (int i = 0; i < count; i++) {
      governor.addSample(latencyNanos, working);
    }
  }
}
