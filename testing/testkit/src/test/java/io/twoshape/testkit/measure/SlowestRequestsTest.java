package io.twoshape.testkit.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SlowestRequestsTest {
  private record Write(long intendedMicros, long latencyMicros) {}

  @Property(tries = 200, seed = "1")
  void worstPauseCoversEveryOverlappingWriteAndNoDistantOne(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    List<Write> writes =
        Stream.generate(() -> new Write(random.nextLong(5_000_000), random.nextLong(300_000)))
            .limit(60)
            .toList();
    SlowestRequests pauses = new SlowestRequests();
    SlowestRequests otherLoop = new SlowestRequests();
    writes.forEach(
        write ->
            (random.nextBoolean() ? pauses : otherLoop)
                .recordLatency(write.intendedMicros(), write.latencyMicros()));
    pauses.addAll(otherLoop);
    Interval interval = new Interval(2, 2 + random.nextDouble());

    assertThat(pauses.findWorstMillis(interval))
        .isBetween(
            computeWorstMillis(writes, interval),
            computeWorstMillis(
                writes,
                new Interval(interval.startSeconds() - 0.011, interval.endSeconds() + 0.011)));
  }

  private static double computeWorstMillis(List<Write> writes, Interval interval) {
    return writes.stream()
        .filter(
            write ->
                interval.overlaps(
                    new Interval(
                        write.intendedMicros() / 1e6,
                        (write.intendedMicros() + write.latencyMicros()) / 1e6)))
        .mapToDouble(write -> write.latencyMicros() / 1e3)
        .max()
        .orElse(0);
  }
}
