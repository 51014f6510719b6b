package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.MirrorReport;
import io.twoshape.core.driver.MirrorStatistics;
import io.twoshape.core.driver.MirrorStatistics.Latencies;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MirrorEvaluatorTest {
  private static final Latencies HEALTHY = new Latencies(100, 0, 0, null, 1000);
  private static final Latencies SLOWER = new Latencies(100, 0, 0, null, 50_000);
  private static final Latencies FAILING = new Latencies(100, 5, 10, null, 1000);
  private static final Latencies PARTIAL = new Latencies(50, 0, 0, null, 1000);
  private static final int CLIENT_COUNT = 4;

  private final SimWorld world = new SimWorld(1);
  private int targetNodeCount = 1;

  private int cacheFillMillis;

  @ParameterizedTest
  @CsvSource({"20000, 20000", "90000, 45000"})
  void fastTargetIsProvenOnceItsCacheIsFilledOrCannotBe(int fillMillis, int expectedMillis) {
    cacheFillMillis = fillMillis;

    assertThat(findProofMillis((_, _) -> HEALTHY)).hasValue(expectedMillis);
  }

  @Test
  void diskReadsThatAreNegligiblePerNodeDoNotDelayTheProof() {
    cacheFillMillis = 90_000;
    targetNodeCount = 2;
    assertThat(findProofMillis((_, _) -> HEALTHY)).hasValue(1000);
  }

  @Test
  void warmTargetIsProvenAfterOneSecond() {
    assertThat(findProofMillis((_, _) -> HEALTHY)).hasValue(1000);
  }

  @Test
  void slowerTargetFirstGetsTimeToWarmUp() {
    assertThat(findProofMillis((_, _) -> SLOWER)).hasValue(15_000);
  }

  @Test
  void faultThatMovesFromClientToClientOnlyDelaysTheProof() {
    assertThat(
            findProofMillis(
                (client, millis) -> millis / 2000 % CLIENT_COUNT == client ? FAILING : HEALTHY))
        .hasValue(15_000);
  }

  @Test
  void clientThatAlwaysFailsPreventsTheProof() {
    assertThat(findProofMillis((client, _) -> client == 0 ? FAILING : HEALTHY)).isEmpty();
  }

  @Test
  void targetThatHoldsTheWholeLoadOnlyBrieflyIsNeverProven() {
    assertThat(findProofMillis((_, millis) -> millis % 1200 < 800 ? HEALTHY : PARTIAL)).isEmpty();
  }

  /** Reports for a minute what {@code selectTarget} returns for each client and time. */
  private OptionalInt findProofMillis(BiFunction<Integer, Integer, Latencies> selectTarget) {
    MirrorEvaluator evaluator =
        new MirrorEvaluator(world.startNode(1, Site.A).getLoop(), targetNodeCount);
    for (int millis = 0; millis < 60_000; millis += 200) {
      int nowMillis = millis;
      if (evaluator.evaluateReports(
          IntStream.range(0, CLIENT_COUNT)
              .mapToObj(
                  client ->
                      new MirrorReport(
                          "app",
                          new MirrorStatistics(
                              client,
                              HEALTHY,
                              selectTarget.apply(client, nowMillis),
                              nowMillis < cacheFillMillis ? 60 : 0,
                              false)))
              .toList())) {
        return OptionalInt.of(millis);
      }
      world.runFor(Duration.ofMillis(200));
    }
    return OptionalInt.empty();
  }
}
