package io.twoshape.store;

import static io.twoshape.store.RequestRateMeter.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.store.control.ControlMessage;
import org.junit.jupiter.api.Test;

class RequestRateMeterTest {
  @Test
  void rateIsThatOfTheLastCompleteWindow() {
    RequestRateMeter meter = new RequestRateMeter(0);
    for (int index = 0; index < 600; index++) {
      meter.countRequest();
    }

    assertThat(meter.sampleRequestsPerSecond(WINDOW_NANOS - 1))
        .isEqualTo(ControlMessage.RATE_UNKNOWN);
    assertThat(meter.sampleRequestsPerSecond(WINDOW_NANOS)).isEqualTo(200);
    assertThat(meter.sampleRequestsPerSecond(2 * WINDOW_NANOS - 1)).isEqualTo(200);
    assertThat(meter.sampleRequestsPerSecond(2 * WINDOW_NANOS)).isZero();
  }
}
