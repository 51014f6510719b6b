package io.twoshape.simulator.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts how often named paths are reached. */
public final class Coverage {
  private final Map<String, Long> counts = new HashMap<>();

  public void count(String path) {
    counts.merge(path, 1L, Long::sum);
  }

  public void addCounts(Coverage other) {
    other.counts.forEach((path, count) -> counts.merge(path, count, Long::sum));
  }

  /** Returns the counts, sorted by path. */
  public Map<String, Long> getCounts() {
    return new TreeMap<>(counts);
  }
}
