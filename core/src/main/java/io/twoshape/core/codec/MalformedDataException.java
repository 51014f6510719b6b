package io.twoshape.core.codec;

/** Bytes that are not a valid encoding of the expected type. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MalformedDataException(String message) {
    super(message);
  }

  public MalformedDataException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Reports, from a generated codec, that a record's constructor refused the decoded values. */
  public static MalformedDataException fromConstructorFailure(
      RuntimeException cause, String typeName) {
    return new MalformedDataException("invalid " + typeName, cause);
  }
}
