package io.twoshape.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CatchUpLimiterTest {
  private static final int BATCH_BYTES = 250_000;

  private long nowNanos;

  @Test
  void readersGetEqualPartsOfTheSharedRate() {
    CatchUpLimiter limiter = new CatchUpLimiter(() -> nowNanos);
    limiter.setSharedRate(() -> 4e6);
    List<CatchUpLimiter.Quota> quotas = Stream.generate(limiter::createQuota).limit(4).toList();
    long[] sentBytes = new long[quotas.size()];

    for (; nowNanos < 10_000_000_000L; nowNanos += 20_000_000) {
      for (int i = 0; i < quotas.size(); i++) {
        while (quotas.get(i).tryAcquireBatch()) {
          quotas.get(i).addSentBytes(BATCH_BYTES);
          sentBytes[i] += BATCH_BYTES;
        }
      }
    }

    assertThat(Arrays.stream(sentBytes))
        .allSatisfy(byteCount -> assertThat(byteCount).isBetween(9_500_000L, 10_500_000L));
  }
}
