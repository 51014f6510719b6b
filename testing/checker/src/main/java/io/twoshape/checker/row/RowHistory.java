package io.twoshape.checker.row;

import io.twoshape.checker.format.Entry;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.row.Mutation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All entries of one key, grouped by what they prove. */
public final class RowHistory {
  private final List<Entry.Write> acknowledgedWrites = new ArrayList<>();
  private final List<Entry.Write> unansweredWrites = new ArrayList<>();
  private final List<Entry.Write> refusedWrites = new ArrayList<>();
  private final List<Entry.Observation> presences = new ArrayList<>();
  private final List<Entry.Observation> absences = new ArrayList<>();
  private Entry.@Nullable Load load;

  /** Sets the initial row. Of several loads of one key, the highest version is the last. */
  public void addLoad(Entry.Load added) {
    if (load == null || added.version() >= load.version()) {
      load = added;
    }
  }

  public void addObservation(Entry.Observation observation) {
    (observation.version() == Mutation.ABSENT ? absences : presences).add(observation);
  }

  public void addWrite(Entry.Write write) {
    switch (write.outcome()) {
      case Outcome.Acknowledged _ -> acknowledgedWrites.add(write);
      case Outcome.Unanswered _ -> unansweredWrites.add(write);
      case Outcome.Refused refusal -> {
        refusedWrites.add(write);
        long version = getObservedVersion(refusal);
        if (version != Event.UNKNOWN_VERSION) {
          addObservation(
              new Entry.Observation(
                  Entry.Observation.Source.FAILED_WRITE,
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

  Entry.@Nullable Load getLoad() {
    return load;
  }

  List<Entry.Write> getAcknowledgedWrites() {
    return acknowledgedWrites;
  }

  List<Entry.Write> getUnansweredWrites() {
    return unansweredWrites;
  }

  List<Entry.Write> getRefusedWrites() {
    return refusedWrites;
  }

  /** Returns the observations that found the row. */
  List<Entry.Observation> getPresences() {
    return presences;
  }

  /** Returns the observations that found no row, and so name no version. */
  List<Entry.Observation> getAbsences() {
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
