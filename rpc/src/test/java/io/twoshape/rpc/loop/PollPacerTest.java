package io.twoshape.rpc.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PollPacerTest {
  private long nowNanos;
  private long cpuNanos;
  private final PollPacer pacer = new PollPacer(0, () -> cpuNanos);

  @Test
  void intervalFollowsTheUtilization() {
    assertThat(measureInterval(0.1)).isZero();
    assertThat(measureInterval(0.3)).isStrictlyBetween(0L, PollPacer.INTERVAL_NANOS_MAX);
    assertThat(measureInterval(0.9)).isEqualTo(PollPacer.INTERVAL_NANOS_MAX);
    assertThat(measureInterval(0.1)).isZero();
  }

  @Test
  void loopWithTasksOrALongIterationDoesNotWait() {
    measureInterval(0.9);
    assertThat(pacer.computeDelayNanos(nowNanos, true)).isZero();
    assertThat(pacer.computeDelayNanos(nowNanos + PollPacer.INTERVAL_NANOS_MAX, false)).isZero();
  }

  private long measureInterval(double utilization) {
    for (int poll = 0; poll < 1000; poll++) {
      pacer.computeDelayNanos(nowNanos, true);
    }
    nowNanos += PollPacer.WINDOW_NANOS;
    cpuNanos += (long) (utilization * PollPacer.WINDOW_NANOS);
    pacer.computeDelayNanos(nowNanos, true);
    return pacer.computeDelayNanos(nowNanos, false);
  }
}
