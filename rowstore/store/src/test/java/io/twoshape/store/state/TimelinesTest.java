package io.twoshape.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

final class TimelinesTest {
  /** Timeline {@code id} covers the positions from {@code 3 * id}. */
  @Property(tries = 20, seed = "1")
  void contradictsExactlyTheOtherTimelinesOfKnownPositions(
      @ForAll @IntRange(max = 2 * Timelines.COUNT_MAX) int timelineCount) {
    Timelines timelines = Timelines.NONE;
    for (long id = 1; id <= timelineCount; id++) {
      timelines = timelines.addStart(3 * id, id);
    }

    assertThat(timelines.starts()).hasSize(Math.min(timelineCount, Timelines.COUNT_MAX));
    long positionMin = 3L * Math.max(0, timelineCount - Timelines.COUNT_MAX + 1);
    assertThat(timelines.getPositionMin()).isEqualTo(positionMin);
    for (long position = 0; position < 3L * timelineCount + 3; position++) {
      assertThat(timelines.contradicts(position, position / 3)).isFalse();
      assertThat(timelines.contradicts(position, position / 3 - 1))
          .isEqualTo(position >= positionMin);
    }
  }

  /** The primary is restored to {@code backupPosition}, and then has {@code laterCount} leaders. */
  @Property(tries = 200, seed = "1")
  void sharedPositionIsThatOfTheBackupUnlessItsTimelineIsForgotten(
      @ForAll @IntRange(max = 40) int backupPosition,
      @ForAll @IntRange(max = 40) int standbyPosition,
      @ForAll @IntRange(min = 1, max = 2 * Timelines.COUNT_MAX) int laterCount) {
    Timelines standby = createTimelines(standbyPosition);
    Timelines primary = createTimelines(backupPosition);
    for (int index = 1; index <= laterCount; index++) {
      primary = primary.addStart(backupPosition + index, -index);
    }

    long sharedPosition = standby.findSharedPosition(primary, standbyPosition);

    assertThat(sharedPosition).isLessThanOrEqualTo(Math.min(backupPosition, standbyPosition));
    if (primary.getPositionMin() == 0) {
      assertThat(sharedPosition).isEqualTo(Math.min(backupPosition, standbyPosition));
    }
  }

  private static Timelines createTimelines(int lastPosition) {
    Timelines timelines = Timelines.NONE;
    for (long id = 1; 3 * id <= lastPosition; id++) {
      timelines = timelines.addStart(3 * id, id);
    }
    return timelines;
  }
}
