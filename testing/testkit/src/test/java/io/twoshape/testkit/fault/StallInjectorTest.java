package io.twoshape.testkit.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import io.twoshape.testkit.scenario.Action;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

final class StallInjectorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void burstsFillTheShareOfTheTime() {
    Action.Stall stall = new Action.Stall(0.15, Duration.ofMillis(100), Duration.ofMillis(300));
    RandomGenerator random = new SplittableRandom(1);
    double burstNanos = 0;
    double gapNanos = 0;
    for (int i = 0; i < 20_000; i++) {
      Duration burst = stall.drawBurst(random);
      assertThat(burst).isBetween(stall.burstMin(), stall.burstMax());
      burstNanos += burst.toNanos();
      gapNanos += stall.drawGap(random).toNanos();
    }

    assertThat(burstNanos / (burstNanos + gapNanos)).isCloseTo(0.15, within(0.005));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void burstStopsTheChildrenTooAndCloseResumesAll() throws IOException {
    // Both exit at the end of their input. The second command keeps the shell from calling exec.
    Process parent = new ProcessBuilder("sh", "-c", "cat; true").start();
    List<String> stalledNames = new CopyOnWriteArrayList<>();
    try (var _ = parent.getOutputStream()) {
      ProcessHandle child =
          await()
              .atMost(TIMEOUT)
              .until(
                  () ->
                      parent
                          .children()
                          .filter(found -> !found.info().command().equals(parent.info().command()))
                          .findAny(),
                  Optional::isPresent)
              .orElseThrow();
      try (StallInjector injector =
          new StallInjector(
              Map.of("shell", () -> Optional.of(parent.toHandle())),
              (name, _) -> stalledNames.add(name),
              1)) {
        // A share of 1 leaves no gap, so only close ends the first burst.
        injector.setStalls(new Action.Stall(1, Duration.ofDays(1), Duration.ofDays(1)));

        await().atMost(TIMEOUT).until(() -> isStopped(parent.toHandle()) && isStopped(child));
      }

      assertThat(isStopped(parent.toHandle())).isFalse();
      assertThat(isStopped(child)).isFalse();
      assertThat(stalledNames).containsExactly("shell");
    }
  }

  private static boolean isStopped(ProcessHandle process) throws IOException {
    return Files.readString(Path.of("/proc/" + process.pid() + "/status")).contains("T (stopped)");
  }
}
