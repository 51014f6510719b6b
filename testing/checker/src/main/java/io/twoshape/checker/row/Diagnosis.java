package io.twoshape.checker.row;

import io.twoshape.checker.format.EncodedEvent;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.model.RowState;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Violation;
import io.twoshape.checker.timeline.FenceChecker;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the likeliest fault behind a prefix that cannot be extended. It never affects whether a
 * history passes.
 */
final class Diagnosis {
  private final Replay replay;
  private final RowHistory history;
  private final Prefix prefix;

  Diagnosis(Replay replay, RowHistory history, Prefix prefix) {
    this.replay = replay;
    this.history = history;
    this.prefix = prefix;
  }

  Anomaly explainFailure() {
    if (replay.isBlockedByAbsence(prefix)) {
      EncodedEvent.Observation absence = replay.findBlockingAbsence(prefix);
      return createAnomaly(
          Violation.Kind.MISSING_ROW,
          Promise.P1,
          absence,
          absence.describeOperation()
              + " found no row, but "
              + describePrefix()
              + " and no delete can lie between them");
    }
    VersionGroup group = replay.getGroups().get(prefix.groupCount());
    Prefix entered = replay.enterGroup(prefix);
    if (entered == null) {
      return group.writes().isEmpty() ? explainUnwrittenVersion(group) : explainPrecondition(group);
    }
    EncodedEvent.Observation mismatch = replay.findMismatch(entered, group);
    if (mismatch != null) {
      return explainMismatch(entered, group, mismatch);
    }
    EncodedEvent.Write write = group.writes().getFirst();
    return createAnomaly(
        Violation.Kind.INVALID_ROW_ACCEPTED,
        Promise.P2,
        write,
        group.describeAnswer(write)
            + ", which has a column outside its shape, or mixes unparsed text with structured fields or replaces it with incomplete ones");
  }

  private Anomaly explainPrecondition(VersionGroup group) {
    EncodedEvent.Write write = group.writes().getFirst();
    if (group.version() <= prefix.version()) {
      return createAnomaly(
          Violation.Kind.VERSION_ORDER,
          Promise.P2,
          write,
          group.describeAnswer(write) + ", but " + describePrefix());
    }
    String precondition =
        write.expectedVersion() == Mutation.ANY_VERSION
            ? "an existing row"
            : "version " + write.expectedVersion();
    return createAnomaly(
        Violation.Kind.WRONG_PRECONDITION,
        Promise.P2,
        write,
        group.describeAnswer(write)
            + " and required "
            + precondition
            + ", but "
            + describePrefix());
  }

  private Anomaly explainMismatch(
      Prefix entered, VersionGroup group, EncodedEvent.Observation mismatch) {
    String answer = group.describeAnswer(mismatch);
    for (EncodedEvent.Observation other : group.observations()) {
      if (other.source() != EncodedEvent.Observation.Source.FAILED_WRITE
          && !other.shape().equals(mismatch.shape())
          && replay.matchesObservation(entered, other)) {
        return createAnomaly(
            Violation.Kind.DIVERGING_SHAPES,
            Promise.P1,
            mismatch,
            answer
                + " with values that disagree with those of "
                + other.describeOperation()
                + " at the same version");
      }
    }
    if (!group.writes().isEmpty() && replay.matchesObservation(prefix, mismatch)) {
      return createAnomaly(
          group.isDelete() ? Violation.Kind.RESURRECTED_ROW : Violation.Kind.OVERWRITTEN_VALUE,
          Promise.P1,
          mismatch,
          answer + " with the values from before " + group.writes().getFirst().describeOperation());
    }
    String origin =
        group.writes().isEmpty()
            ? "the load or an unanswered write"
            : group.writes().getFirst().describeOperation();
    return createAnomaly(
        Violation.Kind.WRONG_VALUE,
        Promise.P1,
        mismatch,
        answer + " with other values than " + origin + " produces");
  }

  private Anomaly explainUnwrittenVersion(VersionGroup group) {
    EncodedEvent.Observation witness =
        group.observations().stream()
            .filter(
                observation -> observation.source() != EncodedEvent.Observation.Source.FAILED_WRITE)
            .findFirst()
            .orElse(group.observations().getFirst());
    String answer = group.describeAnswer(witness) + ", which no write was given";
    EncodedEvent.Write refused = findProducer(history.getRefusedWrites(), witness);
    if (refused != null) {
      return explainRefusedWrite(refused, witness, answer);
    }
    if (prefix.row() == null && prefix.groupCount() > 0) {
      return createAnomaly(
          Violation.Kind.RESURRECTED_ROW,
          Promise.P1,
          witness,
          answer + ", after " + describePrefix());
    }
    List<EncodedEvent.Write> applicable =
        Stream.concat(
                history.getAcknowledgedWrites().stream(), history.getUnansweredWrites().stream())
            .toList();
    EncodedEvent.Write repeated = findProducer(applicable, witness);
    if (repeated != null) {
      return createAnomaly(
          Violation.Kind.DOUBLE_APPLY,
          Promise.P5,
          witness,
          answer
              + "; its values are those of another application of "
              + repeated.describeOperation());
    }
    return createAnomaly(
        prefix.row() == null ? Violation.Kind.EXTRA_ROW : Violation.Kind.UNKNOWN_VERSION,
        Promise.P2,
        witness,
        answer + "; " + describePrefix());
  }

  private Anomaly explainRefusedWrite(
      EncodedEvent.Write refused, EncodedEvent.Observation witness, String answer) {
    ErrorCode code = ((Outcome.Refused) refused.outcome()).code();
    return createAnomaly(
        Violation.Kind.REFUSED_WRITE_APPLIED,
        FenceChecker.isFenceRefusal(code) ? Promise.P3 : Promise.P2,
        witness,
        "%s; its values are those of %s, which was refused with %s"
            .formatted(answer, refused.describeOperation(), code));
  }

  /**
   * Returns the last sent of {@code writes} that would turn the row into what {@code witness}
   * found.
   */
  private EncodedEvent.@Nullable Write findProducer(
      List<EncodedEvent.Write> writes, EncodedEvent.Observation witness) {
    return writes.stream()
        .filter(write -> write.sentMicros() <= witness.completedMicros())
        .filter(
            write -> {
              RowState row = write.applyTo(prefix.row(), replay.getChain(prefix));
              return row != null && row.matchesDigest(witness.shape(), witness.digest());
            })
        .max(Comparator.comparingLong(EncodedEvent.Write::sentMicros))
        .orElse(null);
  }

  private String describePrefix() {
    if (prefix.groupCount() > 0) {
      return getLastGroup().describeAnswer(getLastGroup().firstCompleted());
    }
    EncodedEvent.Load load = history.getLoad();
    if (load == null) {
      return "the row was not loaded";
    }
    return load.version() == Event.UNKNOWN_VERSION
        ? "the row was loaded"
        : "the row was loaded at version " + load.version();
  }

  private VersionGroup getLastGroup() {
    return replay.getGroups().get(prefix.groupCount() - 1);
  }

  private Anomaly createAnomaly(
      Violation.Kind kind, Promise promise, EncodedEvent.Timed witness, String explanation) {
    long startMicros =
        prefix.groupCount() == 0 ? Long.MIN_VALUE : getLastGroup().firstCompleted().sentMicros();
    return new Anomaly(kind, promise, startMicros, witness.completedMicros(), explanation);
  }
}
