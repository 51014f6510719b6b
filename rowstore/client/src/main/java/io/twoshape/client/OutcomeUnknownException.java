package io.twoshape.client;

import io.twoshape.client.routing.AbandonedWrite;
import io.twoshape.core.row.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The write may have applied, or may still apply, at most once. Pass this exception to {@link
 * TableClient#resume} to get the write's result. Repeating the operation instead is a second write:
 * if it is conditional, its version mismatch does not tell whether the first one applied.
 */
public final class OutcomeUnknownException extends TwoshapeException {
  private static final long serialVersionUID = 1L;

  private final transient @Nullable AbandonedWrite write;

  OutcomeUnknownException(String message, @Nullable AbandonedWrite write) {
    super(ErrorCode.OUTCOME_UNKNOWN, message);
    this.write = write;
  }

  /**
   * Returns whether {@link TableClient#resume} can still find the result. It cannot once the shard
   * has refused the request id, or after this exception was serialized.
   */
  public boolean isResumable() {
    return write != null;
  }

  @Nullable AbandonedWrite getWrite() {
    return write;
  }
}
