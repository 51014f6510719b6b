package io.twoshape.lsm;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Lets only one compaction, bulk load or truncation at a time replace a given run. */
final class RunReservations {
  private final CurrentVersion current;
  private final List<Run> reservedRuns = new ArrayList<>();
  private final Lock lock = new ReentrantLock();
  private final Condition released = lock.newCondition();
  private volatile boolean stopped;

  RunReservations(CurrentVersion current) {
    this.current = current;
  }

  /**
   * Reserves the selected runs without waiting, or none if one is reserved. The selector gets the
   * store's runs, and a test for the reserved ones.
   */
  List<Run> tryReserve(BiFunction<List<Run>, Predicate<Run>, List<Run>> selector) {
    return callLocked(
        () -> {
          List<Run> runs = stopped ? List.of() : current.peekVersion().runs;
          List<Run> selected = selector.apply(runs, reservedRuns::contains);
          return addReservation(
              Collections.disjoint(selected, reservedRuns) ? selected : List.of());
        });
  }

  /** Waits until the oldest runs, up to {@code countMax}, are free, and reserves them. */
  List<Run> reserveOldest(int countMax) {
    return callLocked(
        () -> {
          while (true) {
            List<Run> runs = current.peekVersion().runs;
            List<Run> oldest = runs.subList(Math.max(0, runs.size() - countMax), runs.size());
            if (Collections.disjoint(oldest, reservedRuns)) {
              return addReservation(oldest);
            }
            released.awaitUninterruptibly();
          }
        });
  }

  void releaseRuns(List<Run> runs) {
    callLocked(
        () -> {
          released.signalAll();
          return reservedRuns.removeAll(runs);
        });
  }

  /** Returns whether running compactions should give up. */
  boolean isStopped() {
    return stopped;
  }

  /** Stops compactions, and waits until no run is reserved. */
  void stopCompactions() {
    callLocked(
        () -> {
          stopped = true;
          while (!reservedRuns.isEmpty()) {
            released.awaitUninterruptibly();
          }
          return true;
        });
  }

  void resumeCompactions() {
    stopped = false;
  }

  private List<Run> addReservation(List<Run> runs) {
    reservedRuns.addAll(runs);
    return runs;
  }

  private <T> T callLocked(Supplier<T> operation) {
    lock.lock();
    try {
      return operation.get();
    } finally {
      lock.unlock();
    }
  }
}
