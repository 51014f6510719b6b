package io.twoshape.cli.rowfile;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import de.siegmar.fastcsv.reader.FieldModifiers;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.format.ColumnValues;
import io.twoshape.plan.input.InvalidInputException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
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

  /** Removes the space after a separator, in a file whose header has such a space. */
  private static final FieldModifier REMOVE_PADDING =
      new FieldModifier() {
        @Override
        public String modify(long line, int index, boolean quoted, String cell) {
          return index > 0 && !quoted && cell.startsWith(" ") ? cell.substring(1) : cell;
        }
      };

  private final String fileName;
  private final BlockReader blocks;

  /** With its padding, if it has any. */
  private final String separator;

  /** Null for a header cell without a name, which spreadsheets write for unused columns. */
  private final List<@Nullable Column> columns = new ArrayList<>();

  CsvRowReader(String fileName, InputStream input, Shape shape) {
    this.fileName = fileName;
    blocks = new BlockReader(fileName, input);
    TextBlock block = readLeadingRecord(SEPARATORS);
    // No column name contains a separator, so the first one in the header is the file's.
    Matcher match = SEPARATOR.matcher(block.decodeText());
    separator = match.find() ? match.group() : ",";
    List<CsvRecord> header = parseRecords(block);
    while (header.isEmpty()
        || header.getFirst().getField(0).equalsIgnoreCase(SEPARATOR_DECLARATION)) {
      block = readLeadingRecord(separator.substring(0, 1));
      header = parseRecords(block);
    }
    resolveColumns(shape, header.getFirst(), block.firstLine());
  }

  @Override
  public @Nullable Chunk readChunk() {
    TextBlock block = blocks.readBlock(BlockReader.RECORD_COUNT_MAX, separator.substring(0, 1));
    return block == null ? null : action -> decodeRows(block, action);
  }

  /** {@link BlockReader} must agree with this parser on where a record ends. */
  static CsvReader<CsvRecord> createParser(String text, String separator) {
    FieldModifier modifier = separator.endsWith(" ") ? REMOVE_PADDING : FieldModifiers.NOP;
    return CsvReader.builder()
        .fieldSeparator(separator.charAt(0))
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .trimWhitespacesAroundQuotes(true)
        .build(CsvRecordHandler.builder().fieldModifier(modifier).build(), text);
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
    for (CsvRecord record : parseRecords(block)) {
      long line = block.firstLine() - 1 + record.getStartingLineNumber();
      block.runAtLine(line, () -> action.accept(decodeRow(record.getFields()), line));
    }
  }

  /** Returns the records that have a non-blank cell. Their line numbers start at 1. */
  private List<CsvRecord> parseRecords(TextBlock block) {
    try {
      return createParser(block.decodeText(), separator).stream()
          .filter(
              record ->
                  !record.getField(0).isBlank()
                      || !record.getFields().stream().allMatch(String::isBlank))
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
                          Long.toString(block.firstLine() - 1 + Long.parseLong(number.group()))));
    }
  }

  private void resolveColumns(Shape shape, CsvRecord header, long line) {
    List<String> names =
        header.getFields().stream()
            .map(name -> name.strip().replace(' ', '_').replace('-', '_'))
            .toList();
    // Checked first, so that the errors below never quote the values of a file without a header.
    String keyName = shape.columns().getFirst().name();
    if (names.stream().noneMatch(keyName::equalsIgnoreCase)) {
      throw new InvalidInputException(
          fileName,
          line,
          "the first row must be a header that names the key column '" + keyName + "'");
    }
    for (String name : names) {
      Column column =
          shape.columns().stream()
              .filter(candidate -> candidate.name().equalsIgnoreCase(name))
              .findFirst()
              .orElse(null);
      if (column == null && !name.isEmpty()) {
        throw new InvalidInputException(
            fileName, line, ColumnValues.createUnknownColumnError(shape, name).getMessage());
      }
      if (column != null && columns.contains(column)) {
        throw new InvalidInputException(fileName, line, "duplicate column '" + name + "'");
      }
      columns.add(column);
    }
  }

  private Row decodeRow(List<String> cells) {
    Row.Builder row = Row.builder();
    for (int i = 0; i < Math.max(cells.size(), columns.size()); i++) {
      Column column = i < columns.size() ? columns.get(i) : null;
      if (column != null && i < cells.size()) {
        CsvCells.decode(cells.get(i), column, row);
      } else if (column != null) {
        throw new RefusalException(
            ErrorCode.BAD_REQUEST, "the row ends before column '" + column.name() + "'");
      } else if (i < cells.size() && !cells.get(i).isBlank()) {
        throw new RefusalException(
            ErrorCode.BAD_REQUEST,
            "cell "
                + (i + 1)
                + " has no column in the header; quote any value that contains the separator");
      }
    }
    return row.build();
  }
}
