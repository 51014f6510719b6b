package io.twoshape.testkit.workload;

import io.twoshape.checker.history.Outcome;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.protocol.Result;
import java.util.Set;

/** Interprets the answer to a write. */
public final class WriteOutcomes {
  private WriteOutcomes() {}

  /** Returns false for the refusals that are correct answers to the workload's own writes. */
  static boolean isFailure(Mutation mutation, Result.Refused refusal) {
    return switch (refusal.code()) {
      case NOT_FOUND, VERSION_MISMATCH -> false;
      // The workload patches one field without knowing whether the row's address is unparsed.
      case BAD_REQUEST ->
          !(mutation.columns().toMap().keySet().equals(Set.of("unit"))
              && refusal.message().contains("while address_unparsed has text"));
      default -> true;
    };
  }

  /** Converts {@code result} into what the history records. */
  public static Outcome convertResult(Result result) {
    return switch (result) {
      case Result.Written written ->
          new Outcome.Acknowledged(written.version(), written.epoch(), written.site());
      case Result.Refused refused when refused.code() == ErrorCode.OUTCOME_UNKNOWN ->
          new Outcome.Unanswered();
      case Result.Refused refused -> new Outcome.Refused(refused.code(), refused.detail());
      // A leader that steps down may leave the write in its log.
      case Result.Retry retry when retry.code() == ErrorCode.NOT_LEADER -> new Outcome.Unanswered();
      case Result.Retry retry -> new Outcome.Refused(retry.code());
      case Result.Found _, Result.Page _ ->
          throw new IllegalStateException("a write was answered with rows");
    };
  }
}
