package io.twoshape.checker.row;

import io.twoshape.checker.format.Entry;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.model.RowState;
import io.twoshape.checker.model.TableModel;
import io.twoshape.checker.timeline.Timeline;
import io.twoshape.core.row.Mutation;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The legal extensions of a {@link Prefix} of one row's linearization.
 *
 * <p>Versions fix the order of the groups. An operation may come next if it was sent no later than
 * every remaining operation completed. An absence joins the prefix as soon as it may, since that
 * only removes a constraint. The only choice left is where to put unanswered writes.
 */
final class Replay {
  private final TableModel table;
  private final List<Timeline.Discard> discards;
  private final List<VersionGroup> groups;
  private final List<Entry.Observation> absences;
  private final List<Entry.Write> unansweredWrites;
  private final long[] groupDeadlines;
  private final long[] absenceDeadlines;

  /** Requires that the order of {@code groups} agrees with real time. */
  Replay(
      TableModel table,
      List<Timeline.Discard> discards,
      List<VersionGroup> groups,
      RowHistory history) {
    this.table = table;
    this.discards = discards;
    this.groups = groups;
    unansweredWrites = history.getUnansweredWrites();
    unansweredWrites.sort(Comparator.comparingLong(Entry.Write::sentMicros));
    absences = history.getAbsences();
    absences.sort(Comparator.comparingLong(Entry.Observation::sentMicros));
    groupDeadlines = computeDeadlines(groups, VersionGroup::firstCompleted);
    absenceDeadlines = computeDeadlines(absences, absence -> absence);
  }

  List<VersionGroup> getGroups() {
    return groups;
  }

  /** Returns the unanswered writes in the order of their send times. */
  List<Entry.Write> getUnansweredWrites() {
    return unansweredWrites;
  }

  int countUnansweredSentBy(long timeMicros) {
    int low = 0;
    int high = unansweredWrites.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (unansweredWrites.get(middle).sentMicros() <= timeMicros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Appends groups to {@code start} until one is illegal or an unanswered write can come next. */
  Prefix appendForcedGroups(Prefix start) {
    Prefix prefix = start;
    while (!isComplete(prefix) && countUnansweredSentBy(getDeadline(prefix)) == 0) {
      Prefix next = appendGroup(prefix);
      if (next == null) {
        break;
      }
      prefix = next;
    }
    return prefix;
  }

  Prefix createInitialPrefix(Entry.@Nullable Load load) {
    if (load == null) {
      return createPrefix(0, 0, null, Mutation.ABSENT, true, 0);
    }
    RowState row = table.applyWrite(null, load.shape(), Mutation.Kind.PUT, load.columns());
    return createPrefix(
        0, 0, row, Math.max(load.version(), 1), load.version() != Event.UNKNOWN_VERSION, 0);
  }

  boolean isComplete(Prefix prefix) {
    return prefix.groupCount() == groups.size() && prefix.absenceCount() == absences.size();
  }

  /** Returns whether a remaining absence has to precede the next group, or no group remains. */
  boolean isBlockedByAbsence(Prefix prefix) {
    return prefix.groupCount() == groups.size()
        || groups.get(prefix.groupCount()).lastSent().sentMicros()
            > absenceDeadlines[prefix.absenceCount()];
  }

  Entry.Observation findBlockingAbsence(Prefix prefix) {
    return Collections.min(
        absences.subList(prefix.absenceCount(), absences.size()),
        Comparator.comparingLong(Entry.Observation::completedMicros));
  }

  /** Returns {@code prefix} followed by the next group, or null if that is illegal. */
  @Nullable Prefix appendGroup(Prefix prefix) {
    Prefix next = isBlockedByAbsence(prefix) ? null : enterGroup(prefix);
    if (next == null) {
      return null;
    }
    VersionGroup group = groups.get(prefix.groupCount());
    boolean valid =
        group.writes().isEmpty()
            || isValidChange(
                applyDiscards(prefix, next.discardCount()), next.row(), group.writes().getFirst());
    return valid && findMismatch(next, group) == null ? next : null;
  }

  /** Returns the state at the next group's version, or null if its precondition fails. */
  @Nullable Prefix enterGroup(Prefix prefix) {
    VersionGroup group = groups.get(prefix.groupCount());
    RowState row = prefix.row();
    int discardCount = prefix.discardCount();
    if (group.writes().isEmpty()) {
      if (!prefix.canHaveVersion(group.version())) {
        return null;
      }
    } else {
      Entry.Write write = group.writes().getFirst();
      if (!isPreconditionMet(prefix, write) || group.version() < computeVersionMin(prefix, write)) {
        return null;
      }
      long epoch = VersionGroup.getReply(write).epoch();
      discardCount = countDiscards(prefix, step -> step.after().number() <= epoch);
      row = write.applyTo(applyDiscards(prefix, discardCount));
    }
    return createPrefix(
        prefix.groupCount() + 1, prefix.absenceCount(), row, group.version(), true, discardCount);
  }

  /** Returns an observation of {@code group} that contradicts {@code state}, or null. */
  Entry.@Nullable Observation findMismatch(Prefix state, VersionGroup group) {
    for (Entry.Observation observation : group.observations()) {
      if (!matchesObservation(state, observation)) {
        return observation;
      }
    }
    return null;
  }

  /** Returns the latest send time of an operation that may precede the next group. */
  long getGroupDeadline(Prefix prefix) {
    return groupDeadlines[prefix.groupCount()];
  }

  /** Returns the latest send time of an operation that may follow {@code prefix}. */
  long getDeadline(Prefix prefix) {
    return Math.min(getGroupDeadline(prefix), absenceDeadlines[prefix.absenceCount()]);
  }

  /**
   * Passes each state in which the unanswered write {@code writeIndex} follows {@code prefix} to
   * {@code consumer}.
   */
  void appendUnanswered(Prefix prefix, int writeIndex, Consumer<Prefix> consumer) {
    Entry.Write write = unansweredWrites.get(writeIndex);
    long deadline = getDeadline(prefix);
    if (write.sentMicros() > deadline || !isPreconditionMet(prefix, write)) {
      return;
    }
    int countMax = countDiscards(prefix, step -> step.sentMicros() <= deadline);
    for (int count = countDiscardsBefore(prefix, write); count <= countMax; count++) {
      RowState previous = applyDiscards(prefix, count);
      RowState row = write.applyTo(previous);
      if (isValidChange(previous, row, write)) {
        consumer.accept(
            createPrefix(
                prefix.groupCount(),
                prefix.absenceCount(),
                row,
                computeVersionMin(prefix, write),
                false,
                count));
      }
    }
  }

  // A discard changes the target shape without a new version, so a read may see either side of it.
  boolean matchesObservation(Prefix state, Entry.Observation observation) {
    int countMax = countDiscards(state, step -> step.sentMicros() <= observation.completedMicros());
    for (int count = countDiscardsBefore(state, observation); count <= countMax; count++) {
      RowState row = applyDiscards(state, count);
      if (row != null
          && (observation.source() == Entry.Observation.Source.FAILED_WRITE
              || row.matchesDigest(observation.shape(), observation.digest()))) {
        return true;
      }
    }
    return false;
  }

  private Prefix createPrefix(
      int groupCount,
      int absenceCount,
      @Nullable RowState row,
      long version,
      boolean versionKnown,
      int discardCount) {
    int count = absenceCount;
    while (row == null
        && count < absences.size()
        && absences.get(count).sentMicros() <= groupDeadlines[groupCount]) {
      count++;
    }
    return new Prefix(groupCount, count, row, version, versionKnown, discardCount);
  }

  private boolean isValidChange(
      @Nullable RowState before, @Nullable RowState after, Entry.Write write) {
    return table.isValidChange(before, after, write.shape(), write.kind(), write.columns());
  }

  private static boolean isPreconditionMet(Prefix prefix, Entry.Write write) {
    if (prefix.row() == null) {
      return write.kind() == Mutation.Kind.PUT && write.expectedVersion() <= Mutation.ABSENT;
    }
    return write.expectedVersion() == Mutation.ANY_VERSION
        || prefix.canHaveVersion(write.expectedVersion());
  }

  private static long computeVersionMin(Prefix prefix, Entry.Write write) {
    return Math.max(prefix.version(), write.expectedVersion()) + 1;
  }

  private int countDiscardsBefore(Prefix prefix, Entry.Timed operation) {
    return countDiscards(prefix, step -> step.completedMicros() < operation.sentMicros());
  }

  private int countDiscards(Prefix prefix, Predicate<Event.Step> condition) {
    int count = prefix.discardCount();
    while (count < discards.size() && condition.test(discards.get(count).step())) {
      count++;
    }
    return count;
  }

  private @Nullable RowState applyDiscards(Prefix prefix, int discardCount) {
    RowState row = prefix.row();
    for (int i = prefix.discardCount(); row != null && i < discardCount; i++) {
      Timeline.Discard discard = discards.get(i);
      row =
          discard.step().kind() == Event.Step.Kind.DISCARD
              ? table.discardTarget(row, discard.planIndex())
              : table.deriveAgain(row, discard.planIndex());
    }
    return row;
  }

  /** Returns, for each index, the earliest completion at that index or later. */
  private static <T> long[] computeDeadlines(
      List<T> items, Function<T, Entry.Timed> operationGetter) {
    long[] deadlines = new long[items.size() + 1];
    deadlines[items.size()] = Long.MAX_VALUE;
    for (int i = items.size() - 1; i >= 0; i--) {
      deadlines[i] =
          Math.min(deadlines[i + 1], operationGetter.apply(items.get(i)).completedMicros());
    }
    return deadlines;
  }
}
