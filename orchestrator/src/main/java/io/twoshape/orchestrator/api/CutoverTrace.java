package io.twoshape.orchestrator.api;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The hops of one cutover attempt, as the control leader observed them.
 *
 * @param startTimeMillis the wall-clock time of the first hop
 * @param voterMoveMillis 0, except where a release before 0.5.0 moved the voters before the seal
 * @param linkRoundTripMillis as the preflight measured it; 0 if an earlier leader ran the preflight
 * @param hops in the order of their times
 */
public record CutoverTrace(
    DecisionSite decidedAt,
    long startTimeMillis,
    long voterMoveMillis,
    double linkRoundTripMillis,
    List<Hop> hops) {
  /** What the leader observed. A shard's event is observed when its report arrives. */
  public enum Event {
    PREFLIGHT_STARTED,
    SEAL_PROPOSED,
    SEAL_COMMITTED,
    /** A new leader found an undecided seal. The hops that its predecessor observed are lost. */
    SEAL_INHERITED,
    FIRST_SHARD_SEALED,
    LAST_SHARD_SEALED,
    FIRST_SHARD_DRAINED,
    LAST_SHARD_DRAINED,
    DECISION_PROPOSED,
    DECISION_COMMITTED,
    FIRST_SHARD_OPENED,
    LAST_SHARD_OPENED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /**
   * One event.
   *
   * @param elapsedMillis the time since the first hop, by the leader's monotonic clock
   * @param reporter null for an event of the control leader itself
   */
  public record Hop(Event event, double elapsedMillis, @Nullable Reporter reporter) {}

  /** A shard and the node that led it. */
  public record Reporter(int shard, int nodeId) {}

  /** Returns the time from {@code first} to {@code last}, if both were observed. */
  public Optional<Double> computeMillisBetween(Event first, Event last) {
    return findHop(first)
        .flatMap(start -> findHop(last).map(end -> end.elapsedMillis() - start.elapsedMillis()));
  }

  public Optional<Hop> findHop(Event event) {
    return hops.stream().filter(hop -> hop.event() == event).findFirst();
  }
}
