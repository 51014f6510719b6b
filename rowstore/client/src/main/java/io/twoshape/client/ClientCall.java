package io.twoshape.client;

import io.twoshape.client.routing.AbandonedWrite;
import io.twoshape.client.routing.CallHandle;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.protocol.Result;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An operation that has not started yet, which a caller can run blocking or asynchronously.
 *
 * @param starter passes the operation to the router, on the event loop
 * @param converter returns the operation's value, or throws its {@link TwoshapeException}
 * @param resumedWrite the write that this call continues, if any
 */
record ClientCall<T>(
    BiFunction<RequestRouter, Consumer<CallOutcome>, CallHandle> starter,
    Function<CallOutcome, T> converter,
    @Nullable AbandonedWrite resumedWrite) {

  /** Returns the failure of this call if it never reaches the router. */
  TwoshapeException createRejection(ErrorCode code, String message) {
    return resumedWrite == null
        ? TwoshapeException.from(new Result.Refused(code, message, 0))
        : new OutcomeUnknownException(message + "; the write may have applied", resumedWrite);
  }
}
