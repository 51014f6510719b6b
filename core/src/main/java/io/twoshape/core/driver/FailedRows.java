package io.twoshape.core.driver;

import java.util.List;
import java.util.stream.Stream;

/**
 * A count of rows that failed a check.
 *
 * @param sampleKeys the keys of the first few
 * @param firstReason why the first of them failed
 */
public record FailedRows(long count, List<String> sampleKeys, String firstReason) {
  public static final FailedRows NONE = new FailedRows(0, List.of(), "");
  private static final int SAMPLE_KEY_COUNT_MAX = 10;

  public FailedRows addRow(String key, String reason) {
    return add(new FailedRows(1, List.of(key), reason));
  }

  public FailedRows add(FailedRows other) {
    return new FailedRows(
        count + other.count,
        Stream.concat(sampleKeys.stream(), other.sampleKeys.stream())
            .limit(SAMPLE_KEY_COUNT_MAX)
            .toList(),
        count == 0 ? other.firstReason : firstReason);
  }

  /** Returns text of the form "2 rows (a, b); row a: reason". There must be at least one row. */
  public String formatSummary() {
    return count
        + (count == 1 ? " row (" : " rows (")
        + String.join(", ", sampleKeys)
        + (count > sampleKeys.size() ? ", ..." : "")
        + "); row "
        + sampleKeys.get(0)
        + ": "
        + firstReason
        + "; 'migrate rows --failed' lists all of them";
  }
}
