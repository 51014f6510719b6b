package io.twoshape.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.testkit.scenario.LoadProfile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArrivalScheduleTest {
  private static final long SECOND_MICROS = 1_000_000;

  @Test
  void stalledCallerGetsTheSameIntendedTimes() {
    List<Long> punctual = new ArrayList<>();
    ArrivalSchedule schedule = new ArrivalSchedule(new SplittableRandom(1), _ -> 10_000);
    for (long now = 0; now <= SECOND_MICROS; now += 200) {
      schedule.takeDueArrivals(now, Integer.MAX_VALUE, punctual::add);
    }
    List<Long> stalled = new ArrayList<>();
    new ArrivalSchedule(new SplittableRandom(1), _ -> 10_000)
        .takeDueArrivals(SECOND_MICROS, Integer.MAX_VALUE, stalled::add);

    assertThat(stalled).hasSizeBetween(9_700, 10_300).isEqualTo(punctual);
  }

  @Test
  void burstMultipliesTheRateAtTheEndOfEachPeriod() {
    LoadProfile.Burst burst =
        new LoadProfile.Burst(Duration.ofSeconds(2), Duration.ofSeconds(1), 3);
    List<Long> arrivals = new ArrayList<>();
    new ArrivalSchedule(new SplittableRandom(1), micros -> 1000 * burst.computeFactor(micros))
        .takeDueArrivals(2 * SECOND_MICROS, Integer.MAX_VALUE, arrivals::add);

    assertThat(arrivals).filteredOn(micros -> micros < SECOND_MICROS).hasSizeBetween(900, 1100);
    assertThat(arrivals).filteredOn(micros -> micros >= SECOND_MICROS).hasSizeBetween(2800, 3200);
  }

  @Test
  void arrivalsResumeAfterARateOfZero() {
    List<Long> arrivals = new ArrayList<>();
    new ArrivalSchedule(new SplittableRandom(1), micros -> micros < SECOND_MICROS ? 0 : 1000)
        .takeDueArrivals(2 * SECOND_MICROS, Integer.MAX_VALUE, arrivals::add);

    assertThat(arrivals).hasSizeBetween(900, 1100).allMatch(micros -> micros >= SECOND_MICROS);
  }
}
