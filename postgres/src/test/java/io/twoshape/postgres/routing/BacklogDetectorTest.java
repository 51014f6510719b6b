package io.twoshape.postgres.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BacklogDetectorTest {
  @Test
  void lastingQueueCountsUntilTheQuietPeriodHasPassed() {
    assertThat(listBacklogSeconds(0, 300, 900, 200, 0, 0, 0, 0, 0, 0))
        .containsExactly(2, 3, 4, 5, 6, 7);
  }

  @Test
  void queueOfOneCutoverAndShortWaitsDoNotCount() {
    assertThat(listBacklogSeconds(0, 900, 0, 900, 99, 99, 99, 900, 0)).isEmpty();
  }

  /** Takes the longest wait of each second. */
  private static List<Integer> listBacklogSeconds(int... waitMillis) {
    BacklogDetector detector = new BacklogDetector();
    List<Integer> seconds = new ArrayList<>();
    for (int second = 0; second < waitMillis.length; second++) {
      Duration time = Duration.ofSeconds(second);
      detector.addSample("busy", time, Duration.ofMillis(waitMillis[second]));
      detector.addSample("idle", time, Duration.ZERO);
      assertThat(detector.hasRecentBacklog("idle", time)).isFalse();
      if (detector.hasRecentBacklog("busy", time)) {
        seconds.add(second);
      }
    }
    return seconds;
  }
}
