package io.twoshape.storenode.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class IdleCoreGateTest {
  @Test
  void blocksUntilABusyMachineBecomesIdle() throws InterruptedException {
    assertThat(countSamplesUntilOpen(2, List.of(0.0, 1.0, 0.5, 0.2, 0.0))).isEqualTo(4);
  }

  @Test
  void opensOnALoadedMachineWithEnoughIdleCores() throws InterruptedException {
    assertThat(countSamplesUntilOpen(8, List.of(0.0, 0.75, 0.0))).isEqualTo(2);
  }

  @Test
  void opensIfTheLoadIsUnknown() throws InterruptedException {
    assertThat(countSamplesUntilOpen(1, List.of(-1.0, -1.0, -1.0))).isEqualTo(2);
  }

  @Test
  void restartedNodeTakesItsShardsBackFirstOnlyOnABusyMachine() throws InterruptedException {
    assertThat(listDeferralChanges(List.of(0.0, 0.9, 0.4))).isEmpty();
    assertThat(listDeferralChanges(List.of(0.0, 0.9, 0.6, 0.0, 0.4, 0.1)))
        .containsExactly(false, true);
  }

  private static List<Boolean> listDeferralChanges(List<Double> loads) throws InterruptedException {
    List<Boolean> changes = new ArrayList<>();
    WarmUpTrigger.awaitSpareCapacity(
        new IdleCoreGate(new ArrayDeque<>(loads)::remove, 2, Duration.ZERO), changes::add);
    return changes;
  }

  private static int countSamplesUntilOpen(int coreCount, List<Double> loads)
      throws InterruptedException {
    Queue<Double> remainingLoads = new ArrayDeque<>(loads);
    new IdleCoreGate(remainingLoads::remove, coreCount, Duration.ZERO).awaitIdleCores();
    return loads.size() - remainingLoads.size();
  }
}
