package io.twoshape.checker.row;

import io.twoshape.checker.format.Entry;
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
    List<Entry.Write> writes,
    List<Entry.Observation> observations,
    Entry.Timed lastSent,
    Entry.Timed firstCompleted) {

  /** Returns the groups of {@code history} in version order. */
  static List<VersionGroup> groupOperations(RowHistory history) {
    List<Entry.Timed> operations = new ArrayList<>(history.getAcknowledgedWrites());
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

  static Outcome.Acknowledged getReply(Entry.Write acknowledgedWrite) {
    return (Outcome.Acknowledged) acknowledgedWrite.outcome();
  }

  boolean isDelete() {
    return !writes.isEmpty() && writes.getFirst().kind() == Mutation.Kind.DELETE;
  }

  /** Returns a clause that says what {@code operation}, a member of this group, got. */
  String describeAnswer(Entry.Timed operation) {
    return operation.describeOperation()
        + (operation instanceof Entry.Write ? " wrote" : " found")
        + " version "
        + version;
  }

  private static VersionGroup createGroup(List<Entry.Timed> operations) {
    List<Entry.Write> writes = new ArrayList<>(1);
    List<Entry.Observation> observations = new ArrayList<>(operations.size());
    Entry.Timed lastSent = operations.getFirst();
    Entry.Timed firstCompleted = lastSent;
    for (Entry.Timed operation : operations) {
      if (operation instanceof Entry.Write write) {
        writes.add(write);
      } else {
        observations.add((Entry.Observation) operation);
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

  private static long getVersion(Entry.Timed operation) {
    return operation instanceof Entry.Write write
        ? getReply(write).version()
        : ((Entry.Observation) operation).version();
  }
}
