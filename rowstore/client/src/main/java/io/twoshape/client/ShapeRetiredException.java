package io.twoshape.client;

import io.twoshape.core.row.ErrorCode;

/**
 * The shape was removed by contract, is not writable in the current phase, or no longer has the
 * columns that the table handle is bound to.
 */
public final class ShapeRetiredException extends TwoshapeException {
  private static final long serialVersionUID = 1L;

  ShapeRetiredException(String message) {
    super(ErrorCode.SHAPE_RETIRED, message);
  }
}
