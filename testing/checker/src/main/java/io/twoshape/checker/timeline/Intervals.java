package io.twoshape.checker.timeline;

import java.util.Map;
import java.util.TreeMap;

/** A union of closed time intervals. */
public final class Intervals {
  private final TreeMap<Long, Long> endsByStart = new TreeMap<>();
  private int count;

  /** Adds an interval that starts no earlier than those added before. */
  void addInterval(long startMicros, long endMicros) {
    count++;
    Map.Entry<Long, Long> last = endsByStart.lastEntry();
    endsByStart.merge(
        last != null && last.getValue() >= startMicros ? last.getKey() : startMicros,
        endMicros,
        Math::max);
  }

  public boolean overlapsInterval(long startMicros, long endMicros) {
    Map.Entry<Long, Long> candidate = endsByStart.floorEntry(endMicros);
    return candidate != null && candidate.getValue() >= startMicros;
  }

  /** Returns the number of intervals added, before merging. */
  public int getCount() {
    return count;
  }
}
