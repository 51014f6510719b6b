package io.twoshape.store.pacing;

import static io.twoshape.store.pacing.LatencyGovernor.THREAD_SHARE_MIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.driver.WorkPriority;
import io.twoshape.store.pacing.LatencyGovernor.Sample;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LatencyGovernorTest {
  private static final Sample BASELINE = scaleBaseline(1, 1);
  private static final Sample NO_REQUESTS = new Sample(0, 0, 1e6);
  private static final double SPEED_SHARE = 1.5;

  private LatencyGovernor governor = new LatencyGovernor(SPEED_SHARE, 3);
  private WorkPriority priority = WorkPriority.LATENCY;

  @BeforeEach
  void learnBaseline() {
    addSamples(200, BASELINE, false);
  }

  @Test
  void startsAtTheMinimumAndUsesEveryThreadWhileLatencyIsUnchanged() {
    assertThat(governor.getThreadShare()).isEqualTo(THREAD_SHARE_MIN);

    addSamples(10, BASELINE, true);
    assertThat(governor.getThreadShare()).isLessThan(0.45);

    addSamples(30, BASELINE, true);
    assertThat(governor.getThreadShare()).isEqualTo(3);
    assertThat(governor.isLimiting()).isFalse();
  }

  @Test
  void doesNotRaiseAnUnusedShare() {
    addSamples(1, BASELINE, true);
    addSamples(28, BASELINE, false);

    assertThat(governor.getThreadShare()).isLessThan(0.2);
  }

  @Test
  void approachesSaturationWithoutExceedingTheLimitOrRaisingIt() {
    for (int i = 0; i < 36_000; i++) {
      // A queue that two threads of background work saturate.
      double factor = 1 / (1 - governor.getThreadShare() / 2);
      assertThat(factor).isBetween(1.0, 2.2);
      addSamples(1, scaleBaseline(factor, factor), true);
    }
    assertThat(governor.getThreadShare()).isGreaterThan(1.0);
  }

  @ParameterizedTest
  @CsvSource({"20, 1, CPU", "20, 20, CPU", "1, 20, disk"})
  void slowReadsOrWritesStarveTheWork(double readFactor, double writeFactor, String resource) {
    addSamples(60, BASELINE, true);

    addSamples(10, scaleBaseline(readFactor, writeFactor), true);
    assertThat(governor.getThreadShare()).isEqualTo(THREAD_SHARE_MIN);
    assertThat(governor.findStarvationCause()).isEmpty();

    addSamples(50, scaleBaseline(readFactor, writeFactor), true);
    assertThat(governor.findStarvationCause().orElseThrow()).contains(resource);

    addSamples(20, BASELINE, true);
    assertThat(governor.findStarvationCause()).isEmpty();
  }

  @Test
  void speedPriorityKeepsItsShareAtAnyLatency() {
    priority = WorkPriority.SPEED;

    addSamples(100, scaleBaseline(20, 20), true);

    assertThat(governor.getThreadShare()).isEqualTo(SPEED_SHARE);
    assertThat(governor.findStarvationCause()).isEmpty();
  }

  @Test
  void followsALoadThatRisesAndFallsDuringTheWork() {
    addSamples(1200, scaleBaseline(4, 4), true);
    assertThat(governor.getThreadShare()).isEqualTo(3);

    addSamples(1200, BASELINE, true);
    addSamples(10, scaleBaseline(4, 4), true);
    assertThat(governor.getThreadShare()).isEqualTo(THREAD_SHARE_MIN);
  }

  @Test
  void nodeThatStartsDuringTheWorkMeasuresItsBaselineAtTheMinimum() {
    governor = new LatencyGovernor(SPEED_SHARE, 3);

    addSamples(19, BASELINE, true);
    assertThat(governor.getThreadShare()).isEqualTo(THREAD_SHARE_MIN);

    addSamples(40, BASELINE, true);
    assertThat(governor.getThreadShare()).isEqualTo(3);
  }

  @Test
  void nodeWithoutRequestsIsLimitedOnlyByItsLeaders() {
    addSamples(30, NO_REQUESTS, false);
    assertThat(governor.getThreadShare()).isEqualTo(3);

    governor.addLeaderShare(0.25);
    governor.addLeaderShare(0.75);
    addSamples(1, NO_REQUESTS, true);
    assertThat(governor.getThreadShare()).isEqualTo(0.5);
    assertThat(governor.getLeaderShare()).isEqualTo(3);

    addSamples(10, NO_REQUESTS, true);
    assertThat(governor.getThreadShare()).isEqualTo(3);
  }

  @Test
  void keepsMostOfItsShareAfterOneStall() {
    addSamples(60, BASELINE, true);

    addSamples(1, scaleBaseline(100, 100), true);

    assertThat(governor.getThreadShare()).isStrictlyBetween(2.0, 3.0);
  }

  private static Sample scaleBaseline(double readFactor, double writeFactor) {
    return new Sample(3e6 * readFactor, 8e6 * writeFactor, 0);
  }

  private void addSamples(int count, Sample sample, boolean working) {
    for (int i = 0; i < count; i++) {
      if (working) {
        governor.recordWork();
      }
      governor.addSample(sample, priority);
    }
  }
}
