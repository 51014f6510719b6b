package io.twoshape.store.maintenance;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Identifies a replica's rows at one position. A replica that lacks some writes has a wrong row
 * count or else a lower {@code versionSum}, because those writes were later than all its outdated
 * rows.
 *
 * @param versionHistogram the row counts of equal ranges of versions, up to that position
 * @param countsMatch whether each table has as many rows as its logged writes have counted
 */
public record RowSummary(List<Long> versionHistogram, boolean countsMatch, long versionSum) {
  /**
   * Returns whether {@code other} has later rows in place of earlier ones. Unlike {@code
   * countsMatch}, this holds also if an outdated leader has logged wrong counts.
   */
  public boolean isSupersededBy(RowSummary other) {
    List<Integer> signs =
        IntStream.range(0, versionHistogram.size())
            .mapToObj(
                index ->
                    Long.signum(versionHistogram.get(index) - other.versionHistogram.get(index)))
            .filter(sign -> sign != 0)
            .toList();
    return signs.contains(1) && signs.getLast() < 0;
  }
}
