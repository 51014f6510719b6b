package io.twoshape.cli.rowfile;

import io.twoshape.core.row.Limits;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.format.RowJson;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.input.TextFiles;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads one JSON object per line, and skips blank lines. */
public final class JsonLinesReader implements RowReader {
  /** A row of the largest size in which every character is a six-character escape. */
  private static final int LINE_LENGTH_MAX = 8 * Limits.ROW_BYTES_MAX;

  private final String fileName;
  private final BufferedReader lines;
  private final @Nullable Shape shape;
  private long lineNumber;
  private int lineLength;

  /** With a null {@code shape}, any column is accepted with the type of its JSON value. */
  public JsonLinesReader(String fileName, InputStream input, @Nullable Shape shape) {
    this.fileName = fileName;
    this.shape = shape;
    lines =
        new BufferedReader(
            new LineLengthLimiter(new ReadAheadReader(TextFiles.createReader(input))), 1 << 16);
  }

  @Override
  public @Nullable RawRow readNext() {
    try {
      while (true) {
        lineNumber++;
        lineLength = 0;
        String line = lines.readLine();
        if (line == null) {
          return null;
        }
        if (!line.isBlank()) {
          return new RawRow(
              fileName,
              lineNumber,
              line.length(),
              () -> RowJson.parse(line.getBytes(StandardCharsets.UTF_8), shape));
        }
      }
    } catch (IOException e) {
      throw TextFiles.describeFailure(fileName, e);
    }
  }

  /** Stops {@link BufferedReader#readLine} from buffering an unbounded line. */
  private final class LineLengthLimiter extends FilterReader {
    LineLengthLimiter(Reader input) {
      super(input);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      if (lineLength > LINE_LENGTH_MAX) {
        throw new InvalidInputException(
            fileName,
            lineNumber,
            "the line exceeds the limit of " + LINE_LENGTH_MAX + " characters");
      }
      int count = super.read(buffer, offset, length);
      lineLength += count;
      return count;
    }
  }
}
