package io.twoshape.cli.rowfile;

import io.twoshape.plan.input.InvalidInputException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits one block of a text dump into unescaped cells. They are bytes, as MySQL's BLOBs are. */
final class TextDumpScanner {
  // The characters after a backslash, and what each stands for.
  private static final String POSTGRES_ESCAPES = "\\bfnrtv";
  private static final String POSTGRES_VALUES = "\\\b\f\n\r\t\u000b";
  private static final String MYSQL_ESCAPES = "\\0bnrtZ\t\n";
  private static final String MYSQL_VALUES = "\\\0\b\n\r\t\u001a\t\n";

  private final boolean isMysql;
  private final String fileName;
  private final byte[] bytes;
  private final int end;
  private int offset;
  private long line;

  TextDumpScanner(RowFormat format, TextBlock block) {
    isMysql = format == RowFormat.MYSQL;
    fileName = block.fileName();
    bytes = block.bytes().getArray();
    offset = block.bytes().getOffset();
    end = offset + block.bytes().getLength();
    line = block.firstLine();
  }

  boolean hasRecord() {
    return offset < end;
  }

  /** Returns the line on which the next record starts. */
  long getLine() {
    return line;
  }

  /**
   * Returns the next record's cells, with null for {@code \N}; none for an empty line or {@code
   * \.}.
   */
  List<byte @Nullable []> readRecord() {
    List<byte @Nullable []> cells = new ArrayList<>();
    long firstLine = line;
    boolean isLastCell;
    do {
      int start = offset;
      skipCell();
      isLastCell = offset == end || bytes[offset] == '\n';
      int cellEnd = isLastCell ? findLineEnd(start, firstLine) : offset;
      boolean isEmptyRecord =
          isLastCell && cells.isEmpty() && (cellEnd == start || isMarker(start, cellEnd, '.'));
      if (!isEmptyRecord) {
        cells.add(isMarker(start, cellEnd, 'N') ? null : unescapeCell(start, cellEnd));
      }
      offset++;
    } while (!isLastCell);
    line++;
    return cells;
  }

  private void skipCell() {
    while (offset < end && bytes[offset] != '\t' && bytes[offset] != '\n') {
      if (bytes[offset++] == '\\' && offset < end) {
        line += bytes[offset++] == '\n' ? 1 : 0;
      }
    }
  }

  /** PostgreSQL escapes a carriage return in a value, but MySQL does not. */
  private int findLineEnd(int cellStart, long firstLine) {
    if (offset == cellStart || bytes[offset - 1] != '\r') {
      return offset;
    }
    if (isMysql && firstLine == 1) {
      throw new InvalidInputException(
          fileName, line, "the line ends with CRLF; a MySQL dump must keep its LF line endings");
    }
    return isMysql ? offset : offset - 1;
  }

  private boolean isMarker(int start, int cellEnd, char letter) {
    return cellEnd - start == 2 && bytes[start] == '\\' && bytes[start + 1] == letter;
  }

  private byte[] unescapeCell(int start, int cellEnd) {
    byte[] cell = new byte[cellEnd - start];
    int length = 0;
    for (int i = start; i < cellEnd; i++) {
      if (bytes[i] != '\\') {
        cell[length++] = bytes[i];
        continue;
      }
      int index =
          ++i < cellEnd ? (isMysql ? MYSQL_ESCAPES : POSTGRES_ESCAPES).indexOf(bytes[i]) : -1;
      if (index < 0) {
        throw new InvalidInputException(
            fileName,
            line,
            "the row has an escape that "
                + (isMysql ? "MySQL" : "PostgreSQL")
                + " does not write with its default options; check --format");
      }
      cell[length++] = (byte) (isMysql ? MYSQL_VALUES : POSTGRES_VALUES).charAt(index);
    }
    return length == cell.length ? cell : Arrays.copyOf(cell, length);
  }
}
