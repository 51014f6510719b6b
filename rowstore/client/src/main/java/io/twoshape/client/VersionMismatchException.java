package io.twoshape.client;

import io.twoshape.core.row.ErrorCode;

/** A conditional write found another version of the row. Read the row again and retry. */
public final class VersionMismatchException extends TwoshapeException {
  private static final long serialVersionUID = 1L;

  private final long actualVersion;

  VersionMismatchException(String message, long actualVersion) {
    super(ErrorCode.VERSION_MISMATCH, message);
    this.actualVersion = actualVersion;
  }

  /** Returns the version that the row had, or 0 if it did not exist. */
  public long getActualVersion() {
    return actualVersion;
  }
}
