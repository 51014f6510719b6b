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
    if (!Utf8.isWellFormed(bytes.getArray(), bytes.getOffset(), bytes.getLength())) {
      throw TextFiles.describeFailure(fileName, new CharacterCodingException());
    }
  }

  String decodeText() {
    requireUtf8();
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
