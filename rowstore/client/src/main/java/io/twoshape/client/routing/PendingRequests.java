package io.twoshape.client.routing;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The requests that await a reply, by call id. Ids are allocated so that their low bits select a
 * free slot, which makes a lookup one array access.
 */
final class PendingRequests {
  private @Nullable PendingRequest[] slots = new PendingRequest[8];
  private int size;
  private long lastCallId;

  PendingRequests(RandomGenerator random) {
    // A random start keeps a late reply to a previous process from matching a request of this one.
    lastCallId = random.nextLong(1L << 48);
  }

  /** Returns the id for the next call of {@link #add}. */
  long allocateCallId() {
    if (size >= slots.length / 2) {
      doubleCapacity();
    }
    do {
      lastCallId++;
    } while (slots[computeIndex(lastCallId)] != null);
    return lastCallId;
  }

  void add(PendingRequest request) {
    slots[computeIndex(request.callId())] = request;
    size++;
  }

  @Nullable PendingRequest remove(long callId) {
    int index = computeIndex(callId);
    PendingRequest request = slots[index];
    if (request == null || request.callId() != callId) {
      return null;
    }
    slots[index] = null;
    size--;
    return request;
  }

  private void doubleCapacity() {
    @Nullable PendingRequest[] previousSlots = slots;
    slots = new PendingRequest[2 * slots.length];
    for (PendingRequest request : previousSlots) {
      if (request != null) {
        slots[computeIndex(request.callId())] = request;
      }
    }
  }

  private int computeIndex(long callId) {
    return (int) callId & (slots.length - 1);
  }
}
