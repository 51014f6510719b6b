package io.twoshape.postgres.term;

import static io.twoshape.postgres.term.InstallerPriority.PROGRESS_TIMEOUT;
import static io.twoshape.postgres.term.InstallerPriority.RECOVERY_TIME_MAX;
import static io.twoshape.postgres.term.InstallerPriority.RECOVERY_TIME_MIN;
import static io.twoshape.postgres.term.StartDelaysTest.createEpoch;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Epoch;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class InstallerPriorityTest {
  private static final int SHARD_COUNT = 3;
  private static final Epoch OPEN = createEpoch(5, 0, false);
  private static final Epoch SEAL = createEpoch(6, 0, true);
  private static final Epoch HANDOVER = createEpoch(7, 7, false);
  private static final Epoch ABORT = createEpoch(7, 0, false);

  private InstallerPriority priority = new InstallerPriority(SHARD_COUNT, OPEN, 0);
  private long nowNanos;

  @Test
  void ordinaryTermWaitsOnlyForItsInstallers() {
    advanceClock(Duration.ofSeconds(1), OPEN, SHARD_COUNT - 1);
    assertThat(priority.isActive()).isTrue();
    assertThat(priority.isActiveForSeal()).isFalse();
    advanceClock(Duration.ZERO, OPEN, SHARD_COUNT);
    assertThat(priority.isActive()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 900, 2500, 60_000})
  void clientsGetAsLongAsTheSealHasTaken(long sealMillis) {
    for (Epoch decision : new Epoch[] {HANDOVER, ABORT}) {
      advanceClock(Duration.ofMinutes(1), SEAL, 0);
      advanceClock(Duration.ofMillis(sealMillis), SEAL, SHARD_COUNT);
      advanceClock(Duration.ZERO, decision, 0);
      advanceClock(Duration.ZERO, decision, SHARD_COUNT);
      assertThat(priority.isActiveForSeal()).isTrue();
      assertEndsAfter(
          Duration.ofMillis(
              Math.clamp(sealMillis, RECOVERY_TIME_MIN.toMillis(), RECOVERY_TIME_MAX.toMillis())),
          decision,
          SHARD_COUNT);
    }
  }

  @Test
  void databaseThatNeverOpensHoldsTheOthersOnlyWhileSomeMakeProgress() {
    priority = new InstallerPriority(SHARD_COUNT, SEAL, 0);
    advanceClock(Duration.ofMinutes(1), ABORT, 0);
    for (int installedCount = 1; installedCount < SHARD_COUNT; installedCount++) {
      advanceClock(PROGRESS_TIMEOUT.minusNanos(1), ABORT, installedCount);
    }
    assertEndsAfter(PROGRESS_TIMEOUT, ABORT, SHARD_COUNT - 1);
  }

  @Test
  void termAfterAHandoverWaitsForTheClientsButLetsTheVotersMove() {
    priority = new InstallerPriority(SHARD_COUNT, HANDOVER, 0);
    advanceClock(Duration.ofSeconds(1), HANDOVER, SHARD_COUNT);
    assertThat(priority.isActiveForSeal()).isFalse();
    assertEndsAfter(RECOVERY_TIME_MIN, HANDOVER, SHARD_COUNT);
  }

  private void assertEndsAfter(Duration expected, Epoch epoch, int installedCount) {
    advanceClock(expected.minusNanos(1), epoch, installedCount);
    assertThat(priority.isActive()).isTrue();
    advanceClock(Duration.ofNanos(1), epoch, installedCount);
    assertThat(priority.isActive()).isFalse();
  }

  private void advanceClock(Duration elapsed, Epoch epoch, int installedCount) {
    nowNanos += elapsed.toNanos();
    priority.updateState(epoch, installedCount, nowNanos);
  }
}
