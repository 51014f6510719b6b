package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouteTest {

  @ParameterizedTest
  @CsvSource({"0,200", "50,150", "1000,0"})
  void backoffCountsFromTheStartOfTheFailedAttempt(int attemptMillis, int expectedGapMillis) {
    SimWorld world = new SimWorld(1);
    Queue<Runnable> attemptEnds = new ArrayDeque<>();
    Route route = new Route(world.startNode(1, Site.A).getLoop(), attemptEnds::add, () -> {});
    long gapNanos = 0;

    for (int attempt = 0; attempt < 10; attempt++) {
      long endNanos = world.nanoTime();
      route.connect();
      world.runUntil(() -> !attemptEnds.isEmpty(), Duration.ofSeconds(1));
      gapNanos = world.nanoTime() - endNanos;
      world.runFor(Duration.ofMillis(attemptMillis));
      attemptEnds.remove().run();
    }

    assertThat(Duration.ofNanos(gapNanos))
        .isCloseTo(Duration.ofMillis(expectedGapMillis), Duration.ofMillis(2));
  }
}
