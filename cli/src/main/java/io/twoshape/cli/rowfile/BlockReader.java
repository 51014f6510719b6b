package io.twoshape.cli.rowfile;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.Limits;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.input.TextFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Splits text into blocks of whole records without decoding it, because this is the only serial
 * step of reading a file (journal/bulk-commands.md). A record ends at a line break outside quotes.
 */
final class BlockReader {
  static final int RECORD_COUNT_MAX = 512;

  /** A row of the largest size in which every character is a six-character escape. */
  private static final int RECORD_BYTES_MAX = 8 * Limits.ROW_BYTES_MAX;

  private static final int READ_BYTES_MAX = 256 << 10;
  private static final byte[] BYTE_ORDER_MARK = "\ufeff".getBytes(StandardCharsets.UTF_8);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final String fileName;
  private final InputStream input;

  /** Blocks point into it, so its bytes are never overwritten. It has room for one more word. */
  private byte[] buffer = new byte[Long.BYTES];

  private int start;
  private int end;
  private boolean inputEnded;
  private boolean hasByteOrderMark;
  private long line = 1;

  BlockReader(String fileName, InputStream input) {
    this.fileName = fileName;
    try {
      this.input = convertToUtf8(input);
    } catch (IOException e) {
      throw TextFiles.describeFailure(fileName, e);
    }
  }

  /**
   * Returns 1 to {@code recordCountMax} records, or null at the end of the input.
   *
   * @param separators the characters after which a quoted CSV cell may start; empty if quotes have
   *     no effect
   */
  @Nullable TextBlock readBlock(int recordCountMax, String separators) {
    return readBlock(() -> skipRecords(recordCountMax, separators), !separators.isEmpty());
  }

  private @Nullable TextBlock readBlock(IntSupplier recordSkipper, boolean hasQuotes) {
    long firstLine = line;
    int blockEnd = recordSkipper.getAsInt();
    while (blockEnd == start && !inputEnded) {
      fillBuffer(hasQuotes);
      blockEnd = recordSkipper.getAsInt();
    }
    int blockStart = start;
    // The last record needs no line break.
    start = blockEnd == start ? end : blockEnd;
    ByteSlice bytes = new ByteSlice();
    bytes.wrap(buffer, blockStart, start - blockStart);
    return start == blockStart ? null : new TextBlock(fileName, firstLine, bytes);
  }

  /**
   * As {@link #readBlock(int, String)}, for records that end at a line feed that no backslash
   * escapes.
   */
  @Nullable TextBlock readEscapedBlock(int recordCountMax) {
    return readBlock(() -> skipEscapedRecords(recordCountMax), false);
  }

  /** Returns whether the input starts with UTF-8's byte order mark. */
  boolean hasByteOrderMark() {
    return hasByteOrderMark;
  }

  private int skipEscapedRecords(int recordCountMax) {
    int recordStart = start;
    int recordCount = 0;
    int lineCount = 0;
    boolean escaped = false;
    for (int i = start; i < end && recordCount < recordCountMax; i++) {
      lineCount += buffer[i] == '\n' ? 1 : 0;
      if (buffer[i] == '\n' && !escaped) {
        recordStart = i + 1;
        recordCount++;
        line += lineCount;
        lineCount = 0;
      }
      escaped = !escaped && buffer[i] == '\\';
    }
    return recordStart;
  }

  /** Advances the line number over the buffered whole records, and returns their end. */
  private int skipRecords(int recordCountMax, String separators) {
    int recordStart = start;
    int recordCount = 0;
    int lineCount = 0;
    int closingQuoteIndex = -2;
    boolean quoted = false;
    char quote = separators.isEmpty() ? '\n' : '"';
    for (int i = findDelimiter(start, quote);
        i < end && recordCount < recordCountMax;
        i = findDelimiter(i + 1, quote)) {
      if (buffer[i] != '"') {
        // A carriage return at the buffer's end may precede a line feed.
        boolean endsLine = buffer[i] == '\n' || (i + 1 < end && buffer[i + 1] != '\n');
        lineCount += endsLine ? 1 : 0;
        if (endsLine && !quoted) {
          recordStart = i + 1;
          recordCount++;
          line += lineCount;
          lineCount = 0;
        }
      } else if (quoted) {
        quoted = false;
        closingQuoteIndex = i;
      } else {
        quoted = closingQuoteIndex == i - 1 || isAtCellStart(i, recordStart, separators);
      }
    }
    return recordStart;
  }

  /** Returns the index of the next line break or {@code quote}; at least {@code end} if none. */
  private int findDelimiter(int fromIndex, char quote) {
    for (int i = fromIndex; i < end; i += Long.BYTES) {
      long word = (long) LONG.get(buffer, i);
      long matches = matchByte(word, '\n') | matchByte(word, '\r') | matchByte(word, quote);
      if (matches != 0) {
        return i + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    return end;
  }

  /**
   * The lowest set bit of the result is in the lowest byte of {@code word} that is {@code value}.
   */
  private static long matchByte(long word, char value) {
    long difference = word ^ (LOW_BITS * value);
    return (difference - LOW_BITS) & ~difference & (LOW_BITS << 7);
  }

  private boolean isAtCellStart(int index, int recordStart, String separators) {
    for (int i = index - 1; i >= recordStart && separators.indexOf(buffer[i]) < 0; i--) {
      if (Byte.toUnsignedInt(buffer[i]) > ' ') {
        return false;
      }
    }
    return true;
  }

  private void fillBuffer(boolean hasQuotes) {
    if (end - start > RECORD_BYTES_MAX) {
      throw new InvalidInputException(
          fileName,
          line,
          "the row exceeds the limit of "
              + RECORD_BYTES_MAX
              + " bytes of text"
              + (hasQuotes ? "; check for an unclosed quote" : ""));
    }
    if (end == buffer.length - Long.BYTES) {
      byte[] next = new byte[end - start + READ_BYTES_MAX + Long.BYTES];
      System.arraycopy(buffer, start, next, 0, end - start);
      buffer = next;
      end -= start;
      start = 0;
    }
    try {
      int count = input.read(buffer, end, buffer.length - Long.BYTES - end);
      inputEnded = count < 0;
      end += Math.max(0, count);
    } catch (IOException e) {
      throw TextFiles.describeFailure(fileName, e);
    }
  }

  /** Returns the text without its byte order mark. */
  private InputStream convertToUtf8(InputStream source) throws IOException {
    PushbackInputStream input = new PushbackInputStream(source, BYTE_ORDER_MARK.length);
    byte[] prefix = input.readNBytes(BYTE_ORDER_MARK.length);
    hasByteOrderMark = Arrays.equals(prefix, BYTE_ORDER_MARK);
    if (!hasByteOrderMark) {
      input.unread(prefix);
    }
    // No UTF-8 text has the bytes of UTF-16's byte order mark, 0xfe and 0xff.
    if (prefix.length == 0 || Byte.toUnsignedInt(prefix[0]) < 0xfe) {
      return input;
    }
    return TextFiles.encodeAsUtf8(TextFiles.createReader(input));
  }
}
