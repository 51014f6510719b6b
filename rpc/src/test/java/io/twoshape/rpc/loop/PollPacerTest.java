package io.twoshape.rpc.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PollPacerTest {
  private static final long WINDOW = PollPacer.WINDOW_NANOS;

  private final PollPacer pacer = new PollPacer(0);

  @Test
  void quietLoopPollsWithoutDelay() {
    finishWindow(PollPacer.WINDOW_EVENT_COUNT_MIN - 1, WINDOW);
    assertThat(pacer.computeDelayNanos(WINDOW + 1, false)).isZero();
  }

  @Test
  void busyLoopWaitsForTheRestOfTheIntervalUnlessItHasTasks() {
    finishWindow(PollPacer.WINDOW_EVENT_COUNT_MIN, WINDOW);
    assertThat(pacer.computeDelayNanos(WINDOW, true)).isZero();
    assertThat(pacer.computeDelayNanos(WINDOW + 10, false))
        .isEqualTo(PollPacer.INTERVAL_NANOS - 10);
  }

  @Test
  void eventsBeforeAnIdlePeriodDoNotCount() {
    finishWindow(PollPacer.WINDOW_EVENT_COUNT_MIN, 10 * WINDOW);
    assertThat(pacer.computeDelayNanos(10 * WINDOW + 1, false)).isZero();
  }

  private void finishWindow(int eventCount, long nowNanos) {
    pacer.addEvents(eventCount);
    assertThat(pacer.computeDelayNanos(nowNanos, false)).isZero();
  }
}
