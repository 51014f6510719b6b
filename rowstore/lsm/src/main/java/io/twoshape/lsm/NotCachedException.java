package io.twoshape.lsm;

/** Thrown by a lookup that must not wait for the disk, and would have to. */
public final class NotCachedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Has no stack trace, because a cold node throws thousands per second. */
  public NotCachedException() {
    super("the row is not in memory", null, false, false);
  }
}
