package io.twoshape.store.shard;

import io.twoshape.store.state.ShardChange;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a leader's uncommitted writes: a ring in log order, and hash chains from each row to
 * older ones. A chain ends at the first committed row, so a commit needs no lookup.
 */
final class PendingRows {
  private static final int INITIAL_CAPACITY = 8;

  // The row with sequence number n is at index n modulo the capacity, which is a power of two.
  private ShardChange.@Nullable RowChange[] rows = new ShardChange.RowChange[INITIAL_CAPACITY];

  /** The table id in the high half, and the key's hash code in the low half. */
  private long[] tags = new long[INITIAL_CAPACITY];

  private long[] olderSequences = new long[INITIAL_CAPACITY];
  private long[] newestSequencesByBucket = new long[INITIAL_CAPACITY];

  // Sequence numbers start at 1, so that an empty bucket points at a committed row.
  private long firstSequence = 1;
  private long nextSequence = 1;

  void addWrite(ShardChange.Write write) {
    for (ShardChange.RowChange row : write.rows()) {
      if (nextSequence - firstSequence == rows.length) {
        growRing();
      }
      linkRow(nextSequence++, computeTag(write.tableId(), row.key()), row);
    }
  }

  /** Returns the newest uncommitted change of the row, or null if there is none. */
  ShardChange.@Nullable RowChange findRow(int tableId, String key) {
    if (firstSequence == nextSequence) {
      return null;
    }
    long tag = computeTag(tableId, key);
    long sequence = newestSequencesByBucket[computeBucket(tag)];
    while (sequence >= firstSequence) {
      int index = computeIndex(sequence);
      if (tags[index] == tag && Objects.requireNonNull(rows[index]).key().equals(key)) {
        return rows[index];
      }
      sequence = olderSequences[index];
    }
    return null;
  }

  /** Removes {@code write}, which must be the oldest. */
  void removeOldestWrite(ShardChange.Write write) {
    for (int count = write.rows().size(); count > 0; count--) {
      rows[computeIndex(firstSequence++)] = null;
    }
  }

  private void linkRow(long sequence, long tag, ShardChange.@Nullable RowChange row) {
    int index = computeIndex(sequence);
    int bucket = computeBucket(tag);
    rows[index] = row;
    tags[index] = tag;
    olderSequences[index] = newestSequencesByBucket[bucket];
    newestSequencesByBucket[bucket] = sequence;
  }

  private void growRing() {
    ShardChange.@Nullable RowChange[] previousRows = rows;
    long[] previousTags = tags;
    int capacity = 2 * rows.length;
    rows = new ShardChange.RowChange[capacity];
    tags = new long[capacity];
    olderSequences = new long[capacity];
    newestSequencesByBucket = new long[capacity];
    for (long sequence = firstSequence; sequence < nextSequence; sequence++) {
      int index = (int) sequence & (previousRows.length - 1);
      linkRow(sequence, previousTags[index], previousRows[index]);
    }
  }

  private int computeIndex(long sequence) {
    return (int) sequence & (rows.length - 1);
  }

  private int computeBucket(long tag) {
    return computeIndex((tag * 0x9e3779b97f4a7c15L) >>> Integer.SIZE);
  }

  private static long computeTag(int tableId, String key) {
    return (long) tableId << Integer.SIZE | Integer.toUnsignedLong(key.hashCode());
  }
}
