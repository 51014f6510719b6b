package io.twoshape.store.replication;

import io.twoshape.raft.CommittedLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps the committed changes that the standby may lack in the replica's Raft log, and finds them
 * there through a sparse index by position. Every replica has one, and checkpoints and snapshots
 * include it, so the stream survives leader changes, restarts and rebuilds.
 */
public final class RetainedChanges {
  /**
   * The gap between two marks is at most this fraction of the backlog, so their count grows with
   * its logarithm: about 800 for an hour.
   */
  private static final int MARK_GAP_DIVISOR = 64;

  /** The stored form. {@code lastIndex} is the log entry of the last change. */
  public record Image(List<StoredMark> marks, long lastIndex) {
    public static final Image EMPTY = new Image(List.of(), 0);
  }

  /** A mark with its age in place of a time, which would mean nothing to another process. */
  public record StoredMark(long position, long index, long ageMillis) {}

  /** The first retained change of the log entry {@code index}, and when this node applied it. */
  record Mark(long position, long index, long commitNanos) {}

  private final CommittedLog log;
  private final LongSupplier clock;
  private final Deque<Mark> marks = new ArrayDeque<>();
  private long trimmedPosition;
  private long lastPosition;
  private long lastIndex;

  public RetainedChanges(CommittedLog log, LongSupplier nanoClock) {
    this.log = log;
    this.clock = nanoClock;
  }

  /** Adds the change after the last one, which is in the log entry {@code index}. */
  public void addChange(long index) {
    lastPosition++;
    if (marks.isEmpty()) {
      log.retainAfter(index - 1);
    }
    if (marks.isEmpty()
        || (index != lastIndex
            && (lastPosition - marks.getLast().position) * MARK_GAP_DIVISOR
                >= lastPosition - trimmedPosition)) {
      marks.add(new Mark(lastPosition, index, clock.getAsLong()));
    }
    lastIndex = index;
  }

  public void trimThrough(long position) {
    if (position <= trimmedPosition) {
      return;
    }
    trimmedPosition = Math.min(position, lastPosition);
    if (trimmedPosition == lastPosition) {
      marks.clear();
    } else {
      long firstPosition = findMark(trimmedPosition + 1).position;
      while (marks.getFirst().position < firstPosition) {
        marks.removeFirst();
      }
    }
    updateRetention();
  }

  /**
   * Drops the changes that the leader has released, which no command reports on an idle shard, and
   * those that the disk budget has evicted.
   */
  public void trimToLog() {
    long position = lastPosition;
    if (lastIndex > log.getReleasedIndex()) {
      position = trimmedPosition;
      boolean previousLost = false;
      for (Mark mark : marks) {
        if (!previousLost && mark.index > log.getReleasedIndex() + 1 && !log.isLost(mark.index)) {
          break;
        }
        previousLost = log.isLost(mark.index);
        position = previousLost ? lastPosition : mark.position - 1;
      }
    }
    trimThrough(position);
  }

  /** Drops everything. The next change follows {@code position}. */
  public void reset(long position) {
    marks.clear();
    trimmedPosition = position;
    lastPosition = position;
    updateRetention();
  }

  public Image createImage() {
    return new Image(
        marks.stream()
            .map(mark -> new StoredMark(mark.position, mark.index, computeAgeMillis(mark)))
            .toList(),
        lastIndex);
  }

  /** Replaces everything with an image that was created at {@code position}. */
  public void restoreImage(Image image, long position) {
    reset(position);
    for (StoredMark stored : image.marks) {
      long commitNanos = clock.getAsLong() - TimeUnit.MILLISECONDS.toNanos(stored.ageMillis);
      marks.add(new Mark(stored.position, stored.index, commitNanos));
      trimmedPosition = Math.min(trimmedPosition, stored.position - 1);
    }
    lastIndex = image.lastIndex;
    updateRetention();
  }

  /** Returns whether every committed change after {@code position} is stored or being fetched. */
  boolean covers(long position) {
    return position >= lastPosition
        || (position >= trimmedPosition && !log.isLost(findMark(position + 1).index));
  }

  /** Returns the position after the last change. */
  long getEndPosition() {
    return lastPosition + 1;
  }

  /** Returns the last mark at or before the retained change at {@code position}. */
  Mark findMark(long position) {
    Mark found = marks.getFirst();
    for (Mark mark : marks) {
      if (mark.position > position) {
        break;
      }
      found = mark;
    }
    return found;
  }

  long computeAgeMillis(Mark mark) {
    return TimeUnit.NANOSECONDS.toMillis(clock.getAsLong() - mark.commitNanos);
  }

  private void updateRetention() {
    log.retainAfter(marks.isEmpty() ? Long.MAX_VALUE : marks.getFirst().index - 1);
  }
}
