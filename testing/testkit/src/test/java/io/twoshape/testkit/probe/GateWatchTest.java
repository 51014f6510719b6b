package io.twoshape.testkit.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.testkit.measure.RunClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class GateWatchTest {
  @Test
  void stopsAtTheLastPollBeforeTheGatesFirstOpen() throws InterruptedException {
    List<Long> pollMicros = new CopyOnWriteArrayList<>();
    CountDownLatch polls = new CountDownLatch(4);
    GateWatch watch =
        new GateWatch(
            () -> {
              pollMicros.add(RunClock.readMicros());
              polls.countDown();
              return pollMicros.size() != 4;
            });
    polls.await();
    RunClock.sleepFor(Duration.ofMillis(100));
    watch.close();

    assertThat(pollMicros).hasSize(4);
    assertThat(watch.getLastClosedMicros()).isBetween(pollMicros.get(1) + 1, pollMicros.get(2));
  }
}
