package io.twoshape.cli.rowfile;

import com.google.common.base.Utf8;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.RefusalException;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.input.TextFiles;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Whole records of a file, as bytes that should be UTF-8. */
record TextBlock(String fileName, long firstLine, ByteSlice bytes) {
  void requireUtf8() {
    if (!isUtf8()) {
      throw TextFiles.describeFailure(fileName, new CharacterCodingException());
    }
  }

  private boolean isUtf8() {
    return Utf8.isWellFormed(bytes.getArray(), bytes.getOffset(), bytes.getLength());
  }

  /** For the files of programs that end every record with a line feed. */
  void requireFinalLineFeed() {
    if (bytes.getArray()[bytes.getOffset() + bytes.getLength() - 1] != '\n') {
      throw new InvalidInputException(
          fileName,
          0,
          "the last row has no line break, so the file may be truncated; add one if the row is complete");
    }
  }

  /** Decodes a block of a CSV file. */
  String decodeText() {
    if (!isUtf8()) {
      throw new InvalidInputException(
          fileName,
          0,
          "the encoding is not UTF-8; save the file as UTF-8, or name its encoding, as in --encoding windows-1252");
    }
    return new String(
        bytes.getArray(), bytes.getOffset(), bytes.getLength(), StandardCharsets.UTF_8);
  }

  /** Runs {@code action}, and reports its refusal at {@code line} of the file. */
  void runAtLine(long line, Runnable action) {
    try {
      action.run();
    } catch (RefusalException e) {
      throw new InvalidInputException(fileName, line, e.getMessage());
    }
  }
}
