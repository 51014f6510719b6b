package io.twoshape.client;

import io.twoshape.core.row.ErrorCode;

/** The row to patch or delete does not exist. */
public final class RowNotFoundException extends TwoshapeException {
  private static final long serialVersionUID = 1L;

  RowNotFoundException(String message) {
    super(ErrorCode.NOT_FOUND, message);
  }
}
