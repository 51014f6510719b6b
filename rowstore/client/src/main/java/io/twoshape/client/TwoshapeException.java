package io.twoshape.client;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.protocol.Result;

/**
 * A failed request. Unless it is an {@link OutcomeUnknownException}, the request changed nothing
 * and never will.
 */
public class TwoshapeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  TwoshapeException(ErrorCode code, String message) {
    super(code + ": " + message);
    this.code = code;
  }

  /** Returns the exception of the most specific type for {@code refusal}. */
  public static TwoshapeException from(Result.Refused refusal) {
    return switch (refusal.code()) {
      case VERSION_MISMATCH -> new VersionMismatchException(refusal.message(), refusal.detail());
      case NOT_FOUND -> new RowNotFoundException(refusal.message());
      case SHAPE_RETIRED -> new ShapeRetiredException(refusal.message());
      case OUTCOME_UNKNOWN -> new OutcomeUnknownException(refusal.message(), null);
      case CANCELLED -> new RequestCancelledException(refusal.message());
      case UNAVAILABLE, OVERLOADED -> new UnavailableException(refusal.code(), refusal.message());
      default -> new TwoshapeException(refusal.code(), refusal.message());
    };
  }

  /** Returns the reason for the failure. */
  public ErrorCode getCode() {
    return code;
  }
}
