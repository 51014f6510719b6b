package io.twoshape.store.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The committed changes that the standby may lack. Every replica keeps them, so the stream survives
 * a leader change.
 */
public final class RetainedChanges {
  /** The memory that a node's shards share. */
  public static final class Budget {
    private final long bytesMax;
    private long usedBytes;
    private int holderCount;

    public Budget(long bytesMax) {
      this.bytesMax = bytesMax;
    }

    boolean isHalfFull() {
      return usedBytes > bytesMax / 2;
    }
  }

  /**
   * A change with its commit time on this node, and the total size of the changes retained before
   * it.
   */
  record Entry(byte[] encoded, long commitNanos, long byteOffset) {}

  private static final int ENTRY_OVERHEAD_BYTES = 56;

  private final Budget budget;
  // A trimmed entry is null until the list is compacted.
  private final List<@Nullable Entry> entries = new ArrayList<>();
  private int trimmedCount;
  private long firstPosition = 1;
  private long endOffset;
  private long usedBytes;

  public RetainedChanges(Budget budget) {
    this.budget = budget;
  }

  /**
   * Adds the change at {@code position}. Past the budget, a shard with more than its share drops
   * its oldest changes.
   */
  public void add(long position, byte[] encoded, long commitNanos) {
    if (position != getEndPosition()) {
      reset(position - 1);
    }
    entries.add(new Entry(encoded, commitNanos, endOffset));
    endOffset += encoded.length;
    changeUsage(encoded.length + ENTRY_OVERHEAD_BYTES);
    while (budget.usedBytes > budget.bytesMax && usedBytes * budget.holderCount > budget.bytesMax) {
      trimThrough(firstPosition);
    }
  }

  public void trimThrough(long position) {
    for (; firstPosition <= position && trimmedCount < entries.size(); firstPosition++) {
      changeUsage(
          -Objects.requireNonNull(entries.set(trimmedCount++, null)).encoded.length
              - ENTRY_OVERHEAD_BYTES);
    }
    if (trimmedCount > entries.size() / 2) {
      entries.subList(0, trimmedCount).clear();
      trimmedCount = 0;
    }
  }

  /** Drops everything. The next change follows {@code position}. */
  public void reset(long position) {
    trimThrough(Long.MAX_VALUE);
    firstPosition = position + 1;
  }

  /** Returns whether every committed change after {@code position} is here. */
  boolean covers(long position) {
    return position + 1 >= firstPosition;
  }

  /** Returns the position after the last change. */
  long getEndPosition() {
    return firstPosition + entries.size() - trimmedCount;
  }

  Entry get(long position) {
    return Objects.requireNonNull(
        entries.get(Math.toIntExact(position - firstPosition) + trimmedCount));
  }

  private void changeUsage(int bytes) {
    budget.holderCount += Long.signum(usedBytes + bytes) - Long.signum(usedBytes);
    usedBytes += bytes;
    budget.usedBytes += bytes;
  }
}
