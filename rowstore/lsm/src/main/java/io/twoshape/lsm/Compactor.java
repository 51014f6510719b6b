package io.twoshape.lsm;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges one store's runs in the background. Each step of a merge is a task that commits by itself,
 * so neither a bulk load nor another store waits for more than a step.
 */
final class Compactor {
  /** Larger merges have a queue of their own, so that small runs do not pile up behind one. */
  private static final long SHORT_MERGE_SECTION_COUNT = 2048;

  private final SharedResources shared;
  private final StoreFiles files;
  private final CurrentVersion current;
  private final RunReservations reservations;
  private final CompactionPolicy policy;
  private final MergeTask shortTask;
  private final MergeTask longTask;

  Compactor(
      SharedResources shared,
      StoreFiles files,
      CurrentVersion current,
      RunReservations reservations) {
    this.shared = shared;
    this.files = files;
    this.current = current;
    this.reservations = reservations;
    policy = new CompactionPolicy(shared.settings());
    shortTask =
        new MergeTask(shared.shortCompactions(), SHORT_MERGE_SECTION_COUNT * policy.sectionBytes());
    longTask = new MergeTask(shared.longCompactions(), Long.MAX_VALUE);
  }

  void requestCompaction() {
    List<Run> runs = current.peekVersion().runs;
    if (runs.size() > 1) {
      shortTask.submit();
      if (longTask.merge != null || Run.sumDataBytes(runs) > shortTask.inputBytesMax) {
        longTask.submit();
      }
    }
  }

  /** Runs the steps of one merge at a time on one queue. */
  private final class MergeTask implements Runnable {
    private final TaskQueue queue;
    private final long inputBytesMax;
    private volatile @Nullable Merge merge;

    /** The last step's inputs still take disk space, so no other step may start. */
    private volatile boolean awaitingDeletions;

    MergeTask(TaskQueue queue, long inputBytesMax) {
      this.queue = queue;
      this.inputBytesMax = inputBytesMax;
    }

    void submit() {
      queue.submit(this);
    }

    @Override
    public void run() {
      if (awaitingDeletions) {
        return;
      }
      List<Run> inputs = reservations.tryReserve(this::selectInputs);
      if (inputs.isEmpty()) {
        return;
      }
      try {
        runStep(Objects.requireNonNull(merge), inputs);
        awaitingDeletions = true;
        files.runAfterDeletions(
            () -> {
              awaitingDeletions = false;
              submit();
            });
        requestCompaction();
      } finally {
        reservations.releaseRuns(inputs);
      }
    }

    private boolean hasSource(Run run) {
      Merge unfinished = merge;
      return unfinished != null && unfinished.sources().contains(run);
    }

    /** Returns the sources and the target of the next step, or no run. */
    private List<Run> selectInputs(List<Run> runs, Predicate<Run> reserved) {
      Merge next = merge;
      if (next == null || Collections.indexOfSubList(runs, next.sources()) < 0) {
        next = policy.selectMerge(runs, countFreeRuns(runs, reserved));
        merge = next;
      }
      if (next == null) {
        return List.of();
      }
      int start = runs.indexOf(next.sources().getFirst());
      return runs.subList(start, Math.min(runs.size(), start + next.sources().size() + 1));
    }

    private int countFreeRuns(List<Run> runs, Predicate<Run> reserved) {
      int freeCount = 0;
      long inputBytes = 0;
      for (Run run : runs) {
        inputBytes += run.getDataBytes();
        if (inputBytes > inputBytesMax
            || reserved.test(run)
            || shortTask.hasSource(run)
            || longTask.hasSource(run)) {
          break;
        }
        freeCount++;
      }
      return freeCount;
    }

    private void runStep(Merge started, List<Run> inputs) {
      Cursor sources = new MergeCursor(started.openCursors().toList());
      if (!sources.advance() || !started.covers(sources.key)) {
        merge = null;
        return;
      }
      List<Run> runs = current.peekVersion().runs;
      long storeBytes = runs.getLast().getDataBytes();
      MergeStep step =
          new MergeStep(
              started,
              inputs.size() > started.sources().size()
                  ? inputs.getLast().getFragments()
                  : List.of(),
              sources.key,
              // A range that grows then still fits one fragment.
              policy.computeFragmentBytesMax(storeBytes) / 2);
      try (RunWriter writer =
          shared
              .flushes()
              .paceWriter(
                  files.beginRun(storeBytes), () -> policy.isBehind(current.peekVersion().runs))) {
        byte[] lastKey =
            step.writeRange(writer, !inputs.contains(runs.getLast()), reservations::isStopped);
        if (lastKey != null) {
          List<Run> target = step.replaceRange(writer.finishFragments());
          Merge remainder = started.dropThrough(lastKey);
          // This precedes the new version, so that the other task never takes the remainder.
          merge = remainder.sources().isEmpty() ? null : remainder;
          current.replaceRuns(
              inputs, Stream.concat(remainder.sources().stream(), target.stream()).toList());
          files.saveRunList(current);
        }
      }
    }
  }
}
