package io.twoshape.checker.row;

import io.twoshape.checker.format.EncodedEvent;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.model.PlanChain;
import io.twoshape.checker.model.RowState;
import io.twoshape.core.row.Mutation;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The legal extensions of a {@link Prefix} of one row's linearization.
 *
 * <p>Versions fix the order of the groups. An operation may come next if it was sent no later than
 * every remaining operation completed. An absence joins the prefix as soon as it may, since that
 * only removes a constraint. The only choice left is where to put unanswered writes.
 */
final class Replay {
  private final RowRevisions revisions;
  private final List<VersionGroup> groups;
  private final List<EncodedEvent.Observation> absences;
  private final List<EncodedEvent.Write> unansweredWrites;
  private final long[] groupDeadlines;
  private final long[] absenceDeadlines;

  /** Requires that the order of {@code groups} agrees with real time. */
  Replay(RowRevisions revisions, List<VersionGroup> groups, RowHistory history) {
    this.revisions = revisions;
    this.groups = groups;
    unansweredWrites = history.getUnansweredWrites();
    unansweredWrites.sort(Comparator.comparingLong(EncodedEvent.Write::sentMicros));
    absences = history.getAbsences();
    absences.sort(Comparator.comparingLong(EncodedEvent.Observation::sentMicros));
    groupDeadlines = computeDeadlines(groups, VersionGroup::firstCompleted);
    absenceDeadlines = computeDeadlines(absences, absence -> absence);
  }

  List<VersionGroup> getGroups() {
    return groups;
  }

  PlanChain getChain(Prefix prefix) {
    return revisions.getChain(prefix.revisionCount());
  }

  /** Returns the unanswered writes in the order of their send times. */
  List<EncodedEvent.Write> getUnansweredWrites() {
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

  Prefix createInitialPrefix(EncodedEvent.@Nullable Load load) {
    if (load == null) {
      return createPrefix(0, 0, null, Mutation.ABSENT, true, 0, 0);
    }
    RowState row =
        revisions.getChain(0).applyWrite(null, load.shape(), Mutation.Kind.PUT, load.columns());
    return createPrefix(
        0, 0, row, Math.max(load.version(), 1), load.version() != Event.UNKNOWN_VERSION, 0, 0);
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

  EncodedEvent.Observation findBlockingAbsence(Prefix prefix) {
    return Collections.min(
        absences.subList(prefix.absenceCount(), absences.size()),
        Comparator.comparingLong(EncodedEvent.Observation::completedMicros));
  }

  /** Returns {@code prefix} followed by the next group, or null if that is illegal. */
  @Nullable Prefix appendGroup(Prefix prefix) {
    Prefix next = isBlockedByAbsence(prefix) ? null : enterGroup(prefix);
    if (next == null) {
      return null;
    }
    VersionGroup group = groups.get(prefix.groupCount());
    if (!group.writes().isEmpty()) {
      Prefix before = revisions.applyRevisions(prefix, next.revisionCount());
      if (!isValidChange(before, next.row(), group.writes().getFirst())) {
        return null;
      }
    }
    // A revision that ended while the row had this version cannot explain a later one.
    return findMismatch(next, group) != null
        ? null
        : Objects.requireNonNullElse(
            revisions.applyAtSameVersion(
                next, revisions.countCompletedBefore(next, group.lastSent().sentMicros())),
            next);
  }

  /** Returns the state at the next group's version, or null if its precondition fails. */
  @Nullable Prefix enterGroup(Prefix prefix) {
    VersionGroup group = groups.get(prefix.groupCount());
    if (group.writes().isEmpty()) {
      return enterObservedVersion(prefix, group);
    }
    EncodedEvent.Write write = group.writes().getFirst();
    Outcome.Acknowledged reply = VersionGroup.getReply(write);
    int count =
        reply.hasEpoch()
            ? revisions.countThroughEpoch(reply.epoch())
            : revisions.countCompletedBefore(prefix, write.sentMicros());
    Prefix before = revisions.applyRevisions(prefix, count);
    if (count < prefix.revisionCount()
        || !isPreconditionMet(before, write)
        || group.version() < computeVersionMin(before, write)) {
      return null;
    }
    return createGroupPrefix(before, write.applyTo(before.row(), getChain(before)), count);
  }

  /**
   * Applies the fewest revisions that explain the group's version and values, which leaves the
   * others to explain later versions. If none explain the values, the result is the last state
   * tried.
   */
  private @Nullable Prefix enterObservedVersion(Prefix prefix, VersionGroup group) {
    Prefix entered = null;
    Prefix firstMatch = null;
    int countMax = revisions.countSentBy(prefix, getDeadline(prefix));
    for (int count = prefix.revisionCount(); count <= countMax; count++) {
      Prefix before = revisions.applyRevisions(prefix, count);
      if (!before.canHaveVersion(group.version())) {
        continue;
      }
      Prefix candidate = createGroupPrefix(before, before.row(), count);
      if (findMismatch(candidate, group) == null) {
        firstMatch = Objects.requireNonNullElse(firstMatch, before);
        entered = createGroupPrefix(firstMatch, firstMatch.row(), count);
      } else if (firstMatch == null) {
        entered = candidate;
      }
    }
    return entered;
  }

  /** Returns an observation of {@code group} that contradicts {@code state}, or null. */
  EncodedEvent.@Nullable Observation findMismatch(Prefix state, VersionGroup group) {
    for (EncodedEvent.Observation observation : group.observations()) {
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
    EncodedEvent.Write write = unansweredWrites.get(writeIndex);
    long deadline = getDeadline(prefix);
    if (write.sentMicros() > deadline) {
      return;
    }
    int countMax = revisions.countSentBy(prefix, deadline);
    for (int count = revisions.countCompletedBefore(prefix, write.sentMicros());
        count <= countMax;
        count++) {
      Prefix before = revisions.applyRevisions(prefix, count);
      if (!isPreconditionMet(before, write)) {
        continue;
      }
      RowState row = write.applyTo(before.row(), getChain(before));
      if (isValidChange(before, row, write)) {
        consumer.accept(
            createPrefix(
                prefix.groupCount(),
                prefix.absenceCount(),
                row,
                computeVersionMin(before, write),
                false,
                count,
                count));
      }
    }
  }

  /** Returns whether {@code observation} fits {@code state}, with no new version between them. */
  boolean matchesObservation(Prefix state, EncodedEvent.Observation observation) {
    int countMax = revisions.countSentBy(state, observation.completedMicros());
    for (int count = revisions.countCompletedBefore(state, observation.sentMicros());
        count <= countMax;
        count++) {
      Prefix revised = revisions.applyAtSameVersion(state, count);
      RowState row = revised == null ? null : revised.row();
      if (row != null
          && (observation.source() == EncodedEvent.Observation.Source.FAILED_WRITE
              || row.matchesDigest(observation.shape(), observation.digest()))) {
        return true;
      }
    }
    return false;
  }

  private Prefix createGroupPrefix(
      Prefix before, @Nullable RowState row, int explainedRevisionCount) {
    return createPrefix(
        before.groupCount() + 1,
        before.absenceCount(),
        row,
        groups.get(before.groupCount()).version(),
        true,
        before.revisionCount(),
        explainedRevisionCount);
  }

  private Prefix createPrefix(
      int groupCount,
      int absenceCount,
      @Nullable RowState row,
      long version,
      boolean versionKnown,
      int revisionCount,
      int explainedRevisionCount) {
    int count = absenceCount;
    while (row == null
        && count < absences.size()
        && absences.get(count).sentMicros() <= groupDeadlines[groupCount]) {
      count++;
    }
    return new Prefix(
        groupCount, count, row, version, versionKnown, revisionCount, explainedRevisionCount);
  }

  private boolean isValidChange(Prefix before, @Nullable RowState after, EncodedEvent.Write write) {
    return getChain(before)
        .isValidChange(before.row(), after, write.shape(), write.kind(), write.columns());
  }

  private static boolean isPreconditionMet(Prefix prefix, EncodedEvent.Write write) {
    if (prefix.row() == null) {
      return write.kind() == Mutation.Kind.PUT && write.expectedVersion() <= Mutation.ABSENT;
    }
    return write.expectedVersion() == Mutation.ANY_VERSION
        || prefix.canHaveVersion(write.expectedVersion());
  }

  private static long computeVersionMin(Prefix prefix, EncodedEvent.Write write) {
    return Math.max(prefix.version(), write.expectedVersion()) + 1;
  }

  /** Returns, for each index, the earliest completion at that index or later. */
  private static <T> long[] computeDeadlines(
      List<T> items, Function<T, EncodedEvent.Timed> operationGetter) {
    long[] deadlines = new long[items.size() + 1];
    deadlines[items.size()] = Long.MAX_VALUE;
    for (int i = items.size() - 1; i >= 0; i--) {
      deadlines[i] =
          Math.min(deadlines[i + 1], operationGetter.apply(items.get(i)).completedMicros());
    }
    return deadlines;
  }
}
