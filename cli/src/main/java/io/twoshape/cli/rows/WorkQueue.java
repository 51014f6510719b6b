package io.twoshape.cli.rows;

import com.google.common.collect.AbstractIterator;
import io.twoshape.server.FutureResults;
import io.twoshape.server.driver.RowTransfer;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Distributes the items of a sequential source over worker threads. Each worker takes an item
 * through every stage, so its rows stay in one core's cache; see journal/bulk-commands.md.
 */
final class WorkQueue<T> {
  /** For work that does not wait for the cluster. */
  static final int LOCAL_WORKER_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() * 3 / 4, 2, 16);

  private final Supplier<@Nullable T> source;
  private final NavigableMap<Long, RuntimeException> failuresByItemIndex = new TreeMap<>();
  private long nextItemIndex;
  private boolean stopped;

  private WorkQueue(Supplier<@Nullable T> source) {
    this.source = source;
  }

  /**
   * Runs {@code worker} once on each thread that gets an item, and waits for all of them. After a
   * failure no further item is read, and the failure of the earliest item is thrown.
   *
   * @param source returns null at its end; called by one thread at a time
   */
  static <T> void processItems(Supplier<@Nullable T> source, Consumer<Iterator<T>> worker) {
    processItems(RowTransfer.WORKER_COUNT, source, worker);
  }

  static <T> void processItems(
      int workerCount, Supplier<@Nullable T> source, Consumer<Iterator<T>> worker) {
    WorkQueue<T> queue = new WorkQueue<T>(source);
    try (ExecutorService threads = Executors.newFixedThreadPool(workerCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(() -> queue.runWorker(worker), threads))
          .limit(workerCount)
          .toList()
          .forEach(FutureResults::awaitResult);
    }
    if (!queue.failuresByItemIndex.isEmpty()) {
      throw queue.failuresByItemIndex.firstEntry().getValue();
    }
  }

  private void runWorker(Consumer<Iterator<T>> worker) {
    ItemIterator items = new ItemIterator();
    try {
      if (items.hasNext()) {
        worker.accept(items);
      }
    } catch (RuntimeException e) {
      synchronized (this) {
        stopped = true;
        failuresByItemIndex.put(items.itemIndex, e);
      }
    }
  }

  private final class ItemIterator extends AbstractIterator<T> {
    private long itemIndex;

    @Override
    protected @Nullable T computeNext() {
      synchronized (WorkQueue.this) {
        if (stopped) {
          return endOfData();
        }
        itemIndex = nextItemIndex++;
        // Stays set if the source throws, so that no other worker reads from it again.
        stopped = true;
        T item = source.get();
        stopped = item == null;
        return stopped ? endOfData() : item;
      }
    }
  }
}
