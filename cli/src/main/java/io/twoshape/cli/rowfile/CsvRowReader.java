package io.twoshape.cli.rowfile;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import de.siegmar.fastcsv.reader.FieldModifiers;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.format.ColumnValues;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.input.TextFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads values separated by commas, semicolons, tabs or bars, under a header of column names. */
final class CsvRowReader implements RowReader {
  private static final Pattern SEPARATOR = Pattern.compile("[,;\t|] ?");

  /** Excel's optional first line, such as {@code sep=;}, without the separator that it names. */
  private static final String SEPARATOR_DECLARATION = "sep=";

  private static final int LOOKAHEAD_LENGTH = 4096;

  /** Removes the space after a separator, in a file whose header has such a space. */
  private static final FieldModifier REMOVE_PADDING =
      new FieldModifier() {
        @Override
        public String modify(long line, int index, boolean quoted, String cell) {
          return index > 0 && !quoted && cell.startsWith(" ") ? cell.substring(1) : cell;
        }
      };

  private final String fileName;
  private final Iterator<CsvRecord> records;

  /** Null for a header cell without a name, which spreadsheets write for unused columns. */
  private final List<@Nullable Column> columns = new ArrayList<>();

  CsvRowReader(String fileName, InputStream input, Shape shape) {
    this.fileName = fileName;
    BufferedReader text = new BufferedReader(new ReadAheadReader(TextFiles.createReader(input)));
    String separator = findSeparator(text);
    FieldModifier modifier = separator.endsWith(" ") ? REMOVE_PADDING : FieldModifiers.NOP;
    records =
        CsvReader.builder()
            .fieldSeparator(separator.charAt(0))
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .allowUnclosedQuote(false)
            .trimWhitespacesAroundQuotes(true)
            .maxBufferSize(Limits.REQUEST_BYTES_MAX)
            .build(CsvRecordHandler.builder().fieldModifier(modifier).build(), text)
            .iterator();
    CsvRecord header = readRecord();
    if (header != null && header.getField(0).equalsIgnoreCase(SEPARATOR_DECLARATION)) {
      header = readRecord();
    }
    if (header == null) {
      throw new InvalidInputException(fileName, 1, "the file is empty; expected a header");
    }
    resolveColumns(shape, header);
  }

  @Override
  public @Nullable RawRow readNext() {
    CsvRecord record = readRecord();
    if (record == null) {
      return null;
    }
    int length = 0;
    for (int i = 0; i < record.getFieldCount(); i++) {
      length += record.getField(i).length();
    }
    return new RawRow(
        fileName, record.getStartingLineNumber(), length, () -> decodeRow(record.getFields()));
  }

  /** No column name contains a separator, so the first one in the header is the file's. */
  private String findSeparator(BufferedReader text) {
    char[] start = new char[LOOKAHEAD_LENGTH];
    try {
      text.mark(LOOKAHEAD_LENGTH);
      int length = Math.max(0, text.read(start));
      text.reset();
      String header =
          new String(start, 0, length)
              .lines()
              .filter(line -> !line.isBlank())
              .findFirst()
              .orElse("");
      return SEPARATOR.matcher(header).results().map(MatchResult::group).findFirst().orElse(",");
    } catch (IOException e) {
      throw TextFiles.describeFailure(fileName, e);
    }
  }

  /** Returns the next record that has a non-blank cell. */
  private @Nullable CsvRecord readRecord() {
    try {
      while (records.hasNext()) {
        CsvRecord record = records.next();
        if (!record.getField(0).isBlank()
            || !record.getFields().stream().allMatch(String::isBlank)) {
          return record;
        }
      }
      return null;
    } catch (UncheckedIOException e) {
      throw TextFiles.describeFailure(fileName, Objects.requireNonNull(e.getCause()));
    } catch (CsvParseException e) {
      throw new InvalidInputException(
          fileName,
          0,
          "invalid CSV: "
              + e.getMessage()
              + (e.getCause() == null ? "" : ": " + e.getCause().getMessage()));
    }
  }

  private void resolveColumns(Shape shape, CsvRecord header) {
    List<String> names =
        header.getFields().stream()
            .map(name -> name.strip().replace(' ', '_').replace('-', '_'))
            .toList();
    long line = header.getStartingLineNumber();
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
