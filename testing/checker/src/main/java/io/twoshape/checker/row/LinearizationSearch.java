package io.twoshape.checker.row;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A best-first search for the positions of one row's unanswered writes.
 *
 * <p>It appends version groups until one is illegal. It then tries few insertions near that group
 * before more insertions or earlier ones, since the effect of a write is usually seen at once.
 */
final class LinearizationSearch {
  // One more insertion is tried once this many earlier positions have failed with one fewer.
  private static final int INSERTION_COST = 4;
  // Bounds memory on a hot key. Dropping an older alternative turns a failure into "undecided".
  private static final int BACKTRACK_GROUP_COUNT_MAX = 8192;

  /** A list of insertions, newest first, whose tail other tasks share. */
  private record Link(SearchResult.Insertion insertion, @Nullable Link previous) {}

  /**
   * Appends the next group to {@code prefix}, or each unused candidate if {@code inserting}.
   *
   * @param used the candidates in the prefix
   * @param cost the insertions since the path was last the longest, times INSERTION_COST
   */
  private record Task(
      Prefix prefix, BitSet used, @Nullable Link insertions, int cost, boolean inserting) {
    int getPriority() {
      return 2 * (prefix.groupCount() - cost) - (inserting ? 1 : 0);
    }

    /** Requires equal states but for the lower bound of the version. */
    boolean dominatesTask(Task other) {
      int index = used.nextSetBit(0);
      while (index >= 0 && other.used.get(index)) {
        index = used.nextSetBit(index + 1);
      }
      return index < 0 && prefix.version() <= other.prefix.version();
    }

    List<SearchResult.Insertion> listInsertions() {
      return Stream.iterate(insertions, Objects::nonNull, Link::previous)
          .map(Link::insertion)
          .toList()
          .reversed();
    }
  }

  private final Replay replay;
  private final int[] candidates;
  private final int stateCountMax;
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingInt(Task::getPriority).reversed());
  private final Map<Prefix, List<Task>> visited = new HashMap<>();
  private int stateCount;
  private Prefix longestPrefix;
  private boolean exhaustive = true;

  /** Creates a search that may insert the unanswered writes with the indexes {@code candidates}. */
  LinearizationSearch(Replay replay, int[] candidates, Prefix start, int stateCountMax) {
    this.replay = replay;
    this.candidates = candidates;
    this.longestPrefix = start;
    this.stateCountMax = stateCountMax;
  }

  /** Searches for a prefix that is complete or has {@code groupCount} groups. */
  SearchResult findPrefix(int groupCount) {
    addState(new Task(longestPrefix, new BitSet(), null, 0, false));
    while (!tasks.isEmpty()) {
      Task task = tasks.remove();
      if (task.prefix().groupCount() >= groupCount || replay.isComplete(task.prefix())) {
        return new SearchResult.Solution(task.listInsertions());
      }
      if (stateCount > stateCountMax) {
        return new SearchResult.Failure(longestPrefix, false);
      }
      if (task.inserting()) {
        insertWrites(task);
      } else {
        appendGroup(task);
      }
    }
    return new SearchResult.Failure(longestPrefix, exhaustive);
  }

  private void appendGroup(Task task) {
    tasks.add(
        new Task(
            task.prefix(), task.used(), task.insertions(), task.cost() + INSERTION_COST, true));
    Prefix next = replay.appendGroup(task.prefix());
    if (next == null) {
      return;
    }
    boolean longest = next.groupCount() > longestPrefix.groupCount();
    addState(new Task(next, task.used(), task.insertions(), longest ? 0 : task.cost(), false));
    if (longest) {
      longestPrefix = next;
      if (next.groupCount() % BACKTRACK_GROUP_COUNT_MAX == 0) {
        dropStatesBefore(next.groupCount() - BACKTRACK_GROUP_COUNT_MAX);
      }
    }
  }

  private void insertWrites(Task task) {
    for (int i = task.used().nextClearBit(0);
        i < candidates.length;
        i = task.used().nextClearBit(i + 1)) {
      int writeIndex = candidates[i];
      BitSet used = (BitSet) task.used().clone();
      used.set(i);
      replay.appendUnanswered(
          task.prefix(),
          writeIndex,
          next -> {
            Link insertions =
                new Link(new SearchResult.Insertion(writeIndex, next), task.insertions());
            addState(new Task(next, used, insertions, task.cost(), false));
          });
    }
  }

  private void addState(Task task) {
    List<Task> equivalents =
        visited.computeIfAbsent(task.prefix().withoutVersionBound(), _ -> new ArrayList<>(1));
    if (equivalents.stream().noneMatch(other -> other.dominatesTask(task))) {
      equivalents.add(task);
      tasks.add(task);
      stateCount++;
    }
  }

  private void dropStatesBefore(int groupCount) {
    exhaustive &= !tasks.removeIf(task -> task.prefix().groupCount() < groupCount);
    visited.keySet().removeIf(prefix -> prefix.groupCount() < groupCount);
    stateCount = visited.values().stream().mapToInt(List::size).sum();
  }
}
