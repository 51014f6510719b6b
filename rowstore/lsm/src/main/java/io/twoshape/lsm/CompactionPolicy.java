package io.twoshape.lsm;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a store's newest runs to merge. It keeps the files of a large store under 1.5
 * times their fully compacted size: at most a quarter is replaced entries, and one step of a merge
 * adds about an eighth. The measurements are in journal/range-split-runs.md.
 *
 * @param sectionBytes the unit of all absolute sizes, which are uncompressed ones
 */
record CompactionPolicy(int sectionBytes, RowCompression compression) {
  static final int RUN_COUNT_MAX = 12;

  /** A run is merged once the newer ones are this many times as large. */
  private static final int TIER_RATIO = 3;

  /** The oldest run is merged once the newer ones may replace this fraction of it. */
  private static final int REPLACED_DIVISOR = 4;

  /** Deleting a fifth of the rows leaves the same ratio of stored to live bytes. */
  private static final int DELETED_DIVISOR = 5;

  private static final int FRAGMENT_DIVISOR = 8;

  /** A run up to this size joins any newer one, so a small store is one file. */
  private static final long SMALL_RUN_SECTION_COUNT = 2;

  /** Saving less space than this is not worth more files or more writes. */
  private static final long SLACK_SECTION_COUNT = 256;

  CompactionPolicy(LsmSettings settings) {
    this(settings.sectionBytes(), settings.compression());
  }

  long computeFragmentBytesMax(long storeBytes) {
    return Math.max(getSlackBytes(), storeBytes / FRAGMENT_DIVISOR);
  }

  /** Returns whether the compactions of a store with {@code runs} must not be slowed. */
  boolean isBehind(List<Run> runs) {
    long oldestBytes = runs.getLast().getDataBytes();
    long newerBytes = weighNewerRuns(runs.subList(0, runs.size() - 1), runs.getLast());
    long thresholdBytes = Math.max(getSlackBytes(), oldestBytes / REPLACED_DIVISOR);
    return runs.size() >= RUN_COUNT_MAX
        || newerBytes > thresholdBytes + Math.max(getSlackBytes(), thresholdBytes / 8);
  }

  /**
   * Returns the merge that is due, or null.
   *
   * @param runs all of the store's runs, newest first
   * @param freeCount how many of the newest it may use
   */
  @Nullable Merge selectMerge(List<Run> runs, int freeCount) {
    Merge intoOldest =
        freeCount > 1 && freeCount == runs.size()
            ? selectMergeInto(runs.getLast(), runs.subList(0, freeCount - 1))
            : null;
    return intoOldest != null ? intoOldest : selectTierMerge(runs, freeCount);
  }

  private @Nullable Merge selectTierMerge(List<Run> runs, int freeCount) {

    int sourceCount = 0;
    long newerBytes = 0;
    for (int index = 0; index < freeCount; index++) {
      long bytes = runs.get(index).getDataBytes();
      boolean outgrown =
          bytes <= Math.max(SMALL_RUN_SECTION_COUNT * sectionBytes, newerBytes / TIER_RATIO);
      newerBytes += bytes;
      if (outgrown || runs.size() - index >= RUN_COUNT_MAX) {
        sourceCount = index;
      }
    }
    return sourceCount == 0 ? null : new Merge(runs.subList(0, sourceCount), null);
  }

  private @Nullable Merge selectMergeInto(Run oldest, List<Run> newer) {
    long oldestBytes = oldest.getDataBytes();
    long entryCount = newer.stream().mapToLong(Run::getEntryCount).sum();
    // The second estimate is for deletes, and for small values that replace large ones.
    long replacedBytes =
        Math.max(weighNewerRuns(newer, oldest), oldestBytes / oldest.getEntryCount() * entryCount);
    if (replacedBytes >= Math.clamp(getSlackBytes(), oldestBytes / REPLACED_DIVISOR, oldestBytes)) {
      return new Merge(newer, null);
    }
    List<Fragment> fragments = oldest.getFragments();
    int deletedCount = countDeletedFragments(oldest, newer);
    return deletedCount == 0
        ? null
        : new Merge(
            newer,
            deletedCount == fragments.size() ? null : fragments.get(deletedCount - 1).getLastKey());
  }

  /**
   * Returns the length of the longest prefix of fragments that has enough deleted rows for a merge.
   * Retention jobs delete the lowest keys, and a scan starts there.
   */
  private static int countDeletedFragments(Run oldest, List<Run> newer) {
    List<Fragment> fragments = oldest.getFragments();
    long[] tombstoneCounts = new long[fragments.size()];
    newer.stream()
        .flatMap(run -> run.getFragments().stream())
        .filter(fragment -> fragment.getTombstoneCount() > 0)
        .flatMap(fragment -> fragment.listExtents().stream())
        .forEach(
            extent -> {
              int index =
                  Math.min(oldest.findFragmentIndex(extent.lastKey()), fragments.size() - 1);
              tombstoneCounts[index] += extent.tombstoneCount();
            });
    int prefixLength = 0;
    long excessCount = 0;
    for (int index = 0; index < fragments.size(); index++) {
      excessCount +=
          DELETED_DIVISOR * tombstoneCounts[index] - fragments.get(index).getEntryCount();
      prefixLength = excessCount >= 0 ? index + 1 : prefixLength;
    }
    return prefixLength;
  }

  /** Returns the size of {@code newer}, or more if they compress worse than {@code oldest}. */
  private long weighNewerRuns(List<Run> newer, Run oldest) {
    if (compression != RowCompression.ALL) {
      return Run.sumDataBytes(newer);
    }
    double compressionRatio = (double) oldest.getDataBytes() / Run.sumStoredBytes(List.of(oldest));
    return Math.max(Run.sumDataBytes(newer), (long) (Run.sumStoredBytes(newer) * compressionRatio));
  }

  private long getSlackBytes() {
    return SLACK_SECTION_COUNT * sectionBytes;
  }
}
