package io.twoshape.postgres.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.postgres.sql.DatabaseUrl;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class PauseBatchTest {
  private static final PoolLine LINE =
      new PoolLine(new DatabaseUrl.Address("localhost", 5432), "shop", Map.of());

  private final PoolTarget routed = PoolTarget.createRouted(LINE, 5);
  private final PoolTarget paused = routed.withPause(6);
  private final PauseBatch batch = new PauseBatch();

  @Test
  void pauseWaitsForEveryPoolThatSwitches() {
    assertThat(isIncomplete(0, routed, routed)).as("without a seal").isFalse();
    batch.addPause(paused);
    assertThat(isIncomplete(0, paused, routed)).isTrue();
    assertThat(isIncomplete(0, paused, routed.withPause(6), PoolTarget.createFixed(LINE)))
        .isFalse();
  }

  @Test
  void delayCountsFromTheFirstPauseOfEachSeal() {
    long delayNanos = PauseBatch.DELAY_MAX.toNanos();
    batch.addPause(paused);
    batch.addPause(new PoolTarget(LINE, true, paused.version(), paused.sinceNanos() + 1));
    assertThat(isIncomplete(delayNanos - 1, paused, routed)).isTrue();
    assertThat(isIncomplete(delayNanos, paused, routed)).isFalse();

    PoolTarget next =
        new PoolTarget(LINE, true, routed.withPause(8).version(), paused.sinceNanos() + delayNanos);
    batch.addPause(next);
    assertThat(isIncomplete(delayNanos, next, routed)).isTrue();
  }

  @Test
  void abortEndsTheDelay() {
    batch.addPause(paused);
    assertThat(isIncomplete(0, paused, routed, PoolTarget.createRouted(LINE, 7))).isFalse();
  }

  private boolean isIncomplete(long ageNanos, PoolTarget... targets) {
    return batch.isIncomplete(List.of(targets), paused.sinceNanos() + ageNanos);
  }
}
