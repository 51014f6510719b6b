package io.twoshape.core.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A file does not hold what was written to it. The node's next start replaces it from peers. */
public final class CorruptFileException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public CorruptFileException(String message) {
    super(message, new IOException(message));
  }
}
