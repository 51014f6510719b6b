package io.twoshape.raft.log;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The newest timelines of a log, oldest first. Voters that all return on a backup reuse terms and
 * indexes, so the first leader after a restart begins a timeline with a random id. Equal terms
 * imply equal entries only within a timeline.
 */
public record LogTimelines(List<Start> starts) {
  public static final LogTimelines NONE = new LogTimelines(List.of());

  static final int COUNT_MAX = 64;

  /** The first entry of timeline {@code id}, which is also the first of its term. */
  public record Start(LogPosition position, long id) {}

  public LogTimelines addStart(Start start) {
    return new LogTimelines(
        Stream.concat(starts.stream(), Stream.of(start))
            .skip(starts.size() == COUNT_MAX ? 1 : 0)
            .toList());
  }

  /** Returns the id of the last timeline, or 0 if there is none. */
  public long getLastId() {
    return starts.isEmpty() ? 0 : starts.getLast().id;
  }

  /** Returns the first timeline that the log with timelines {@code other} is known to lack. */
  public Optional<Start> findFirstMissingFrom(LogTimelines other) {
    long indexMin = other.starts.size() == COUNT_MAX ? other.starts.getFirst().position.index() : 0;
    return starts.stream()
        .filter(start -> start.position.index() >= indexMin && !other.starts.contains(start))
        .findFirst();
  }

  public boolean hasStartAfter(long index) {
    return !starts.isEmpty() && starts.getLast().position.index() > index;
  }
}
