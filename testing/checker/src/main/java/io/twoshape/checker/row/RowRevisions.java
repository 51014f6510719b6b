package io.twoshape.checker.row;

import io.twoshape.checker.model.PlanChain;
import io.twoshape.checker.model.RowState;
import io.twoshape.checker.timeline.Revision;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies a table's revisions to the prefixes of one row. One that raises the floor may give the
 * row one new version without a write, and must do so if it changes a value.
 */
final class RowRevisions {
  private record Application(RowState before, RowState after) {}

  private final PlanChain initialChain;
  private final List<Revision> revisions;

  /** By revision. Every read of one version asks for the same translation. */
  private final @Nullable Application[] lastApplications;

  RowRevisions(PlanChain initialChain, List<Revision> revisions) {
    this.initialChain = initialChain;
    this.revisions = revisions;
    lastApplications = new Application[revisions.size()];
  }

  PlanChain getChain(int revisionCount) {
    return revisionCount == 0 ? initialChain : revisions.get(revisionCount - 1).chain();
  }

  // Each count includes the revisions of the prefix.
  int countCompletedBefore(Prefix prefix, long timeMicros) {
    return countWhile(prefix.revisionCount(), revision -> revision.completedMicros() < timeMicros);
  }

  int countSentBy(Prefix prefix, long timeMicros) {
    return countWhile(prefix.revisionCount(), revision -> revision.sentMicros() <= timeMicros);
  }

  int countThroughEpoch(long epoch) {
    return countWhile(0, revision -> revision.epoch() <= epoch);
  }

  /**
   * Returns {@code prefix} after the first {@code count} revisions, at any version that they allow.
   */
  Prefix applyRevisions(Prefix prefix, int count) {
    Prefix state = prefix;
    while (state.revisionCount() < count) {
      RowState row = reviseRow(state);
      boolean mayRise = row != null && revisions.get(state.revisionCount()).raisesFloor();
      state =
          state.withRevision(
              row,
              state.version() + (requiresNewVersion(state, row) ? 1 : 0),
              state.versionKnown() && !mayRise);
    }
    return state;
  }

  /**
   * As {@link #applyRevisions}, at the same version. Returns null if a revision changes a value.
   */
  @Nullable Prefix applyAtSameVersion(Prefix prefix, int count) {
    Prefix state = prefix;
    while (state.revisionCount() < count) {
      RowState row = reviseRow(state);
      if (requiresNewVersion(state, row)) {
        return null;
      }
      state = state.withRevision(row, state.version(), state.versionKnown());
    }
    return state;
  }

  private boolean requiresNewVersion(Prefix state, @Nullable RowState revised) {
    RowState row = state.row();
    return row != null
        && revised != null
        && state.revisionCount() >= state.explainedRevisionCount()
        && revisions.get(state.revisionCount()).requiresNewVersion(row, revised);
  }

  private @Nullable RowState reviseRow(Prefix state) {
    RowState row = state.row();
    if (row == null) {
      return null;
    }
    Application last = lastApplications[state.revisionCount()];
    if (last == null || !last.before().equals(row)) {
      last = new Application(row, revisions.get(state.revisionCount()).applyTo(row));
      lastApplications[state.revisionCount()] = last;
    }
    return last.after();
  }

  private int countWhile(int start, Predicate<Revision> condition) {
    int count = start;
    while (count < revisions.size() && condition.test(revisions.get(count))) {
      count++;
    }
    return count;
  }
}
