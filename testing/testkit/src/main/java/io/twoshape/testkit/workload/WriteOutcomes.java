package io.twoshape.testkit.workload;

import io.twoshape.checker.history.Outcome;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import java.util.Set;

/** Interprets the outcome of a write. */
final class WriteOutcomes {
  private WriteOutcomes() {}

  /** Returns false for the refusals that are correct responses to the workload's own writes. */
  static boolean isFailure(Mutation mutation, ErrorCode code, String message) {
    return switch (code) {
      case NOT_FOUND, VERSION_MISMATCH -> false;
      // The workload patches one field without knowing whether the row's address is unparsed.
      case BAD_REQUEST ->
          !(mutation.columns().toMap().keySet().equals(Set.of("unit"))
              && message.contains("while address_unparsed has text"));
      default -> true;
    };
  }

  /** Returns the error code of an {@code outcome} that is not an acknowledgement. */
  static ErrorCode getErrorCode(Outcome outcome) {
    return outcome instanceof Outcome.Refused refused ? refused.code() : ErrorCode.OUTCOME_UNKNOWN;
  }
}
