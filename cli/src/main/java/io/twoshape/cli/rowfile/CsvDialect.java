package io.twoshape.cli.rowfile;

import com.google.common.base.CharMatcher;
import io.twoshape.cli.rowfile.CsvCellHandler.Cell;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;

/**
 * Resolves the cells whose meaning depends on the program that wrote a CSV file. If neither the
 * file nor an option decides, it throws {@link RefusalException}. Thread-safe.
 */
final class CsvDialect {
  /** What the start of a file shows about the program that wrote it. */
  enum Origin {
    EXPORT,
    /** It may be an export that a spreadsheet saved again. */
    SPREADSHEET,
    /** It quotes cells, as a text dump does not. */
    CSV_WRITER,
    UNKNOWN
  }

  /** The escapes that PostgreSQL and MySQL write. MySQL's escaped separator ends a cell here. */
  private static final Pattern ESCAPE = Pattern.compile("\\\\([\\\\bfnrtv0\"\n]|$)");

  private static final CharMatcher NEEDS_QUOTES = CharMatcher.anyOf("\"\t\r\n");

  private static final CharMatcher LINE_BREAK = CharMatcher.anyOf("\r\n");

  private final Origin origin;
  private final boolean tabSeparated;
  private final boolean hasVersionColumn;
  private final boolean hasQuotedHeader;
  private final ReadOptions options;
  private final NumberDialect numbers;

  // Each pair is ambiguous together, in any rows, and the later of the two is refused.
  private final AtomicBoolean hasNullMarker = new AtomicBoolean();
  private final AtomicBoolean hasEscape = new AtomicBoolean();
  private final AtomicBoolean hasExportMarker = new AtomicBoolean();
  private final AtomicBoolean hasKeptApostrophe = new AtomicBoolean();

  /** {@code hasExportHeader} is true also for an export whose byte order mark an editor removed. */
  CsvDialect(
      Origin origin,
      char separator,
      boolean hasVersionColumn,
      boolean hasExportHeader,
      boolean hasQuotedHeader,
      ReadOptions options) {
    this.origin = origin;
    this.tabSeparated = separator == '\t';
    this.hasVersionColumn = hasVersionColumn;
    this.hasQuotedHeader = hasQuotedHeader;
    this.options = options;
    numbers =
        new NumberDialect(
            options.decimalSeparator(),
            separator == ';'
                || (tabSeparated && origin != Origin.EXPORT && origin != Origin.UNKNOWN));
    hasExportMarker.set(hasExportHeader);
  }

  /** Returns {@code cell} in the form that {@link CsvCells#decode} reads. */
  Cell resolveCell(Cell cell, Column column) {
    String text = cell.text();
    if (!cell.quoted() && text.equals(options.nullText())) {
      return new Cell("", false);
    }
    if ("".equals(options.nullText()) && CsvCells.isMarker(text)) {
      return new Cell(text, true);
    }
    if (origin != Origin.EXPORT) {
      if (!options.noEscapes()) {
        refuseTextDump(cell, column);
      }
      if (CsvCells.isMarker(text) && !text.equals(CsvCells.NULL)) {
        recordApostropheEvidence(hasExportMarker);
      }
    }
    if ((column.type() == ColumnType.INTEGER || column.type() == ColumnType.DOUBLE)
        && !text.startsWith("'")) {
      return new Cell(numbers.normalizeNumber(text, column), cell.quoted());
    }
    return CsvCells.mayHaveAddedApostrophe(text) && removesApostrophe(column)
        ? new Cell(text.substring(1), true)
        : cell;
  }

  private boolean removesApostrophe(Column column) {
    // Base64 may start with '+', and never has an apostrophe of its own.
    if (column.type() != ColumnType.TEXT) {
      return true;
    }
    if (options.apostrophes() != null) {
      return options.apostrophes() == ReadOptions.Apostrophes.REMOVE;
    }
    if (origin == Origin.EXPORT || hasVersionColumn) {
      return true;
    }
    recordApostropheEvidence(hasKeptApostrophe);
    return false;
  }

  private void recordApostropheEvidence(AtomicBoolean flag) {
    setFlag(flag);
    if (hasKeptApostrophe.get() && (hasExportMarker.get() || origin == Origin.SPREADSHEET)) {
      throw FileColumns.createRefusal(
          "the file may be an edited export, and has a leading apostrophe that export may have added;"
              + " give --apostrophes remove if it is an export, and otherwise --apostrophes keep");
    }
  }

  private void refuseTextDump(Cell cell, Column column) {
    String text = cell.text();
    if (text.indexOf('\\') >= 0) {
      if (!cell.quoted() && text.equals(CsvCells.NULL)) {
        setFlag(hasNullMarker);
      } else if (ESCAPE.matcher(text).find()) {
        if (tabSeparated) {
          throw createDumpRefusal("a backslash escape in column '" + column.name() + "'");
        }
        setFlag(hasEscape);
      }
      if (hasEscape.get() && hasNullMarker.get()) {
        throw createDumpRefusal("backslash escapes and \\N");
      }
    }
    // Without quoting, two quotes in different rows would enclose the rows between them.
    if (tabSeparated && text.indexOf('\t') >= 0 && LINE_BREAK.matchesAnyOf(text)) {
      throw createDumpRefusal(
          "a quoted cell in column '" + column.name() + "' that may enclose other rows");
    }
    boolean mayBeDump = tabSeparated && origin == Origin.UNKNOWN;
    if (mayBeDump
        && column.type() == ColumnType.TEXT
        && cell.quoted()
        && !text.isEmpty()
        && NEEDS_QUOTES.matchesNoneOf(text)) {
      throw createDumpRefusal(
          "quotes in column '" + column.name() + "' that may be part of the text");
    }
    // R quotes its header and all text, and writes a missing value as NA.
    if (!cell.quoted()
        && (text.equals(TextDumpReader.MYSQL_CLIENT_NULL) || (hasQuotedHeader && text.equals("NA")))
        && options.nullText() == null) {
      String evidence = "the word " + text + " in column '" + column.name() + "'";
      throw mayBeDump
          ? createDumpRefusal(evidence)
          : FileColumns.createRefusal(
              "the file has "
                  + evidence
                  + "; give --null "
                  + text
                  + " if it means null, or --no-escapes if it is text");
    }
  }

  /** Reads first, since a write for every cell would make the threads share a cache line. */
  private static void setFlag(AtomicBoolean flag) {
    if (!flag.get()) {
      flag.set(true);
    }
  }

  private static RefusalException createDumpRefusal(String evidence) {
    return FileColumns.createRefusal(
        "the file has "
            + evidence
            + "; "
            + FormatHints.TEXT_DUMP
            + ", or --no-escapes if it is not a dump");
  }
}
