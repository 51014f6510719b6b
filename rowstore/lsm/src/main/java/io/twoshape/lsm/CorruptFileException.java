package io.twoshape.lsm;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A run file does not hold what was written to it. */
final class CorruptFileException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  CorruptFileException(String message) {
    super(message, new IOException(message));
  }
}
