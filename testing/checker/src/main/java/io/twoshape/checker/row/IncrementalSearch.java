package io.twoshape.checker.row;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Builds one linearization of a row that may have thousands of unanswered writes.
 *
 * <p>Where a group is illegal, it replaces the last steps with the result of a small {@link
 * LinearizationSearch} over a few selected writes. {@link Replay} checks every step, so a solution
 * is a proof. A failure proves nothing.
 */
final class IncrementalSearch {
  private static final int NO_WRITE = -1;
  private static final int STEP_COUNT_MAX = 1024;

  /** The bounds of the searches of one attempt to repair the last steps. */
  private record Attempt(int radius, int stepCountMax, int stateCountMax) {}

  private static final List<Attempt> ATTEMPTS =
      List.of(
          new Attempt(0, 4, 200),
          new Attempt(0, 16, 1000),
          new Attempt(2, 64, 5000),
          new Attempt(8, STEP_COUNT_MAX, 20_000));

  /** A prefix, and the unanswered write that it ends with or else {@link #NO_WRITE}. */
  private record Step(Prefix prefix, int writeIndex) {}

  private final Replay replay;
  private final int stateCountMax;
  private final List<Step> steps = new ArrayList<>();
  private final BitSet used = new BitSet();

  IncrementalSearch(Replay replay, Prefix start, int stateCountMax) {
    this.replay = replay;
    this.stateCountMax = stateCountMax;
    steps.add(new Step(start, NO_WRITE));
  }

  /** Returns the longest prefix found, which is complete unless the search failed. */
  Prefix findLongestPrefix() {
    while (!replay.isComplete(getPrefix()) && (appendGroup() || repairSteps())) {
      if (steps.size() > 2 * STEP_COUNT_MAX) {
        steps.subList(0, STEP_COUNT_MAX).clear();
      }
    }
    return getPrefix();
  }

  private Prefix getPrefix() {
    return steps.getLast().prefix();
  }

  private boolean appendGroup() {
    Prefix next = replay.appendGroup(getPrefix());
    return next != null && steps.add(new Step(next, NO_WRITE));
  }

  /** Changes the last steps so that the next group is legal, and returns whether it could. */
  private boolean repairSteps() {
    WriteSelector selector = new WriteSelector(replay, getPrefix(), used);
    int[] likelyWrites = selector.selectLikelyWrites().toArray();
    for (Attempt attempt : ATTEMPTS) {
      int[] selected =
          IntStream.concat(
                  IntStream.of(likelyWrites), selector.selectNearestWrites(attempt.radius()))
              .toArray();
      int limit = Math.min(stateCountMax, attempt.stateCountMax());
      for (int stepCount = 1;
          stepCount <= Math.min(attempt.stepCountMax(), 2 * steps.size() - 1);
          stepCount *= 2) {
        if (replaceStepsAfter(Math.max(0, steps.size() - stepCount), selected, limit)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean replaceStepsAfter(int stepIndex, int[] selected, int limit) {
    List<Step> replaced = steps.subList(stepIndex + 1, steps.size());
    int[] candidates =
        IntStream.concat(streamWrites(replaced), IntStream.of(selected))
            .distinct()
            .sorted()
            .toArray();
    SearchResult result =
        new LinearizationSearch(replay, candidates, steps.get(stepIndex).prefix(), limit)
            .findPrefix(getPrefix().groupCount() + 1);
    if (!(result instanceof SearchResult.Solution solution)) {
      return false;
    }
    streamWrites(replaced).forEach(used::clear);
    replaced.clear();
    solution.insertions().forEach(this::appendInsertion);
    return true;
  }

  private void appendInsertion(SearchResult.Insertion insertion) {
    while (getPrefix().groupCount() < insertion.prefix().groupCount()) {
      steps.add(new Step(Objects.requireNonNull(replay.appendGroup(getPrefix())), NO_WRITE));
    }
    steps.add(new Step(insertion.prefix(), insertion.writeIndex()));
    used.set(insertion.writeIndex());
  }

  private static IntStream streamWrites(List<Step> steps) {
    return steps.stream().mapToInt(Step::writeIndex).filter(index -> index != NO_WRITE);
  }
}
