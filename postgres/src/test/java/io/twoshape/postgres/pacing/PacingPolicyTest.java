package io.twoshape.postgres.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PacingPolicyTest {
  private static final int WORKER_COUNT_MAX = 8;

  private final PacingPolicy policy = new PacingPolicy(WORKER_COUNT_MAX);

  private record Outcome(double meanLevel, double latencyRatio) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void workUsesTheSpareCapacityAndKeepsTheP99WithinTwiceTheBaseline(long seed) {
    Outcome outcome = simulateServer(seed, level -> 1 + Math.max(0, level - 3));
    assertThat(outcome.latencyRatio()).isLessThan(2);
    assertThat(outcome.meanLevel()).isGreaterThan(2.5);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void workThatDelaysNoStatementRunsAtFullSpeed(long seed) {
    assertThat(simulateServer(seed, _ -> 1).meanLevel()).isGreaterThan(0.9 * WORKER_COUNT_MAX);
  }

  @Test
  void workContinuesOnAServerThatIsAlwaysSlow() {
    var _ = simulateServer(1, _ -> 10);
    assertThat(policy.getLevel()).isEqualTo(PacingPolicy.LEVEL_MIN);
  }

  @Test
  void risingLagSlowsTheWorkAndAConstantOneDoesNot() {
    for (int window = 0; window < 5; window++) {
      policy.adjustLevel(3_600_000, 0);
    }
    assertThat(policy.getLevel()).isEqualTo(WORKER_COUNT_MAX);
    for (int window = 1; window <= 10; window++) {
      policy.adjustLevel(3_600_000 + 500 * window, 0);
    }
    assertThat(policy.getLevel()).isLessThan(1);
  }

  @Test
  void backlogInALaterBaselineDoesNotSpeedUpTheWork() {
    Random random = new Random(1);
    policy.addBaseline(drawLatencies(random, 1, 1000));
    policy.addBaseline(drawLatencies(random, 100, 1000));
    runWindows(random, 20);
    assertThat(policy.getLevel()).isEqualTo(PacingPolicy.LEVEL_MIN);
  }

  @Test
  void backlogInTheFirstBaselineCountsOnlyUntilTheNext() {
    Random random = new Random(1);
    policy.addBaseline(drawLatencies(random, 100, 1000));
    policy.addBaseline(drawLatencies(random, 1, 1000));
    runWindows(random, 20);
    assertThat(policy.getLevel()).isEqualTo(PacingPolicy.LEVEL_MIN);
  }

  @Test
  void trafficThatStaysSlowerBecomesTheReference() {
    Random random = new Random(1);
    policy.addBaseline(drawLatencies(random, 1, 1000));
    for (int index = 0; index < 10; index++) {
      policy.addBaseline(drawLatencies(random, 5, 1000));
    }
    runWindows(random, 5);
    assertThat(policy.getLevel()).isGreaterThan(WORKER_COUNT_MAX / 2.0);
  }

  @Test
  void stallsInAMinorityOfTheBaselinesDoNotSpeedUpTheWork() {
    Random random = new Random(1);
    for (int index = 0; index < 30; index++) {
      policy.addBaseline(drawLatencies(random, index % 7 > 3 ? 100 : 1, 1000));
    }
    runWindows(random, 3);
    assertThat(policy.getLevel()).isEqualTo(PacingPolicy.USUAL_LEVEL_MIN);
  }

  @Test
  void noiseOfAFewMillisecondsDoesNotSlowTheWork() {
    Random random = new Random(1);
    policy.addBaseline(drawLatencies(random, 0.4, 1000));
    runWindows(random, 0.7);
    assertThat(policy.getLevel()).isGreaterThan(WORKER_COUNT_MAX / 2.0);
  }

  @Test
  void queueInAPoolerSlowsTheWorkAlthoughStatementsAreFast() {
    Random random = new Random(1);
    policy.addBaseline(drawLatencies(random, 1, 1000));
    runWindows(random, 0.5);
    assertThat(policy.getLevel()).isEqualTo(WORKER_COUNT_MAX);
    for (int window = 0; window < 6; window++) {
      policy.addSamples(drawLatencies(random, 0.5, 200));
      policy.adjustLevel(0, 50);
    }
    assertThat(policy.getLevel()).isEqualTo(PacingPolicy.USUAL_LEVEL_MIN);
  }

  @Test
  void queueInAPoolerDoesNotKeepTheLevelOfAPastBacklog() {
    Random random = new Random(1);
    policy.addBaseline(drawLatencies(random, 1, 1000));
    runWindows(random, 20);
    assertThat(policy.getLevel()).isEqualTo(PacingPolicy.LEVEL_MIN);
    for (int window = 0; window < 10; window++) {
      policy.addSamples(drawLatencies(random, 0.5, 200));
      policy.adjustLevel(0, 15);
    }
    assertThat(policy.getLevel()).isEqualTo(PacingPolicy.USUAL_LEVEL_MIN);
  }

  private void runWindows(Random random, double meanMillis) {
    for (int window = 0; window < 20; window++) {
      policy.addSamples(drawLatencies(random, meanMillis, 200));
      policy.adjustLevel(0, 0);
    }
  }

  /** {@code slowdown} gives the factor by which a level of work lengthens each statement. */
  private Outcome simulateServer(long seed, DoubleUnaryOperator slowdown) {
    Random random = new Random(seed);
    List<Double> baseline = drawLatencies(random, 1, 1000);
    policy.addBaseline(baseline);
    List<Double> all = new ArrayList<>();
    int windowCount = 300;
    double levelSum = 0;
    for (int window = 0; window < windowCount; window++) {
      List<Double> samples = drawLatencies(random, slowdown.applyAsDouble(policy.getLevel()), 200);
      all.addAll(samples);
      levelSum += policy.getLevel();
      policy.addSamples(samples);
      policy.adjustLevel(0, 0);
    }
    Quantiles.ScaleAndIndex p99 = Quantiles.percentiles().index(99);
    return new Outcome(levelSum / windowCount, p99.compute(all) / p99.compute(baseline));
  }

  private static List<Double> drawLatencies(Random random, double meanMillis, int count) {
    return Stream.generate(() -> meanMillis * random.nextExponential()).limit(count).toList();
  }
}
