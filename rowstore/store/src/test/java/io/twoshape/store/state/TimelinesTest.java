package io.twoshape.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.driver.ShardCopy;
import java.util.List;
import net.jqwik.api.Example;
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

  /**
   * The lost primary was restored to {@code backupPosition}. Positions 1 and 2 have no timeline,
   * like those that release 0.2.0 wrote.
   */
  @Property(tries = 200, seed = "1")
  void survivorHasInheritedNoCommitThatFollowedARestore(
      @ForAll @IntRange(max = 40) int backupPosition,
      @ForAll @IntRange(max = 40) int standbyPosition,
      @ForAll @IntRange(min = 1, max = 2 * Timelines.COUNT_MAX) int laterCount) {
    Timelines primary = createTimelines(backupPosition);
    for (int index = 1; index <= laterCount; index++) {
      primary = primary.addStart(backupPosition + index, -index);
    }
    ShardCopy lost = createCopy(primary, backupPosition + laterCount);
    ShardCopy survivor = createCopy(createTimelines(standbyPosition), standbyPosition);

    for (long version = 1; version <= 50; version++) {
      boolean shared = version <= Math.min(backupPosition, standbyPosition);
      if (!shared || primary.getPositionMin() == 0) {
        assertThat(survivor.hasInherited(lost, version)).isEqualTo(shared);
      }
    }
  }

  @Example
  void survivorHasInheritedTheCommitsBeforeTheOldestCommonTimeline() {
    int position = 6 * Timelines.COUNT_MAX;
    ShardCopy lost = createCopy(createTimelines(position + 9), position + 9);

    assertThat(createCopy(createTimelines(position), position).hasInherited(lost, 1)).isTrue();
  }

  private static ShardCopy createCopy(Timelines timelines, long position) {
    return new ShardCopy(
        0,
        1,
        1,
        position,
        position,
        List.of(position),
        timelines.listKnownTimelines(),
        0,
        ShardCopy.Preparation.NONE,
        false,
        false,
        "",
        "",
        ShardCopy.AGE_UNKNOWN);
  }

  private static Timelines createTimelines(int lastPosition) {
    Timelines timelines = Timelines.NONE;
    for (long id = 1; 3 * id <= lastPosition; id++) {
      timelines = timelines.addStart(3 * id, id);
    }
    return timelines;
  }
}
