package io.twoshape.store.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DutyCycleTest {
  private final List<Long> sleepNanos = new ArrayList<>();
  private long nowNanos;
  private final DutyCycle dutyCycle =
      new DutyCycle(
          () -> nowNanos,
          nanos -> {
            sleepNanos.add(nanos);
            nowNanos += nanos;
          });
  private final Runnable onRow = dutyCycle.createRowCallback();

  @ParameterizedTest
  @CsvSource({"0.25, 1, 0.25", "1.5, 2, 0.75", "1.5, 1, 1"})
  void runningStepGetsItsPartOfTheShareInShortSlices(
      double threadShare, int stepCount, double expectedFraction) {
    dutyCycle.divideShare(threadShare, stepCount);
    processRows(1_000_000, 1000);
    assertThat(1e9 / (double) nowNanos).isCloseTo(expectedFraction, within(0.01));
    assertThat(sleepNanos).allMatch(nanos -> nanos < 15_000_000);
  }

  @Test
  void reachesTheMinimumShare() {
    dutyCycle.divideShare(LatencyGovernor.THREAD_SHARE_MIN, 1);

    processRows(1_000_000, 1000);

    assertThat(1e9 / (double) nowNanos).isCloseTo(LatencyGovernor.THREAD_SHARE_MIN, within(0.01));
  }

  @Test
  void stallDoesNotCauseAProportionalSleep() {
    dutyCycle.divideShare(0.25, 1);
    nowNanos += 5_000_000_000L;
    processRows(100, 1000);
    assertThat(sleepNanos).containsExactly(40_000_000L);
  }

  private void processRows(int rowCount, long nanosPerRow) {
    for (int i = 0; i < rowCount; i++) {
      nowNanos += nanosPerRow;
      onRow.run();
    }
  }
}
