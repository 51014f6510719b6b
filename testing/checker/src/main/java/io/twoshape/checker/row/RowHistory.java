package io.twoshape.checker.row;

import io.twoshape.checker.format.EncodedEvent;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.row.Mutation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All entries of one key, grouped by what they prove. */
public final class RowHistory {
  private final List<EncodedEvent.Write> acknowledgedWrites = new ArrayList<>();
  private final List<EncodedEvent.Write> unansweredWrites = new ArrayList<>();
  private final List<EncodedEvent.Write> refusedWrites = new ArrayList<>();
  private final List<EncodedEvent.Observation> presences = new ArrayList<>();
  private final List<EncodedEvent.Observation> absences = new ArrayList<>();
  private EncodedEvent.@Nullable Load load;

  /** Sets the initial row. Of several loads of one key, the highest version is the last. */
  public void addLoad(EncodedEvent.Load added) {
    if (load == null || added.version() >= load.version()) {
      load = added;
    }
  }

  public void addObservation(EncodedEvent.Observation observation) {
    (observation.version() == Mutation.ABSENT ? absences : presences).add(observation);
  }

  public void addWrite(EncodedEvent.Write write) {
    switch (write.outcome()) {
      case Outcome.Acknowledged _ -> acknowledgedWrites.add(write);
      case Outcome.Unanswered _ -> unansweredWrites.add(write);
      case Outcome.Refused refusal -> {
        refusedWrites.add(write);
        long version = getObservedVersion(refusal);
        if (version != Event.UNKNOWN_VERSION) {
          addObservation(
              new EncodedEvent.Observation(
                  EncodedEvent.Observation.Source.FAILED_WRITE,
                  write.shape(),
                  write.client(),
                  write.sentMicros(),
                  write.completedMicros(),
                  version,
                  0));
        }
      }
    }
  }

  EncodedEvent.@Nullable Load getLoad() {
    return load;
  }

  List<EncodedEvent.Write> getAcknowledgedWrites() {
    return acknowledgedWrites;
  }

  List<EncodedEvent.Write> getUnansweredWrites() {
    return unansweredWrites;
  }

  List<EncodedEvent.Write> getRefusedWrites() {
    return refusedWrites;
  }

  /** Returns the observations that found the row. */
  List<EncodedEvent.Observation> getPresences() {
    return presences;
  }

  /** Returns the observations that found no row, and so name no version. */
  List<EncodedEvent.Observation> getAbsences() {
    return absences;
  }

  private static long getObservedVersion(Outcome.Refused refusal) {
    return switch (refusal.code()) {
      case NOT_FOUND -> Mutation.ABSENT;
      case VERSION_MISMATCH -> refusal.actualVersion();
      default -> Event.UNKNOWN_VERSION;
    };
  }
}
