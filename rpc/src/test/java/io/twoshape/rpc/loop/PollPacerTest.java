package io.twoshape.rpc.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PollPacerTest {
  private long nowNanos;
  private final PollPacer pacer = new PollPacer(0);

  @Test
  void intervalFollowsTheRateOfSocketReads() {
    assertThat(measureInterval(6_000, 6_000)).isZero();
    assertThat(measureInterval(12_000, 0))
        .isStrictlyBetween(0L, PollPacer.SOCKET_INTERVAL_NANOS_MAX);
    assertThat(measureInterval(25_000, 25_000)).isEqualTo(PollPacer.SOCKET_INTERVAL_NANOS_MAX);
    assertThat(measureInterval(6_000, 0)).isZero();
  }

  @Test
  void protocolLoopBehindIoThreadsWaitsLess() {
    assertThat(measureInterval(0, 50_000)).isEqualTo(PollPacer.HAND_OFF_INTERVAL_NANOS_MAX);
  }

  @Test
  void loopWithTasksOrALongIterationDoesNotWait() {
    measureInterval(25_000, 0);
    assertThat(pacer.computeDelayNanos(nowNanos, true)).isZero();
    assertThat(pacer.computeDelayNanos(nowNanos + PollPacer.SOCKET_INTERVAL_NANOS_MAX, false))
        .isZero();
  }

  private long measureInterval(int readsPerSecond, int handOffsPerSecond) {
    int windowsPerSecond = (int) (1_000_000_000 / PollPacer.WINDOW_NANOS);
    for (int i = 0; i < readsPerSecond / windowsPerSecond; i++) {
      pacer.countSocketRead();
    }
    pacer.countHandOffs(handOffsPerSecond / windowsPerSecond);
    nowNanos += PollPacer.WINDOW_NANOS;
    pacer.computeDelayNanos(nowNanos, true);
    return pacer.computeDelayNanos(nowNanos, false);
  }
}
