package io.twoshape.client;

import io.twoshape.core.row.ErrorCode;

/**
 * The request timed out without effect, or the client has too many outstanding. It is safe to
 * repeat.
 */
public final class UnavailableException extends TwoshapeException {
  private static final long serialVersionUID = 1L;

  UnavailableException(ErrorCode code, String message) {
    super(code, message);
  }
}
