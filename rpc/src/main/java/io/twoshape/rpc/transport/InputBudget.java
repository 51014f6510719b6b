package io.twoshape.rpc.transport;

import java.util.LinkedHashSet;
import java.util.Set;

/** The memory that the unhandled input of one thread's client connections shares. */
final class InputBudget {
  private final long bytesMax;
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private long reservedBytes;
  private long bufferedBytes;

  InputBudget(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Returns whether connections must stop reading ahead. */
  boolean isFull() {
    return reservedBytes + bufferedBytes >= bytesMax;
  }

  /** Ignores buffered bytes, because only a reservation lets their connection consume them. */
  boolean canReserve() {
    return reservedBytes < bytesMax;
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Runs {@code waiter} once it can reserve, after the earlier ones. */
  void addWaiter(Runnable waiter) {
    waiters.add(waiter);
  }

  void removeWaiter(Runnable waiter) {
    waiters.remove(waiter);
  }

  void reserveBytes(int byteCount) {
    reservedBytes += byteCount;
  }

  void releaseBytes(int byteCount) {
    reservedBytes -= byteCount;
    while (hasWaiters() && canReserve()) {
      Runnable waiter = waiters.iterator().next();
      waiters.remove(waiter);
      waiter.run();
    }
  }

  void addBufferedBytes(int delta) {
    bufferedBytes += delta;
  }
}
