package io.twoshape.client.routing;

import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * The end of a call.
 *
 * @param result never {@link Result.Retry}; a timeout is {@link Result.Refused} with
 *     OUTCOME_UNKNOWN for a write that was sent, and with UNAVAILABLE otherwise
 * @param epoch the epoch of the replica that answered or, without an answer, the newest one known
 * @param attemptCount the number of requests sent
 * @param abandonedWrite set if the call ended without an answer although its write was sent
 */
public record CallOutcome(
    Result result, EpochSummary epoch, int attemptCount, @Nullable AbandonedWrite abandonedWrite) {}
