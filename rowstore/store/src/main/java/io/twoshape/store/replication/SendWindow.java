package io.twoshape.store.replication;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.raft.CommittedLog;
import io.twoshape.store.state.ShardCommand;
import java.util.ArrayList;
import java.util.List;

/**
 * The oldest unconfirmed changes, which a sender holds in memory and may have in flight. They come
 * from commits while the standby keeps up, and otherwise from the log.
 */
public final class SendWindow {
  /** The memory that a node's windows share equally. */
  public static final class Budget {
    private final long bytesMax;
    private int windowCount;

    public Budget(long bytesMax) {
      this.bytesMax = bytesMax;
    }
  }

  private static final long BYTES_MAX = 4 << 20;
  private static final long IN_FLIGHT_BYTES_MIN = 64 << 10;

  private final CommittedLog log;
  private final RetainedChanges retained;
  private final Budget budget;
  private final Runnable onLoaded;
  private final List<byte[]> changes = new ArrayList<>();
  private long firstPosition;
  private long byteCount;
  private long inFlightBytesMax = BYTES_MAX;

  /** No log entry before this one holds a change after the window. */
  private long readIndex;

  private long resetCount;
  private boolean reading;

  SendWindow(CommittedLog log, RetainedChanges retained, Budget budget, Runnable onLoaded) {
    this.log = log;
    this.retained = retained;
    this.budget = budget;
    this.onLoaded = onLoaded;
    firstPosition = retained.getEndPosition();
    budget.windowCount++;
  }

  /** Takes the change if it is the next one and the window is not full. */
  void offerChange(long position, byte[] encoded) {
    if (position == getEndPosition() && !isFull()) {
      changes.add(encoded);
      byteCount += encoded.length;
    }
  }

  /** Makes the window start after {@code position}. */
  void moveAfter(long position) {
    if (position + 1 < firstPosition) {
      resetWindow(position + 1);
      return;
    }
    List<byte[]> confirmed =
        changes.subList(0, (int) Math.min(changes.size(), position + 1 - firstPosition));
    long previousByteCount = byteCount;
    confirmed.forEach(change -> byteCount -= change.length);
    inFlightBytesMax = Math.min(BYTES_MAX, inFlightBytesMax + (previousByteCount - byteCount) / 2);
    confirmed.clear();
    firstPosition = position + 1;
  }

  /** Reads the changes after the window from the log, until it is full or has them all. */
  void loadChanges() {
    long position = getEndPosition();
    if (reading
        || isFull()
        || position >= retained.getEndPosition()
        || !retained.covers(position - 1)) {
      return;
    }
    reading = true;
    readIndex = Math.max(readIndex, retained.findMark(position).index());
    long expectedResetCount = resetCount;
    log.readCommands(
        readIndex,
        commands -> {
          reading = false;
          if (resetCount == expectedResetCount && !commands.isEmpty()) {
            addCommands(commands);
            onLoaded.run();
          }
        });
  }

  /** Reacts to dropped changes. Confirmed ones raise the limit again, by half per round trip. */
  void halveInFlightLimit() {
    inFlightBytesMax = Math.max(IN_FLIGHT_BYTES_MIN, inFlightBytesMax / 2);
  }

  /** Returns the position after the last change that may be in flight. */
  long findSendEnd() {
    if (byteCount <= inFlightBytesMax) {
      return getEndPosition();
    }
    int count = 0;
    for (long bytes = 0; bytes < inFlightBytesMax; count++) {
      bytes += changes.get(count).length;
    }
    return firstPosition + count;
  }

  /** Returns the position after the last change. */
  long getEndPosition() {
    return firstPosition + changes.size();
  }

  byte[] getChange(long position) {
    return changes.get(Math.toIntExact(position - firstPosition));
  }

  void close() {
    resetWindow(Long.MAX_VALUE);
    budget.windowCount--;
  }

  private void resetWindow(long position) {
    changes.clear();
    byteCount = 0;
    firstPosition = position;
    readIndex = 0;
    resetCount++;
  }

  private boolean isFull() {
    return byteCount >= BYTES_MAX || byteCount * budget.windowCount >= budget.bytesMax;
  }

  private void addCommands(List<byte[]> commands) {
    for (byte[] encoded : commands) {
      // Later entries may be uncommitted.
      if (getEndPosition() >= retained.getEndPosition()) {
        return;
      }
      if (encoded.length > 0
          && ShardCommand.CODEC.decode(encoded) instanceof ShardCommand.Changes command
          && !addChanges(command)) {
        return;
      }
      readIndex++;
    }
  }

  /** Returns whether the window has reached the end of {@code command}. */
  private boolean addChanges(ShardCommand.Changes command) {
    long position = command.firstPosition();
    if (position > getEndPosition()) {
      throw new IllegalStateException(
          "log entry %d starts at position %d; expected at most %d"
              .formatted(readIndex, position, getEndPosition()));
    }
    for (ByteSlice change : command.changes()) {
      if (position < retained.getEndPosition()) {
        offerChange(position, change.toByteArray());
      }
      position++;
    }
    return position <= getEndPosition();
  }
}
