package io.twoshape.client;

import io.twoshape.core.row.ErrorCode;

/**
 * The request changed nothing and never will: its thread was interrupted, or it was a write of
 * unknown outcome that the client aborted before a later write to the same row.
 */
public final class RequestCancelledException extends TwoshapeException {
  private static final long serialVersionUID = 1L;

  RequestCancelledException(String message) {
    super(ErrorCode.CANCELLED, message);
  }
}
