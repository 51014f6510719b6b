package io.twoshape.raft.log;

import java.util.List;

/** One or more consecutive entries of one term, which follow {@code base}. */
public record EntryBatch(LogPosition base, List<Entry> entries) {
  /** The bytes of log that one disk read fetches, and that one message carries. */
  public static final int BYTES_TARGET = 256 << 10;

  public static long countCommandBytes(List<Entry> entries) {
    long byteCount = 0;
    for (int i = 0; i < entries.size(); i++) {
      byteCount += entries.get(i).command().length;
    }
    return byteCount;
  }

  /** Returns the entries after {@code afterIndex} and up to {@code throughIndex}: at least one. */
  EntryBatch selectRange(long afterIndex, long throughIndex) {
    int start = Math.clamp(afterIndex - base.index(), 0, entries.size());
    return new EntryBatch(
        start == 0 ? base : new LogPosition(entries.getFirst().term(), afterIndex),
        entries.subList(start, Math.clamp(throughIndex - base.index(), start, entries.size())));
  }
}
