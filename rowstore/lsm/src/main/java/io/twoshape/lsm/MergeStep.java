package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the lowest key range of a {@link Merge} into the target run. It rewrites only the target's
 * fragments in that range, and never those that no source has a key in, unless they are small.
 */
final class MergeStep {
  private final Merge merge;
  private final List<Fragment> target;
  private final long stepBytes;
  private final byte[] firstKey;
  private final int startIndex;
  private final int endIndex;

  /**
   * Selects the target's fragment of {@code firstKey}, and its neighbours up to {@code stepBytes}.
   *
   * @param firstKey the lowest key of the sources
   */
  MergeStep(Merge merge, List<Fragment> target, ByteSlice firstKey, long stepBytes) {
    this.merge = merge;
    this.target = target;
    this.firstKey = firstKey.toByteArray();
    this.stepBytes = stepBytes;
    int start =
        Keys.findFirstIndex(
            0,
            target.size(),
            index -> firstKey.compareUnsigned(target.get(index).getLastKey()) <= 0);
    int end = Math.min(start + 1, target.size());
    while (start > 0 && sumBytes(start - 1, end) <= stepBytes) {
      start--;
    }
    while (end < target.size() && sumBytes(start, end + 1) <= stepBytes) {
      end++;
    }
    startIndex = start;
    endIndex = end;
  }

  /** Writes the range and returns its last key, or null if {@code stopped} has become true. */
  byte @Nullable [] writeRange(
      RunWriter writer, boolean keepingTombstones, BooleanSupplier stopped) {
    List<Fragment> replaced = target.subList(startIndex, endIndex);

    Cursor cursor =
        new MergeCursor(
            Stream.concat(
                    merge.openCursors(), Stream.of(ChainCursor.openFragments(replaced, Keys.START)))
                .toList());
    // Only after the target's end can a range end at any key.
    long remainingBytes = endIndex < target.size() ? 0 : stepBytes;
    ByteSlice lastKeyMin =
        ByteSlice.of(
            !replaced.isEmpty() && replaced.getLast().hasKeyAfter(firstKey)
                ? replaced.getLast().getLastKey()
                : firstKey);
    while (cursor.advance()) {
      if (stopped.getAsBoolean()) {
        return null;
      }
      if (keepingTombstones || !cursor.tombstone) {
        writer.copyEntry(cursor);
        remainingBytes -= EntryFormat.computeEntryBytes(cursor.key, cursor.value);
      }
      if (remainingBytes <= 0 && Keys.compare(cursor.key, lastKeyMin) >= 0) {
        return cursor.key.toByteArray();
      }
    }
    return Run.findLastKey(merge.sources());
  }

  /** Returns the target with {@code written} in place of the range, or no run if it is empty. */
  List<Run> replaceRange(List<Fragment> written) {
    return Run.joinFragments(
        Stream.of(target.subList(0, startIndex), written, target.subList(endIndex, target.size()))
            .flatMap(List::stream)
            .toList());
  }

  private long sumBytes(int start, int end) {
    return Fragment.sumDataBytes(target.subList(start, end));
  }
}
