package io.twoshape.store.state;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.protocol.SessionId;
import io.twoshape.store.state.SessionTable.SessionImage;
import io.twoshape.store.state.SessionTable.SessionSize;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encoded sessions in the order of their addition, with a hash index. A full table has 65,000, so
 * they are kept in a few arrays: a checkpoint copies bytes, and the garbage collector traces
 * nothing.
 */
final class IdleSessions {
  static final Codec<SessionImage> CODEC = Codecs.derive(SessionImage.class);

  private static final int CAPACITY_MIN = 4;
  private static final int NOT_FOUND = -1;

  private ByteWriter content = new ByteWriter(0);
  private long[] createdMillis = new long[CAPACITY_MIN];
  private long[] nonces = new long[CAPACITY_MIN];

  /** Entry {@code i} is in {@code content} from {@code offsets[i]} to {@code offsets[i + 1]}. */
  private int[] offsets = new int[CAPACITY_MIN + 1];

  /** 0 for a removed entry, which stays until the arrays are full. */
  private int[] estimatedBytes = new int[CAPACITY_MIN];

  /** Linear probing, at most half full. A slot is 0, or an entry's index plus 1. */
  private int[] slots = new int[2 * CAPACITY_MIN];

  private int entryCount;
  private int sessionCount;

  int getSessionCount() {
    return sessionCount;
  }

  /** Adds a session that is not here. */
  void addSession(SessionImage session, long sessionBytes) {
    if (entryCount == nonces.length) {
      compactEntries();
    }
    CODEC.write(content, session);
    createdMillis[entryCount] = session.id().createdMillis();
    nonces[entryCount] = session.id().nonce();
    estimatedBytes[entryCount] = Math.toIntExact(sessionBytes);
    indexEntry(entryCount);
    offsets[++entryCount] = content.size();
    sessionCount++;
  }

  @Nullable SessionImage findSession(SessionId id) {
    int index = findIndex(id);
    return index == NOT_FOUND
        ? null
        : CODEC.read(new ByteReader(content.getBuffer(), offsets[index], getLength(index)));
  }

  long getSessionBytes(SessionId id) {
    int index = findIndex(id);
    return index == NOT_FOUND ? 0 : estimatedBytes[index];
  }

  /** Removes a session, and returns its estimated size; 0 if it is not here. */
  long removeSession(SessionId id) {
    int index = findIndex(id);
    if (index == NOT_FOUND) {
      return 0;
    }
    int sessionBytes = estimatedBytes[index];
    estimatedBytes[index] = 0;
    sessionCount--;
    return sessionBytes;
  }

  Stream<SessionSize> streamSizes() {
    return IntStream.range(0, entryCount)
        .filter(this::isLive)
        .mapToObj(
            index ->
                new SessionSize(
                    new SessionId(createdMillis[index], nonces[index]), estimatedBytes[index]));
  }

  /** Returns the encoded sessions, in a new buffer with room for {@code spareBytes} more. */
  ByteWriter copyContent(int spareBytes) {
    int liveBytes = 0;
    for (int index = 0; index < entryCount; index++) {
      liveBytes += isLive(index) ? getLength(index) : 0;
    }
    ByteWriter output = new ByteWriter(liveBytes + spareBytes);
    int start = 0;
    for (int end = 0; end <= entryCount; end++) {
      if (end == entryCount || !isLive(end)) {
        if (end > start) {
          output.writeRaw(content.getBuffer(), offsets[start], offsets[end] - offsets[start]);
        }
        start = end + 1;
      }
    }
    return output;
  }

  private void compactEntries() {
    content = copyContent(0);
    int capacity = CAPACITY_MIN + sessionCount + sessionCount / 2;
    int[] keptOffsets = new int[capacity + 1];
    int keptCount = 0;
    for (int index = 0; index < entryCount; index++) {
      if (isLive(index)) {
        createdMillis[keptCount] = createdMillis[index];
        nonces[keptCount] = nonces[index];
        estimatedBytes[keptCount] = estimatedBytes[index];
        keptOffsets[keptCount + 1] = keptOffsets[keptCount] + getLength(index);
        keptCount++;
      }
    }
    entryCount = keptCount;
    offsets = keptOffsets;
    createdMillis = Arrays.copyOf(createdMillis, capacity);
    nonces = Arrays.copyOf(nonces, capacity);
    estimatedBytes = Arrays.copyOf(estimatedBytes, capacity);
    slots = new int[2 * capacity];
    for (int index = 0; index < entryCount; index++) {
      indexEntry(index);
    }
  }

  private void indexEntry(int index) {
    int slot = computeFirstSlot(createdMillis[index], nonces[index]);
    while (slots[slot] != 0 && isLive(slots[slot] - 1)) {
      slot = computeNextSlot(slot);
    }
    slots[slot] = index + 1;
  }

  private int findIndex(SessionId id) {
    for (int slot = computeFirstSlot(id.createdMillis(), id.nonce());
        slots[slot] != 0;
        slot = computeNextSlot(slot)) {
      int index = slots[slot] - 1;
      if (nonces[index] == id.nonce()
          && createdMillis[index] == id.createdMillis()
          && isLive(index)) {
        return index;
      }
    }
    return NOT_FOUND;
  }

  private int computeFirstSlot(long timeMillis, long nonce) {
    long multiplier = 0x9e3779b97f4a7c15L;
    return (int)
        Math.unsignedMultiplyHigh((timeMillis * multiplier + nonce) * multiplier, slots.length);
  }

  private int computeNextSlot(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }

  private boolean isLive(int index) {
    return estimatedBytes[index] != 0;
  }

  private int getLength(int index) {
    return offsets[index + 1] - offsets[index];
  }
}
