package io.twoshape.cli.rowfile;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Shape;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Writes comma-separated values with a header line. */
final class CsvRowWriter implements RowWriter {
  /**
   * Some spreadsheets also split at these characters, which could start a formula in mid-cell.
   * Blank text is quoted so that its row differs from a blank row.
   */
  private static final QuoteStrategy QUOTE_STRATEGY =
      new QuoteStrategy() {
        @Override
        public boolean quoteValue(int lineNumber, int fieldIndex, String value) {
          return value.indexOf(';') >= 0
              || value.indexOf('\t') >= 0
              || value.indexOf(',') >= 0
              || value.isBlank();
        }
      };

  /** Without it, Excel decodes the file in the system's legacy code page. */
  private static final String BYTE_ORDER_MARK = "\ufeff";

  private final OutputStream output;
  private final CsvWriter writer;
  private final List<String> names;

  CsvRowWriter(OutputStream output, Shape shape, char separator) {
    this.output = output;
    writer =
        CsvWriter.builder()
            .fieldSeparator(separator)
            .lineDelimiter(LineDelimiter.LF)
            .quoteStrategy(QUOTE_STRATEGY)
            .build(output);
    names = shape.getColumnNames();
  }

  @Override
  public void writeHeader() throws IOException {
    output.write(BYTE_ORDER_MARK.getBytes(StandardCharsets.UTF_8));
    writer.writeRecord(names);
  }

  @Override
  public void writeRow(Row row) {
    String[] cells = new String[names.size()];
    Arrays.setAll(cells, i -> CsvCells.encode(row, names.get(i)));
    writer.writeRecord(cells);
  }

  @Override
  public void flush() throws IOException {
    writer.flush();
  }
}
