package io.twoshape.store.lsm;

import java.util.List;

/**
 * Tiered compaction, which always merges a store's newest runs. It keeps a store under about twice
 * the size of its live data, and its run count logarithmic in its size.
 *
 * @param smallRunBytes a run up to this size joins any newer one, so a small store is one file
 * @param inputBytesMax the most that one compaction reads
 */
record CompactionPolicy(long smallRunBytes, long inputBytesMax) {
  /** A run is merged once the newer ones are this many times as large. */
  private static final int TIER_RATIO = 3;

  static final int RUN_COUNT_MAX = 12;

  /**
   * Returns the runs to merge, which are none or at least two.
   *
   * @param runs the store's newest runs, newest first
   * @param complete whether the store has no older run
   */
  List<Run> selectRuns(List<Run> runs, boolean complete) {
    int selectedCount = 0;
    long newerBytes = 0;
    long newerTombstoneCount = 0;
    for (int index = 0; index < runs.size(); index++) {
      Run run = runs.get(index);
      long bytes = run.getDataBytes();
      if (newerBytes + bytes > inputBytesMax) {
        break;
      }
      boolean outgrown =
          bytes <= Math.max(smallRunBytes, newerBytes / TIER_RATIO)
              || runs.size() - index >= RUN_COUNT_MAX;
      boolean mostlyObsolete =
          complete
              && index == runs.size() - 1
              && (newerBytes >= bytes || 2 * newerTombstoneCount >= run.getEntryCount());
      if (index > 0 && (outgrown || mostlyObsolete)) {
        selectedCount = index + 1;
      }
      newerBytes += bytes;
      newerTombstoneCount += run.getTombstoneCount();
    }
    return runs.subList(0, selectedCount);
  }
}
