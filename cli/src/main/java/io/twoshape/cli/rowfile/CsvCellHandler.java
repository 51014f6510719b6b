package io.twoshape.cli.rowfile;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import java.util.ArrayList;
import java.util.List;

/** Collects each record's cells with their quoting, which FastCSV's own records omit. */
final class CsvCellHandler extends AbstractBaseCsvCallbackHandler<CsvCellHandler.CellRecord> {
  record Cell(String text, boolean quoted) {}

  /** {@code line} counts from 1 at the start of the parsed text. */
  record CellRecord(long line, List<Cell> cells) {}

  private final boolean padded;
  private List<Cell> cells = new ArrayList<>();

  /** If {@code padded}, the space after each separator is removed. */
  CsvCellHandler(boolean padded) {
    this.padded = padded;
  }

  @Override
  protected void handleBegin(long line) {
    cells = new ArrayList<>(cells.size());
  }

  @Override
  protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
    int paddingLength =
        padded && index > 0 && !quoted && length > 0 && buffer[offset] == ' ' ? 1 : 0;
    cells.add(new Cell(new String(buffer, offset + paddingLength, length - paddingLength), quoted));
  }

  @Override
  protected CellRecord buildRecord() {
    return new CellRecord(getStartingLineNumber(), cells);
  }
}
