package io.twoshape.cli.rowfile;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.twoshape.cli.rowfile.CsvCellHandler.Cell;
import io.twoshape.cli.rowfile.CsvCellHandler.CellRecord;
import io.twoshape.cli.rowfile.CsvDialect.Origin;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.input.InvalidInputException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads values separated by commas, semicolons, tabs or bars, under a header of column names. */
final class CsvRowReader implements RowReader {
  private static final String SEPARATORS = ",;\t|";
  private static final Pattern SEPARATOR = Pattern.compile("[" + SEPARATORS + "] ?");

  /** Excel's optional first line, such as {@code sep=;}, without the separator that it names. */
  private static final String SEPARATOR_DECLARATION = "sep=";

  /** In FastCSV's messages, which count from the start of a block. */
  private static final Pattern LINE_NUMBER = Pattern.compile("(?<=line )\\d+");

  private static final Pattern ROW_NUMBER = Pattern.compile("0|[1-9]\\d{0,17}");
  private static final int TITLE_ROW_COUNT_MAX = 20;

  /** A record whose only text is in its first cell, which group 1 or 2 holds. */
  private static final Pattern SINGLE_CELL =
      Pattern.compile("(?:\"([^\"]*+)\"|([^" + SEPARATORS + "\"]*+))[" + SEPARATORS + "\\s]*+");

  private final String fileName;
  private final BlockReader blocks;

  /** With its padding, if it has any. */
  private final String separator;

  private final FileColumns columns;
  private final Origin origin;
  private final CsvDialect dialect;

  CsvRowReader(String fileName, InputStream input, Shape shape, ReadOptions options) {
    this.fileName = fileName;
    blocks = new BlockReader(fileName, input);
    TextBlock block = readLeadingRecord(SEPARATORS);
    for (int count = 0;
        count < TITLE_ROW_COUNT_MAX && isTitle(block.decodeText(), shape);
        count++) {
      block = Objects.requireNonNullElse(blocks.readBlock(1, SEPARATORS), block);
    }
    // No column name contains a separator, so the first one in the header is the file's.
    Matcher match = SEPARATOR.matcher(block.decodeText());
    separator = match.find() ? match.group() : ",";
    List<CellRecord> records = parseRecords(block, true);
    while (records.isEmpty()
        || records.getFirst().cells().getFirst().text().equalsIgnoreCase(SEPARATOR_DECLARATION)) {
      block = readLeadingRecord(separator.substring(0, 1));
      records = parseRecords(block, true);
    }
    List<String> names = records.getFirst().cells().stream().map(Cell::text).toList();
    String header = block.decodeText();
    columns =
        FileColumns.resolveHeader(
            shape,
            names,
            fileName,
            block.firstLine(),
            FileColumns.describeMissingHeader(shape) + FormatHints.describeFirstLine(header));
    origin = inferOrigin(header, names, shape);
    dialect =
        new CsvDialect(
            origin,
            separator.charAt(0),
            names.contains(FileShape.VERSION.name()),
            names.equals(
                shape.getColumnNames().stream()
                    .filter(name -> !name.equals(FileShape.VERSION.name()))
                    .toList()),
            header.indexOf('"') >= 0,
            options);
  }

  @Override
  public @Nullable Chunk readChunk() {
    TextBlock block = blocks.readBlock(BlockReader.RECORD_COUNT_MAX, separator.substring(0, 1));
    return block == null ? null : action -> decodeRows(block, action);
  }

  /** {@link BlockReader} must agree with this parser on where a record ends. */
  static CsvReader<CellRecord> createParser(String text, String separator) {
    return CsvReader.builder()
        .fieldSeparator(separator.charAt(0))
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .trimWhitespacesAroundQuotes(true)
        .build(new CsvCellHandler(separator.endsWith(" ")), text);
  }

  /** A separator declaration and the comment of an SQL script are not titles. */
  private static boolean isTitle(String record, Shape shape) {
    Matcher match = SINGLE_CELL.matcher(record);
    if (!match.matches()) {
      return false;
    }
    String text = Objects.requireNonNullElse(match.group(1), match.group(2));
    return !text.equalsIgnoreCase(SEPARATOR_DECLARATION)
        && !FormatHints.isSqlComment(text)
        && !FileColumns.normalizeName(text).equalsIgnoreCase(shape.columns().getFirst().name());
  }

  /** Spreadsheets that write a byte order mark end lines with CRLF, and export does not. */
  private Origin inferOrigin(String header, List<String> names, Shape shape) {
    boolean isPlain = header.indexOf('"') < 0 && header.indexOf('\r') < 0;
    if (!blocks.hasByteOrderMark()) {
      return isPlain ? Origin.UNKNOWN : Origin.CSV_WRITER;
    }
    List<String> columnNames = shape.getColumnNames();
    return isPlain
            && names.getFirst().equals(columnNames.getFirst())
            && columnNames.containsAll(names)
        ? Origin.EXPORT
        : Origin.SPREADSHEET;
  }

  private boolean isTabSeparated() {
    return separator.charAt(0) == '\t';
  }

  private TextBlock readLeadingRecord(String separators) {
    TextBlock block;
    do {
      block = blocks.readBlock(1, separators);
      if (block == null) {
        throw new InvalidInputException(fileName, 1, "the file is empty; expected a header");
      }
    } while (block.decodeText().isBlank());
    return block;
  }

  private void decodeRows(TextBlock block, ObjLongConsumer<Row> action) {
    // Export writes no blank rows, and release 0.1.0 did not quote a blank key.
    for (CellRecord record : parseRecords(block, origin != Origin.EXPORT)) {
      long line = block.firstLine() - 1 + record.line();
      block.runAtLine(line, () -> action.accept(decodeRow(record.cells(), line), line));
    }
    if (origin == Origin.EXPORT) {
      block.requireFinalLineFeed();
    }
  }

  /**
   * Returns the records that have some text, besides unquoted white space if {@code
   * skipsWhiteSpace}.
   */
  private List<CellRecord> parseRecords(TextBlock block, boolean skipsWhiteSpace) {
    try {
      return createParser(block.decodeText(), separator).stream()
          .filter(record -> hasText(record.cells(), skipsWhiteSpace))
          .toList();
    } catch (CsvParseException e) {
      String reason =
          e.getMessage() + (e.getCause() == null ? "" : ": " + e.getCause().getMessage());
      throw new InvalidInputException(
          fileName,
          0,
          "invalid CSV: "
              + LINE_NUMBER
                  .matcher(reason)
                  .replaceAll(
                      number ->
                          Long.toString(block.firstLine() - 1 + Long.parseLong(number.group())))
              + (isTabSeparated() ? "; " + FormatHints.TEXT_DUMP : ""));
    }
  }

  private static boolean hasText(List<Cell> cells, boolean skipsWhiteSpace) {
    for (Cell cell : cells) {
      if (!((skipsWhiteSpace && !cell.quoted()) ? cell.text().isBlank() : cell.text().isEmpty())) {
        return true;
      }
    }
    return false;
  }

  /** Refuses a number that is too large for its line. It may be data, such as a postal code. */
  private boolean isRowNumber(String text, long line) {
    if (columns.findColumn(0, true) != null || !ROW_NUMBER.matcher(text).matches()) {
      return false;
    }
    if (Long.parseLong(text) >= line) {
      throw FileColumns.createRefusal(
          "the first column has no name, and its numbers may be data or the row numbers of a filtered or sorted data frame; name or remove that column (pandas: index=False; R: row.names=FALSE)");
    }
    return true;
  }

  private Row decodeRow(List<Cell> cells, long line) {
    Row.Builder row = Row.builder();
    for (int i = 0; i < cells.size(); i++) {
      Cell cell = cells.get(i);
      // pandas and R write their row numbers in a first column without a name.
      Column column =
          columns.findColumn(
              i, cell.text().isBlank() || (i == 0 && isRowNumber(cell.text(), line)));
      if (column != null) {
        Cell resolved = dialect.resolveCell(cell, column);
        CsvCells.decode(resolved.text(), resolved.quoted(), column, row);
      }
    }
    columns.requireAllColumns(cells.size());
    return row.build();
  }
}
