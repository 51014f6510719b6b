package io.twoshape.lsm;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the users of a resource, starting with its creator, and frees it after the last. */
final class ReferenceCount {
  private final AtomicInteger count = new AtomicInteger(1);
  private final Runnable onUnreferenced;

  ReferenceCount(Runnable onUnreferenced) {
    this.onUnreferenced = onUnreferenced;
  }

  /** Returns false if the resource has been freed. */
  boolean tryRetain() {
    for (int current = count.get(); current > 0; current = count.get()) {
      if (count.compareAndSet(current, current + 1)) {
        return true;
      }
    }
    return false;
  }

  void retain() {
    if (!tryRetain()) {
      throw new IllegalStateException("a freed resource is retained");
    }
  }

  void release() {
    int remaining = count.decrementAndGet();
    if (remaining == 0) {
      onUnreferenced.run();
    } else if (remaining < 0) {
      throw new IllegalStateException("a freed resource is released");
    }
  }
}
