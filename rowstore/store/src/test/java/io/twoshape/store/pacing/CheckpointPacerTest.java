package io.twoshape.store.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.driver.WorkPriority;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class CheckpointPacerTest {
  private long nowNanos;
  private final LatencyGovernor governor = new LatencyGovernor(0.5, 3);
  private final CheckpointPacer pacer = new CheckpointPacer(() -> nowNanos, governor);

  @Test
  void delaysStepsForEachCheckpointAndAccumulatesNoCreditWhileIdle() {
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(pacer.isStepDue()).isTrue();

    pacer.recordCheckpoint();
    pacer.recordCheckpoint();

    nowNanos += Duration.ofMillis(590).toNanos();
    assertThat(pacer.isStepDue()).isFalse();
    nowNanos += Duration.ofMillis(20).toNanos();
    assertThat(pacer.isStepDue()).isTrue();
  }

  @Test
  void delaysNothingAtTheFullThreadShare() {
    governor.addSample(new LatencyGovernor.Sample(0, 0, 0), WorkPriority.LATENCY);

    pacer.recordCheckpoint();

    assertThat(pacer.isStepDue()).isTrue();
  }
}
