package io.twoshape.postgres.ddl;

/** A file that cannot be run as it is. No database has been changed. */
public final class DdlFileException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  DdlFileException(String message) {
    super(message);
  }

  DdlFileException(int line, String message) {
    super("line " + line + ": " + message);
  }
}
