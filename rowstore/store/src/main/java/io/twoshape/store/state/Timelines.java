package io.twoshape.store.state;

import io.twoshape.core.driver.ShardCopy;
import io.twoshape.store.storage.ChangeId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest timelines of a shard's history, oldest first. A primary that is restored from a backup
 * reuses positions and Raft terms, so only a position and its timeline identify a change. The
 * changes before the first timeline have id 0.
 */
public record Timelines(List<Start> starts) {
  static final Timelines NONE = new Timelines(List.of());
  static final int COUNT_MAX = 1024;

  /** The first change of timeline {@code id}. */
  public record Start(long position, long id) {}

  public Timelines addStart(long position, long id) {
    return new Timelines(
        Stream.concat(starts.stream(), Stream.of(new Start(position, id)))
            .skip(starts.size() == COUNT_MAX ? 1 : 0)
            .toList());
  }

  /** Returns the lowest position whose timeline is still known. */
  public long getPositionMin() {
    return starts.size() == COUNT_MAX ? starts.getFirst().position : 0;
  }

  /** Returns the timelines from {@link #getPositionMin} on, including that with id 0. */
  public List<ShardCopy.Timeline> listKnownTimelines() {
    return Stream.concat(
            Stream.of(new Start(0, 0)).filter(_ -> starts.size() < COUNT_MAX), starts.stream())
        .map(start -> new ShardCopy.Timeline(start.position, start.id))
        .toList();
  }

  /** Returns the timeline of {@code position}, which must be at least {@link #getPositionMin}. */
  public long findId(long position) {
    for (Start start : starts.reversed()) {
      if (start.position <= position) {
        return start.id;
      }
    }
    return 0;
  }

  /**
   * Returns the last position through which both histories are known to be equal, or {@code
   * positionMax} if that is lower.
   */
  public long findSharedPosition(Timelines other, long positionMax) {
    long positionMin = Math.max(getPositionMin(), other.getPositionMin());
    // Histories that agree at one position also agree at all earlier ones.
    if (findId(positionMin) != other.findId(positionMin)) {
      return 0;
    }
    return Stream.concat(starts.stream(), other.starts.stream())
        .mapToLong(Start::position)
        .filter(position -> position > positionMin && findId(position) != other.findId(position))
        .map(position -> position - 1)
        .reduce(positionMax, Math::min);
  }

  /** Returns whether the change at {@code position} is known not to be of timeline {@code id}. */
  public boolean contradicts(long position, long id) {
    return position >= getPositionMin() && findId(position) != id;
  }

  public boolean contradicts(@Nullable ChangeId change) {
    return change != null && contradicts(change.position(), change.timelineId());
  }
}
