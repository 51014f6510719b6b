package io.twoshape.store.lsm;

import java.util.List;

/** Merges one store's runs in the background. */
final class Compactor {
  /** Larger compactions have a queue of their own, so that small runs do not pile up behind one. */
  private static final long SHORT_COMPACTION_SECTION_COUNT = 2048;

  private static final long SMALL_RUN_SECTION_COUNT = 2;

  private final SharedResources shared;
  private final StoreFiles files;
  private final CurrentVersion current;
  private final RunReservations reservations;
  private final CompactionPolicy shortPolicy;
  private final Runnable shortTask = this::runShortCompaction;
  private final Runnable longTask = this::runLongCompaction;

  Compactor(
      SharedResources shared,
      StoreFiles files,
      CurrentVersion current,
      RunReservations reservations) {
    this.shared = shared;
    this.files = files;
    this.current = current;
    this.reservations = reservations;
    int sectionBytes = shared.settings().sectionBytes();
    shortPolicy =
        new CompactionPolicy(
            SMALL_RUN_SECTION_COUNT * sectionBytes, SHORT_COMPACTION_SECTION_COUNT * sectionBytes);
  }

  void requestCompaction() {
    StoreVersion version = current.peekVersion();
    if (version.runs.size() > 1) {
      shared.shortCompactions().submit(shortTask);
      if (version.estimateBytes() > shortPolicy.inputBytesMax()) {
        shared.longCompactions().submit(longTask);
      }
    }
  }

  private void runShortCompaction() {
    compactRuns(shortPolicy);
  }

  private void runLongCompaction() {
    compactRuns(new CompactionPolicy(shortPolicy.smallRunBytes(), Long.MAX_VALUE));
  }

  private void compactRuns(CompactionPolicy policy) {
    List<Run> inputs = reservations.reserveNewest(policy::selectRuns);
    if (inputs.isEmpty()) {
      return;
    }
    try (RunWriter writer = shared.flushes().paceWriter(files.beginRun(), this::isBehind)) {
      if (mergeRuns(inputs, writer)) {
        current.replaceRuns(inputs, writer.finishRun());
        files.saveRunList(current);
        requestCompaction();
      }
    } finally {
      reservations.releaseRuns(inputs);
    }
  }

  private boolean isBehind() {
    return current.peekVersion().runs.size() >= CompactionPolicy.RUN_COUNT_MAX;
  }

  /** Returns false if compactions have been stopped. */
  private boolean mergeRuns(List<Run> inputs, RunWriter writer) {
    boolean hasOlderRun = !inputs.contains(current.peekVersion().runs.getLast());
    Cursor cursor =
        new MergeCursor(inputs.stream().map(run -> run.openCursor(Keys.START)).toList());
    while (cursor.advance()) {
      if (reservations.isStopped()) {
        return false;
      }
      if (hasOlderRun || !cursor.tombstone) {
        writer.copyEntry(cursor);
      }
    }
    return true;
  }
}
