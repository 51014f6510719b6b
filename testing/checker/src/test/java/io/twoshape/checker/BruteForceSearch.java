package io.twoshape.checker;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.row.Mutation;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides linearizability of one row by trying every order, and every version for an unanswered
 * write.
 */
final class BruteForceSearch {
  private record State(int doneMask, @Nullable ReferenceRow row, long position) {}

  private final List<Event> events;
  private final long versionMax;
  private final Set<State> visited = new HashSet<>();

  private BruteForceSearch(List<Event> events) {
    this.events = events;
    this.versionMax = 3L * events.size() + 2;
  }

  static boolean isLinearizable(List<Event> events) {
    return new BruteForceSearch(events).canComplete(new State(0, null, 0));
  }

  private boolean canComplete(State state) {
    int[] remaining =
        IntStream.range(0, events.size()).filter(i -> (state.doneMask() & 1 << i) == 0).toArray();
    long deadline =
        Arrays.stream(remaining)
            .mapToLong(i -> getDeadline(events.get(i)))
            .min()
            .orElse(Long.MAX_VALUE);
    return deadline == Long.MAX_VALUE
        || (visited.add(state)
            && Arrays.stream(remaining).anyMatch(i -> canContinueWith(state, i, deadline)));
  }

  private boolean canContinueWith(State state, int index, long deadline) {
    ReferenceRow row = state.row();
    State unchanged = new State(state.doneMask() | 1 << index, row, state.position());
    long version = row == null ? Mutation.ABSENT : state.position();
    if (events.get(index) instanceof Event.Read read) {
      return read.sentMicros() <= deadline
          && read.version() == version
          && (row == null || row.getRow(read.shape()).equals(read.columns()))
          && canComplete(unchanged);
    }
    Event.Write write = (Event.Write) events.get(index);
    if (write.sentMicros() > deadline) {
      return false;
    }
    Outcome refusal = ReferenceRow.findRefusal(version, write.mutation());
    ReferenceRow next = ReferenceRow.applyMutation(row, write.shape(), write.mutation());
    return switch (write.outcome()) {
      case Outcome.Refused refused ->
          isJustified(refused, write.mutation(), version) && canComplete(unchanged);
      case Outcome.Acknowledged reply ->
          refusal == null
              && reply.version() > state.position()
              && canComplete(new State(unchanged.doneMask(), next, reply.version()));
      case Outcome.Unanswered _ ->
          refusal == null
              && LongStream.rangeClosed(state.position() + 1, versionMax)
                  .anyMatch(
                      position -> canComplete(new State(unchanged.doneMask(), next, position)));
    };
  }

  // A conditional write to a missing row may get either code.
  private static boolean isJustified(Outcome.Refused refused, Mutation mutation, long version) {
    return switch (refused.code()) {
      case NOT_FOUND ->
          version == Mutation.ABSENT && ReferenceRow.findRefusal(version, mutation) != null;
      case VERSION_MISMATCH ->
          refused.actualVersion() == version
              && mutation.expectedVersion() != version
              && mutation.expectedVersion() != Mutation.ANY_VERSION;
      default -> true;
    };
  }

  private static long getDeadline(Event event) {
    if (event instanceof Event.Write write) {
      return write.outcome() instanceof Outcome.Unanswered
          ? Long.MAX_VALUE
          : write.completedMicros();
    }
    return ((Event.Read) event).completedMicros();
  }
}
