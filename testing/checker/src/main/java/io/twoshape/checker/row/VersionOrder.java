package io.twoshape.checker.row;

import io.twoshape.checker.format.EncodedEvent;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Violation;
import io.twoshape.core.row.Mutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The checks that need only versions and times. No unanswered write can excuse their failure. */
final class VersionOrder {
  private VersionOrder() {}

  /** Returns the first contradiction between version order and real time or epochs, or null. */
  static @Nullable Anomaly findOrderAnomaly(List<VersionGroup> groups) {
    VersionGroup lastSent = null;
    EncodedEvent.Write previousWrite = null;
    for (VersionGroup group : groups) {
      if (lastSent != null
          && group.firstCompleted().completedMicros() < lastSent.lastSent().sentMicros()) {
        return explainInversion(lastSent, group);
      }
      if (group.writes().size() > 1) {
        return compareWrites(group.writes().get(0), group.writes().get(1));
      }
      for (EncodedEvent.Write write : group.writes()) {
        if (group.firstCompleted().completedMicros() < write.sentMicros()) {
          return new Anomaly(
              Violation.Kind.VERSION_ORDER,
              Promise.P2,
              group.firstCompleted(),
              write,
              group.describeAnswer(group.firstCompleted())
                  + " before "
                  + group.describeAnswer(write));
        }
        Anomaly anomaly = previousWrite == null ? null : compareWrites(previousWrite, write);
        if (anomaly != null) {
          return anomaly;
        }
        previousWrite = write;
      }
      if (lastSent == null || group.lastSent().sentMicros() > lastSent.lastSent().sentMicros()) {
        lastSent = group;
      }
    }
    return null;
  }

  /** Returns the first refusal whose stated reason does not apply to its write, or null. */
  static @Nullable Anomaly findWrongRefusal(List<EncodedEvent.Write> refusedWrites) {
    for (EncodedEvent.Write write : refusedWrites) {
      Outcome.Refused refusal = (Outcome.Refused) write.outcome();
      boolean wrong =
          switch (refusal.code()) {
            case VERSION_MISMATCH ->
                write.expectedVersion() == Mutation.ANY_VERSION
                    || write.expectedVersion() == refusal.actualVersion();
            case NOT_FOUND ->
                write.kind() == Mutation.Kind.PUT && write.expectedVersion() <= Mutation.ABSENT;
            default -> false;
          };
      if (wrong) {
        return new Anomaly(
            Violation.Kind.WRONG_PRECONDITION,
            Promise.P2,
            write,
            write,
            write.describeOperation()
                + " was refused with "
                + refusal.code()
                + " although its precondition held");
      }
    }
    return null;
  }

  private static @Nullable Anomaly compareWrites(
      EncodedEvent.Write first, EncodedEvent.Write second) {
    Outcome.Acknowledged firstReply = VersionGroup.getReply(first);
    Outcome.Acknowledged secondReply = VersionGroup.getReply(second);
    boolean duplicate = firstReply.version() == secondReply.version();
    if (!duplicate && firstReply.epoch() <= secondReply.epoch()) {
      return null;
    }
    String explanation =
        "%s wrote version %d in epoch %d, and %s wrote version %d in epoch %d"
            .formatted(
                first.describeOperation(),
                firstReply.version(),
                firstReply.epoch(),
                second.describeOperation(),
                secondReply.version(),
                secondReply.epoch());
    return duplicate
        ? new Anomaly(Violation.Kind.DUPLICATE_VERSION, Promise.P1, first, second, explanation)
        : new Anomaly(Violation.Kind.STALE_EPOCH_ACCEPTED, Promise.P3, first, second, explanation);
  }

  private static Anomaly explainInversion(VersionGroup older, VersionGroup newer) {
    EncodedEvent.Timed cause = newer.firstCompleted();
    EncodedEvent.Timed witness = older.lastSent();
    String explanation = older.describeAnswer(witness) + " after " + newer.describeAnswer(cause);
    if (!(witness instanceof EncodedEvent.Observation observation)) {
      return new Anomaly(Violation.Kind.VERSION_ORDER, Promise.P2, cause, witness, explanation);
    }
    if (observation.source() != EncodedEvent.Observation.Source.AUDIT) {
      return new Anomaly(Violation.Kind.STALE_READ, Promise.P2, cause, witness, explanation);
    }
    return new Anomaly(
        newer.isDelete() ? Violation.Kind.RESURRECTED_ROW : Violation.Kind.LOST_WRITE,
        Promise.P1,
        cause,
        witness,
        explanation);
  }
}
