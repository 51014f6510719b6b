package io.twoshape.checker.row;

import io.twoshape.checker.format.EncodedEvent;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.row.Mutation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The operations that name one version. In any linearization they are adjacent, the write first.
 *
 * @param writes empty if the version was only observed; more than one is a violation
 */
record VersionGroup(
    long version,
    List<EncodedEvent.Write> writes,
    List<EncodedEvent.Observation> observations,
    EncodedEvent.Timed lastSent,
    EncodedEvent.Timed firstCompleted) {

  /** Returns the groups of {@code history} in version order. */
  static List<VersionGroup> groupOperations(RowHistory history) {
    List<EncodedEvent.Timed> operations = new ArrayList<>(history.getAcknowledgedWrites());
    operations.addAll(history.getPresences());
    operations.sort(Comparator.comparingLong(VersionGroup::getVersion));
    List<VersionGroup> groups = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= operations.size(); end++) {
      if (end == operations.size()
          || getVersion(operations.get(end)) != getVersion(operations.get(start))) {
        groups.add(createGroup(operations.subList(start, end)));
        start = end;
      }
    }
    return groups;
  }

  static Outcome.Acknowledged getReply(EncodedEvent.Write acknowledgedWrite) {
    return (Outcome.Acknowledged) acknowledgedWrite.outcome();
  }

  boolean isDelete() {
    return !writes.isEmpty() && writes.getFirst().kind() == Mutation.Kind.DELETE;
  }

  /** Returns a clause that says what {@code operation}, a member of this group, got. */
  String describeAnswer(EncodedEvent.Timed operation) {
    return operation.describeOperation()
        + (operation instanceof EncodedEvent.Write ? " wrote" : " found")
        + " version "
        + version;
  }

  private static VersionGroup createGroup(List<EncodedEvent.Timed> operations) {
    List<EncodedEvent.Write> writes = new ArrayList<>(1);
    List<EncodedEvent.Observation> observations = new ArrayList<>(operations.size());
    EncodedEvent.Timed lastSent = operations.getFirst();
    EncodedEvent.Timed firstCompleted = lastSent;
    for (EncodedEvent.Timed operation : operations) {
      if (operation instanceof EncodedEvent.Write write) {
        writes.add(write);
      } else {
        observations.add((EncodedEvent.Observation) operation);
      }
      if (operation.sentMicros() > lastSent.sentMicros()) {
        lastSent = operation;
      }
      if (operation.completedMicros() < firstCompleted.completedMicros()) {
        firstCompleted = operation;
      }
    }
    return new VersionGroup(
        getVersion(lastSent), List.copyOf(writes), observations, lastSent, firstCompleted);
  }

  private static long getVersion(EncodedEvent.Timed operation) {
    return operation instanceof EncodedEvent.Write write
        ? getReply(write).version()
        : ((EncodedEvent.Observation) operation).version();
  }
}
