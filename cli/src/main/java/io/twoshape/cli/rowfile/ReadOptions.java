package io.twoshape.cli.rowfile;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the user states about a file, where its content may not show it.
 *
 * @param columnNames the columns of a text dump that has no header; otherwise empty
 * @param noEscapes whether a CSV file is known not to be a text dump
 * @param apostrophes null to decide by whether export wrote the CSV file
 * @param nullText if not null, the unquoted CSV cell that is null; if empty, the markers are text
 * @param decimalSeparator null to refuse a CSV number whose value depends on it
 */
public record ReadOptions(
    List<String> columnNames,
    boolean noEscapes,
    @Nullable Apostrophes apostrophes,
    @Nullable String nullText,
    @Nullable DecimalSeparator decimalSeparator) {
  public static final ReadOptions DEFAULT = new ReadOptions(List.of(), false, null, null, null);

  /** The other of the two groups digits. */
  public enum DecimalSeparator {
    POINT,
    COMMA
  }

  /** What happens to an apostrophe that export could have added. */
  public enum Apostrophes {
    KEEP,
    REMOVE
  }
}
